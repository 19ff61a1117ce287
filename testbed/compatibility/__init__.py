"""Programs written against earlier releases."""
