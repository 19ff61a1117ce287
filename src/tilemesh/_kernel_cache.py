"""Gives Numba a cache directory on a read-only installation, where it would refuse to compile."""

import atexit
import os
import shutil
import tempfile
from pathlib import Path


def ensure_cache_directory() -> None:
    """Set `NUMBA_CACHE_DIR` if neither the package nor the user's cache directory is writable."""
    user_cache = Path(os.environ.get("XDG_CACHE_HOME") or f"{os.environ.get('HOME', '')}/.cache")
    if "NUMBA_CACHE_DIR" in os.environ or any(
        map(_is_writable, (Path(__file__).parent, user_cache))
    ):
        return
    # The cache holds executable code, so its directory must not be predictable or shared.
    os.environ["NUMBA_CACHE_DIR"] = directory = tempfile.mkdtemp(prefix="tilemesh-kernels-")
    atexit.register(shutil.rmtree, directory, ignore_errors=True)


def _is_writable(directory: Path) -> bool:
    """Return whether `directory`, or else its nearest existing ancestor, is writable."""
    existing = next(path for path in (directory, *directory.parents) if os.access(path, os.F_OK))
    return os.access(existing, os.W_OK)
