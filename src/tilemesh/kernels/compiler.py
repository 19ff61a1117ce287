"""The decorator of every kernel."""

from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar, overload

import numba

from tilemesh.kernels.cache import KernelCache

_Function = TypeVar("_Function", bound=Callable[..., Any])


@overload
def compile_kernel(function: _Function, /) -> _Function: ...
@overload
def compile_kernel(
    *, inline: bool = False, nogil: bool = False, fastmath: bool = False
) -> Callable[[_Function], _Function]: ...
def compile_kernel(
    function: Any = None, /, *, inline: bool = False, nogil: bool = False, fastmath: bool = False
) -> Any:
    """Compile `function` at its first call, or load it from the cache.

    A division by zero follows NumPy and does not raise. `inline` copies the body into each calling
    kernel before type inference, `nogil` releases the interpreter lock during a call, and
    `fastmath` permits reordered floating-point operations.
    """
    if function is None:
        return partial(compile_kernel, inline=inline, nogil=nogil, fastmath=fastmath)
    # `fastmath` is always passed, or the kernel would inherit it from its first caller.
    kernel: Any = numba.njit(
        error_model="numpy", inline="always" if inline else "never", nogil=nogil, fastmath=fastmath
    )(function)
    if not numba.config.DISABLE_JIT:  # type: ignore[attr-defined]
        kernel._cache = KernelCache(kernel)
    return kernel
