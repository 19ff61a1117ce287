"""Fails the file calls of Python code, in this process and in those that it forks.

`disk_calls` does the same for the calls of SQLite.
"""

import errno
import io
import os
import random
import sys
from contextlib import ExitStack, contextmanager
from unittest import mock

_OS_FUNCTIONS = (
    *("open", "stat", "scandir", "listdir", "pread", "fsync", "truncate"),
    *("mkdir", "link", "rename", "replace", "unlink", "utime", "chmod"),
)
_STACK_DEPTH = 6
"""Frames of the package that tell one use of a call from another."""


class FileFaults:
    """Each use of a call on a path below `root` fails once, within its first `max_index` calls.

    A use is a function with its callers, so the code that handles a failure has its turn too.
    """

    def __init__(self, root, seed, max_index=1, exempt_names=()):
        """A call is exempt if the path or the name of any calling function has such a name."""
        self.is_armed = True
        self.failed_uses = []
        self._root, self._random = str(root), random.Random(seed)
        self._max_index, self._exempt_names = max_index, exempt_names
        self._remaining_counts = {}

    @contextmanager
    def patch_calls(self):
        with ExitStack() as stack:
            for module, name in [(io, "open"), *((os, name) for name in _OS_FUNCTIONS)]:
                wrapper = self._wrap_function(getattr(module, name))
                stack.enter_context(mock.patch.object(module, name, wrapper))
            yield self

    def _wrap_function(self, function):
        def call_or_fail(target, *arguments, **options):
            if self.is_armed and self._is_below_root(target) and self._is_due(function.__name__):
                raise OSError(errno.EIO, os.strerror(errno.EIO), str(target))
            return function(target, *arguments, **options)

        return call_or_fail

    def _is_below_root(self, target):
        path = os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else str(target)  # noqa: PTH115
        return path.startswith(self._root)

    def _is_due(self, name):
        callers, frame = [], sys._getframe()
        while frame := frame.f_back:
            if "/src/tilemesh/" in (path := frame.f_code.co_filename):
                module = path.partition("/src/tilemesh/")[2]
                callers.append(f"{module}:{frame.f_lineno} {frame.f_code.co_qualname}")
        if not callers or any(n in caller for caller in callers for n in self._exempt_names):
            return False
        use = name, *callers[:_STACK_DEPTH]
        count = self._remaining_counts.setdefault(use, self._random.randrange(self._max_index))
        self._remaining_counts[use] -= 1
        if count == 0:
            self.failed_uses.append(use)
        return count == 0
