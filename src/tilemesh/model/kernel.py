"""The Numba decorator and the array types that all model kernels share."""

import hashlib
import inspect
import re
from collections.abc import Callable
from functools import cache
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
_IMPORT_PATTERN: Final = re.compile(r"^from (tilemesh\S*) import (?:([^(\n]+)|\(([^)]+))", re.M)


@cache
def _list_imports(path: Path, root: Path) -> list[Path]:
    """Return the files of the package's modules that the module at `path` imports."""
    names = []
    for module, items, item_lines in _IMPORT_PATTERN.findall(path.read_text(encoding="utf-8")):
        names += [module, *(f"{module}.{item}" for item in re.findall(r"\w+", items + item_lines))]
    return list(filter(Path.is_file, (root / f"{name.replace('.', '/')}.py" for name in names)))


@cache
def _compute_source_digest(path: Path, root: Path) -> str:
    """Return a digest of the modules whose functions and constants a kernel at `path` can embed."""
    paths = [path]
    for importer in paths:
        paths += [other for other in _list_imports(importer, root) if other not in paths]
    return hashlib.blake2b(b"".join(map(Path.read_bytes, paths)), digest_size=4).hexdigest()


def compile_kernel(function: _Function) -> _Function:
    """Compile `function` with Numba, keeping its signature for the type checker."""
    # Numba invalidates a cached kernel only when its own file changes, although the kernel embeds
    # constants and functions of other files. The qualified name is part of the cache file's name.
    digest = _compute_source_digest(Path(inspect.getfile(function)), Path(__file__).parents[2])
    function.__qualname__ += f"_{digest}"
    return cast(_Function, numba.njit(cache=True, error_model="numpy")(function))


def ignore_operations(operation_count: int) -> None:
    """The `ChargeOperations` of a caller that has no compute limit."""


as_int: Final = cast(Callable[[Any], int], np.int64)
"""Widens an array element inside a kernel, where `int` would keep its width and signedness."""
