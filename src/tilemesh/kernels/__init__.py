"""Compiles numeric kernels with Numba. Every other package may import this one."""

from tilemesh.kernels.compiler import compile_inline_kernel, compile_inner_kernel, compile_kernel

__all__ = ["compile_inline_kernel", "compile_inner_kernel", "compile_kernel"]
