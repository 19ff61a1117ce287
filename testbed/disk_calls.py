"""Fails SQLite's system calls in this process, through `xSetSystemCall` of its Unix VFS."""

import _sqlite3
import ctypes
import errno
from contextlib import contextmanager
from ctypes import CFUNCTYPE, c_char_p, c_int, c_int64, c_size_t, c_ssize_t, c_void_p

_TRANSFER = CFUNCTYPE(c_ssize_t, c_int, c_void_p, c_size_t, c_int64, use_errno=True)
PROTOTYPES = {
    "pread": _TRANSFER,
    "pwrite": _TRANSFER,
    "open": CFUNCTYPE(c_int, c_char_p, c_int, c_int, use_errno=True),
    "ftruncate": CFUNCTYPE(c_int, c_int, c_int64, use_errno=True),
    "fstat": CFUNCTYPE(c_int, c_int, c_void_p, use_errno=True),
}


class _Vfs(ctypes.Structure):
    _fields_ = (
        ("integers", c_int * 3),
        ("pointers", c_void_p * 16),
        ("set_system_call", CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)),
        ("get_system_call", CFUNCTYPE(c_void_p, c_void_p, c_char_p)),
    )


@contextmanager
def fail_calls(name, indices, error_number=errno.EIO):
    """Fail the calls whose index is in `indices`. Yields a list of whether each call failed."""
    find_vfs = ctypes.CDLL(getattr(_sqlite3, "__file__", None)).sqlite3_vfs_find
    find_vfs.restype = c_void_p
    address = find_vfs(None)
    vfs = _Vfs.from_address(address)
    key = next(k for k in (f"{name}64".encode(), name.encode()) if vfs.get_system_call(address, k))
    original = vfs.get_system_call(address, key)
    call_original, failures = PROTOTYPES[name](original), []

    @PROTOTYPES[name]
    def call_or_fail(*arguments):
        failures.append(len(failures) in indices)
        if not failures[-1]:
            return call_original(*arguments)
        ctypes.set_errno(error_number)
        return -1

    vfs.set_system_call(address, key, call_or_fail)
    try:
        yield failures
    finally:
        vfs.set_system_call(address, key, original)
