"""The Numba decorator and the array types that all model kernels share."""

import hashlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

Bytes = NDArray[np.uint8]
Codes = NDArray[np.int8]
Shorts = NDArray[np.int16]
Integers = NDArray[np.int64]
Floats = NDArray[np.float32]
Records = NDArray[Any]
Record = Any
"""One element of a structured array, which a kernel passes by reference."""
ChargeOperations = Callable[[int], None]

_Function = TypeVar("_Function", bound=Callable[..., Any])


def _compute_source_digest(package_directory: Path) -> str:
    """Return a digest of the modules whose functions and constants a kernel can contain."""
    paths = sorted(package_directory.glob("model/**/*.py"))
    paths += [package_directory / "protocol" / name for name in ("geometry.py", "messages.py")]
    return hashlib.blake2b(b"".join(map(Path.read_bytes, paths)), digest_size=4).hexdigest()


_SOURCE_DIGEST: Final = _compute_source_digest(Path(__file__).parents[1])


def compile_kernel(function: _Function) -> _Function:
    """Compile `function` with Numba, keeping its signature for the type checker."""
    # Numba invalidates a cached kernel only when its own file changes, although the kernel embeds
    # constants and functions of other files. The qualified name is part of the cache file's name.
    function.__qualname__ += f"_{_SOURCE_DIGEST}"
    return cast(_Function, numba.njit(cache=True, error_model="numpy")(function))


def ignore_operations(operation_count: int) -> None:
    """The `ChargeOperations` of a caller that has no compute limit."""


as_int: Final = cast(Callable[[Any], int], np.int64)
"""Widens an array element inside a kernel, where `int` would keep its width and signedness."""
