"""The HTTP API. Its models and docstrings are the OpenAPI document."""
