"""Stores each compiled kernel in a file that is named by everything that the compilation read.

Numba's own cache expires only when the kernel's file changes, although a kernel embeds constants
and kernels of other files. Its numbered files can also be mixed up by concurrent processes.
"""

import gzip
import os
import pickle
import sys
import tempfile
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

import numba
import numpy as np
from numba.core import serialize, sigutils
from numba.core.caching import FunctionCache

from tilemesh.kernels.digest import Digests, compute_digest, describe_type, hash_text

MAX_UNUSED_S: Final = 14 * 86_400
"""Bounds the lifetime of files that nothing supersedes, such as those of a deleted kernel."""

_DIGESTS: Final[Digests] = {}
_CACHES: Final[list["KernelCache"]] = []


class KernelCache(FunctionCache):
    """One file for each signature: `<module>.<kernel>.<kernel digest>.<target digest>.nbc`."""

    def __init__(self, kernel: Any) -> None:
        super().__init__(kernel.py_func)  # type: ignore[no-untyped-call]
        self.kernel = kernel
        self._directory = Path(self.cache_path)
        self._name = f"{kernel.__module__.rpartition('.')[2]}.{kernel.__qualname__}"
        _CACHES.append(self)

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        target_context.refresh()
        path = self._get_path(sig, target_context.codegen(), _DIGESTS)
        try:
            payload = pickle.loads(gzip.decompress(path.read_bytes()))
            os.utime(path)
        except (OSError, EOFError, zlib.error):
            return None
        return self._impl.rebuild(target_context, payload)

    def save_overload(self, sig: Any, data: Any) -> None:
        path = self._get_path(sig, data.codegen, _DIGESTS)
        # The paths differ if a constant was reassigned after its digest was taken.
        if path != self._get_path(sig, data.codegen, {}) or not self._impl.check_cachable(data):
            return
        payload = serialize.dumps(self._impl.reduce(data))  # type: ignore[no-untyped-call]
        with suppress(OSError):  # On a full disk, the next process compiles the kernel again.
            self._directory.mkdir(parents=True, exist_ok=True)
            descriptor, temporary_name = tempfile.mkstemp(".nbt", dir=self._directory)
            with os.fdopen(descriptor, "wb") as file:
                # For gzip's CRC-32: neither pickle nor LLVM detects damaged machine code.
                file.write(gzip.compress(payload, compresslevel=0))
            Path(temporary_name).replace(path)
            self._remove_superseded_files()

    def _get_path(self, signature: Any, codegen: Any, digests: Digests) -> Path:
        argument_types, _ = sigutils.normalize_signature(signature)  # type: ignore[no-untyped-call]
        target = (
            [describe_type(argument_type, digests) for argument_type in argument_types],
            codegen.magic_tuple(),
            (sys.version, numba.__version__, np.__version__, numba.config.BOUNDSCHECK),  # type: ignore[attr-defined]
        )
        digest = compute_digest(self.kernel, digests)
        return self._directory / f"{self._name}.{digest}.{hash_text(repr(target))}.nbc"

    def _remove_superseded_files(self) -> None:
        digest = compute_digest(self.kernel, _DIGESTS)
        for path in self._directory.glob("*.nb[cit]"):
            is_superseded = path.name.startswith(f"{self._name}.") and digest not in path.name
            with suppress(FileNotFoundError):  # Another process may remove it first.
                if is_superseded or time.time() - path.stat().st_mtime > MAX_UNUSED_S:
                    path.unlink()


def get_compilation_marker(*task_names: str) -> Path:
    """Return a path in the cache whose name changes with any imported kernel and `task_names`."""
    digests = sorted(compute_digest(cache.kernel, _DIGESTS) for cache in _CACHES)
    directory = min(Path(cache.cache_path) for cache in _CACHES)
    return directory / f"compiled.{hash_text(repr((digests, task_names)))}.nbt"
