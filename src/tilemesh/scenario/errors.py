"""The error type of all bad input."""


class ScenarioError(ValueError):
    """A scenario, or a file that it names, is invalid. The message names the key or the file."""
