"""The decorator of every kernel."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final, TypeVar, overload

import numba
from numba.core.types import unliteral

from tilemesh.kernels.cache import KernelCache

WORKER_NAME: Final = "tilemesh-compiler"
"""The name of a process that only compiles kernels."""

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
    kernel: Any = numba.njit(  # type: ignore[call-overload]
        error_model="numpy",
        inline="always" if inline else "never",
        nogil=nogil,
        fastmath=fastmath,
        no_cfunc_wrapper=True,
    )(function)
    if not numba.config.DISABLE_JIT:  # type: ignore[attr-defined]
        kernel._cache = KernelCache(kernel)
    return kernel


def compile_inner_kernel(function: _Function, /, *, force_inline: bool = False) -> _Function:
    """Compile a function that only kernels call, and that neither allocates nor returns an array.

    It gets no wrapper for Python and counts no references, which cost most of the time to compile
    and to call one whose arguments hold many arrays. Its callers' cache files contain it.
    """
    options = {"no_cpython_wrapper": True, "no_cfunc_wrapper": True, "_nrt": False}
    options["forceinline"] = force_inline
    kernel: Any = numba.njit(error_model="numpy", fastmath=False, **options)(function)  # type: ignore[call-overload]
    # Numba would compile it once more for each constant argument, and for a loop's first value.
    get_template = kernel.get_call_template
    kernel.get_call_template = lambda args, kws: get_template(tuple(map(unliteral, args)), kws)
    return kernel  # type: ignore[no-any-return]


def compile_inline_kernel(function: _Function, /) -> _Function:
    """As `compile_inner_kernel`, and LLVM inlines it. Its callees must not allocate either."""
    return compile_inner_kernel(function, force_inline=True)
