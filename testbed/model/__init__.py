"""Scenes for tests of the scene model."""
