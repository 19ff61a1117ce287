"""Turns sensor frames into buffered surface samples."""

from tilemesh.model.sampling.sample_store import SampleStore

__all__ = ["SampleStore"]
