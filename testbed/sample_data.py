"""Locates the sample buildings and recordings, which are not part of the repository."""

from pathlib import Path

import pytest

SAMPLE_DATA_DIRECTORY = Path(__file__).resolve().parents[2] / "shared" / "data"


def get_sample_path(relative_path):
    """Return a path under the sample data directory, or skip the test if it is absent."""
    path = SAMPLE_DATA_DIRECTORY / relative_path
    if not path.exists():
        pytest.skip(f"sample data is absent: {path}")
    return path
