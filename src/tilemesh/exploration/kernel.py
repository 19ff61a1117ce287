"""The Numba decorator and the array types of the exploration kernels."""

import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from tilemesh.model import kernel

Doubles = NDArray[np.float64]
Flags = NDArray[np.uint16]
Index = tuple[int, int, int]

_Function = TypeVar("_Function", bound=Callable[..., Any])
_SHARED_MODULES: Final = ("blocks.py", "sectors.py")
"""The modules whose functions and constants the kernels of other modules contain."""
_SOURCE_DIGEST: Final = zlib.crc32(
    b"".join(Path(__file__).with_name(name).read_bytes() for name in _SHARED_MODULES)
)


def compile_kernel(function: _Function) -> _Function:
    """Compile `function` like a model kernel, and again after a change of `_SHARED_MODULES`."""
    function.__qualname__ += f"_{_SOURCE_DIGEST:08x}"
    return kernel.compile_kernel(function)
