"""Buildings and flights for tests of the localizer."""
