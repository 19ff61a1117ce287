"""Digests of what Numba embeds in a kernel: its code, and the kernels and constants that it names.

Comments, line numbers and the rest of a module are not covered, so editing them recompiles nothing.
"""

import hashlib
import inspect
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np
from numba.core import types
from numba.core.dispatcher import Dispatcher

Digests = dict[Any, str]
"""The digests that are already known, by function."""


def hash_text(text: str) -> str:
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


def compute_digest(kernel: Any, digests: Digests) -> str:
    """Return the digest of `kernel`, which is a Numba dispatcher or a function."""
    if kernel not in digests:
        digests[kernel] = ""  # Ends the traversal of a recursive kernel.
        function = getattr(kernel, "py_func", kernel)
        names = tuple(_list_names(function.__code__))
        parts = (
            function.__module__,
            function.__qualname__,
            sorted(getattr(kernel, "targetoptions", {}).items()),
            function.__code__,
            function.__defaults__,
            [cell.cell_contents for cell in function.__closure__ or ()],
            [function.__globals__.get(name) for name in names],
        )
        digests[kernel] = hash_text(_describe(parts, names, digests))
    return digests[kernel]


def describe_type(numba_type: Any, digests: Digests) -> str:
    """Return the name of an argument's type, with what a kernel embeds and that name omits."""
    if isinstance(numba_type, types.Dispatcher):
        return compute_digest(numba_type.dispatcher, digests)
    members = [describe_type(member, digests) for member in getattr(numba_type, "types", ())]
    python_class = _describe(getattr(numba_type, "instance_class", None), (), digests)
    return f"{numba_type} {python_class} {members}"


def _list_names(code: CodeType) -> Iterator[str]:
    """Yield the names of the globals and attributes that `code` and its inner functions use."""
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _list_names(constant)


def _describe(value: Any, names: tuple[str, ...], digests: Digests) -> str:
    """Return a text that changes with `value`. Of a module, only the attributes `names` count."""
    items: Any
    match value:
        case Dispatcher():
            return compute_digest(value, digests)
        case FunctionType() if value.__module__.startswith("tilemesh."):
            return compute_digest(value, digests)
        case CodeType():
            items = (value.co_code, value.co_consts, value.co_names, value.co_varnames)
            items += (value.co_argcount, value.co_exceptiontable)
        case ModuleType():
            others = tuple(name for name in names if name != value.__name__.rpartition(".")[2])
            is_own = value.__name__.startswith("tilemesh.")
            members = [vars(value).get(name) for name in names if is_own]
            return value.__name__ + _describe(members, others, digests)
        case np.ndarray() | np.void():
            content = hashlib.blake2b(value.tobytes()).digest()
            items = (value.dtype, value.shape, value.strides, content)
        case type():
            enum_members = repr(getattr(value, "__members__", None))
            fields = getattr(value, "_fields", ()), getattr(value, "_field_defaults", ())
            items = (repr(value), enum_members, fields)
            members = [getattr(member, "__func__", None) for member in vars(value).values()]
            items += tuple(member for member in members if isinstance(member, Dispatcher))
        case tuple() | list():
            items = (repr(getattr(value, "_fields", None)), *value)
        case frozenset():
            items = sorted(map(repr, value))
        case _ if inspect.isroutine(value):
            return f"{value.__module__}.{value.__name__}"
        case _:
            return repr(value)
    return f"({','.join(_describe(item, names, digests) for item in items)})"
