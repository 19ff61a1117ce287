"""Shares route graphs, each of which takes the whole map, between the requests of a growing map."""

import functools
import threading
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Final

from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.routing import BodySize, RoutePlanner
from tilemesh.viewer.shared_cache import SharedCache
from tilemesh.viewer.volume import Volume

_CACHED_PLANNER_COUNT: Final = 4


@dataclass
class _Builds:
    lock: threading.Lock = field(default_factory=threading.Lock)
    snapshot: Snapshot | None = None
    """That of the last finished build."""


class PlannerCache:
    """Thread-safe."""

    def __init__(
        self,
        read_snapshot: Callable[[], Snapshot],
        copy_volume: Callable[[Snapshot], Volume],
        ground_level_m: float,
    ) -> None:
        self._read_snapshot, self._copy_volume = read_snapshot, copy_volume
        self._ground_level_m = ground_level_m
        self._planners = SharedCache[RoutePlanner](_CACHED_PLANNER_COUNT)
        self._get_builds = functools.lru_cache(_CACHED_PLANNER_COUNT)(lambda _: _Builds())

    def get_planner(self, snapshot: Snapshot, body: BodySize) -> RoutePlanner:
        key = body, snapshot.views, snapshot.radius_codes
        return self._planners.get_value(
            None, key, lambda: RoutePlanner(self._copy_volume(snapshot), body, self._ground_level_m)
        )

    def share_snapshot(self, snapshot: Snapshot, body: BodySize) -> Snapshot:
        """Return `snapshot` with its own tiles or newer ones, and build their planner.

        A body has one build at a time. The next one reads the newest map, and so serves all
        requests that have waited for it.
        """
        builds = self._get_builds(body)
        with builds.lock:
            shared = builds.snapshot
            if shared is None or not _is_as_recent(shared, snapshot):
                shared = self._read_snapshot()
                self.get_planner(shared, body)
                builds.snapshot = shared
        if shared.is_fetching_tiles or not _is_as_recent(shared, snapshot):
            return snapshot
        t = max(snapshot.t, shared.t)
        return replace(snapshot, t=t, views=shared.views, status=shared.status)


def _is_as_recent(snapshot: Snapshot, other: Snapshot) -> bool:
    return all(
        snapshot.get_sequence(tile) >= view.sequence for tile, view in other.views.items()
    ) and _get_status_time(snapshot) >= _get_status_time(other)


def _get_status_time(snapshot: Snapshot) -> float:
    return snapshot.status.t if snapshot.status else -1.0
