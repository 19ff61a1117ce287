"""Merge rules of earlier releases, which only the replay of their logs uses."""
