"""Fakes and hosts for tests of the runtime."""
