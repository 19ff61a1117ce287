"""A cache whose concurrent readers of one key share one computation, and wait for no other."""

import threading
from collections import defaultdict
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from typing import Generic, TypeVar

_Value = TypeVar("_Value")


class SharedCache(Generic[_Value]):
    """Thread-safe. Each group, such as a floor, keeps its `capacity` most recently used values."""

    def __init__(self, capacity: int) -> None:
        self._capacity, self._lock = capacity, threading.Lock()
        self._groups = defaultdict[Hashable, list[tuple[object, Future[_Value]]]](list)

    def get_value(self, group: Hashable, key: object, compute: Callable[[], _Value]) -> _Value:
        """`key` must determine the result of `compute`. It is compared, and never hashed."""
        own_entry = key, Future[_Value]()
        with self._lock:
            entries = self._groups[group]
            entry = next((entry for entry in entries if entry[0] == key), own_entry)
            entries[:] = [entry, *(other for other in entries if other is not entry)]
            del entries[self._capacity :]
        if entry is own_entry:
            try:
                entry[1].set_result(compute())
            except BaseException as error:
                with self._lock:
                    entries[:] = [other for other in entries if other is not entry]
                entry[1].set_exception(error)
        return entry[1].result()
