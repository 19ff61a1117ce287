"""The array types that all model kernels share."""

from collections.abc import Callable
from typing import Any, Final, cast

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


def ignore_operations(operation_count: int) -> None:
    """The `ChargeOperations` of a caller that has no compute limit."""


as_int: Final = cast(Callable[[Any], int], np.int64)
"""Widens an array element inside a kernel, where `int` would keep its width and signedness."""
