"""Errors of the scene model."""


class MalformedDataError(ValueError):
    """The bytes are not a valid delta, view or tile state."""
