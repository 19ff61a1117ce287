"""The result files and the summary of a run."""
