"""How the tablet directs single scouts: to the operator's region, and to what its map lacks.

It divides a region into tasks, and repeats each to the nearest free scout until that reports it
finished. The other scouts near the operator's region are told only to write its appearance at
once. All of it is advisory.
"""

import itertools
import math
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np

from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.messages import Message, Unsigned
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

REGION_LIFETIME_S: Final = 20.0
MIN_TASK_FLIGHT_S: Final = 10.0
_REPEAT_INTERVAL_S: Final = 5.0
_REPLY_TIMEOUT_S: Final = 22.0
_WRITER_COUNT: Final = 6
_MAX_TASK_TILES: Final = 6
_MAX_BUSY_SHARE: Final = 0.5
"""Of the scouts in contact. Further tasks wait, so that the rest of the map still grows."""
_MAX_VERIFYING_SHARE: Final = 0.85
"""The same while the operator waits for a route."""
_SURVEY_S: Final = 15.0
_RETRY_DELAY_S: Final = 90.0
_MAX_OPTIONAL_SCOUT_COUNT: Final = 3
"""An optional task is dropped once this many have failed at it."""


class PriorityRegion(Message, frozen=True, tag=30):
    """The box of tiles between two corners."""

    first_tile: Unsigned
    last_tile: Unsigned
    task_id: Unsigned = 0
    """Unless 0, the scout surveys the box and answers with a `TaskStatus`."""
    is_marked: bool = True
    """Whether the operator asked for it."""
    verifies_floor: bool = False
    """The task is to verify the floor in the box, and not to map it again."""
    is_optional: bool = False
    """The task is not worth a scout: it keeps the battery for its flight home."""

    def list_tiles(self, grid: TileGrid) -> list[int]:
        corners = zip(*map(grid.get_tile_index, (self.first_tile, self.last_tile)), strict=True)
        axes = (
            range(low, min(high + 1, size))
            for (low, high), size in zip(corners, grid.shape, strict=True)
        )
        return list(itertools.starmap(grid.get_tile_id, itertools.product(*axes)))

    def contains_tile(self, grid: TileGrid, tile: int) -> bool:
        indices = map(grid.get_tile_index, (self.first_tile, tile, self.last_tile))
        return all(low <= index <= high for low, index, high in zip(*indices, strict=True))


class TaskState(IntEnum):
    DECLINED = 0
    ACTIVE = 1
    FINISHED = 2


class TaskStatus(Message, frozen=True, tag=31):
    task_id: Unsigned
    state: TaskState


class ScoutState(NamedTuple):
    position: Vector
    remaining_s: float
    is_observing: bool = True
    """It flies and has usable frames."""


@dataclass
class _Task:
    region: PriorityRegion
    scout: int | None = None
    timeout_s: float = 0.0
    progress_s: float = 0.0
    """When `scout` was assigned, or last known to observe."""
    retry_times_s: dict[int, float] = field(default_factory=dict)
    """By scout that has declined it or fallen silent."""


class RegionDispatcher:
    def __init__(
        self, plan: MissionPlan, now: float, send: Callable[[float, int, PriorityRegion], object]
    ) -> None:
        self._plan, self._send = plan, send
        self._marked_region: PriorityRegion | None = None
        self._tasks: dict[int, _Task] = {}
        self._task_ids = itertools.count(1 + math.ceil(10 * now))  # Differs after a restart.
        self._repeat_s = now

    @property
    def has_tasks(self) -> bool:
        return bool(self._tasks)

    def mark_region(self, now: float, tiles: Collection[int], verifies_floor: bool = False) -> None:
        """Replace the operator's region. An exploring swarm surveys it, again at each call."""
        has_region = bool(tiles) and not verifies_floor
        self._marked_region = enclose_tiles(self._plan.grid, tiles) if has_region else None
        self._tasks = {key: task for key, task in self._tasks.items() if not task.region.is_marked}
        self._repeat_s = now
        if self._plan.navigation.mode == "explore":
            self.add_tasks(now, tiles, is_marked=True, verifies_floor=verifies_floor)

    def add_tasks(
        self,
        now: float,
        tiles: Collection[int],
        is_marked: bool = False,
        verifies_floor: bool = False,
        is_optional: bool = False,
    ) -> None:
        """A tile takes far longer to verify than to map, so each gets a scout of its own."""
        max_tile_count = 1 if verifies_floor else _MAX_TASK_TILES
        for box in _divide_tiles(self._plan.grid, list(tiles), max_tile_count):
            corners, task_id = (box.first_tile, box.last_tile), next(self._task_ids)
            region = PriorityRegion(*corners, task_id, is_marked, verifies_floor, is_optional)
            self._tasks[region.task_id], self._repeat_s = _Task(region), now

    def handle_status(self, now: float, scout: int, status: TaskStatus) -> None:
        task = self._tasks.get(status.task_id)
        if task is None or task.scout != scout:
            return
        task.timeout_s = now + _REPLY_TIMEOUT_S * (status.state is TaskState.ACTIVE)
        if status.state is TaskState.FINISHED:
            del self._tasks[status.task_id]

    def poll(self, now: float, list_scouts: Callable[[], Mapping[int, ScoutState]]) -> None:
        """`list_scouts` returns those that are in contact and not relays."""
        if now < self._repeat_s or not (self._tasks or self._marked_region):
            return
        self._repeat_s, scouts = now + _REPEAT_INTERVAL_S, dict(list_scouts())
        scout_count = len(scouts)
        is_verifying = any(task.region.verifies_floor for task in self._tasks.values())
        free_count = math.ceil(
            (_MAX_VERIFYING_SHARE if is_verifying else _MAX_BUSY_SHARE) * scout_count
        )
        for is_marked in (True, False):  # The operator's tasks can take the scouts of the others.
            tasks = [task for task in self._tasks.values() if task.region.is_marked == is_marked]
            taken_ids = {task.scout for task in self._tasks.values() if task.region.is_marked}
            for task in tasks:
                if task.scout in taken_ids and not is_marked:
                    task.scout = None  # Its message would replace the other in the queue.
                if task.scout in scouts and scouts[task.scout].is_observing:
                    task.progress_s = now
            for task in sorted(tasks, key=lambda task: self._release_scout(now, task)):
                if task.scout is None and free_count > 0 and not _has_failed(task, scout_count):
                    task.scout = next(self._rank_scouts(now, task, scouts), None)
                    task.timeout_s, task.progress_s = now + _REPLY_TIMEOUT_S, now
                if task.scout is not None:
                    scouts.pop(task.scout, None)
                    free_count -= 1
                    self._send(now, task.scout, task.region)
        for task_id, task in list(self._tasks.items()):
            if task.scout is None and _has_failed(task, scout_count):
                del self._tasks[task_id]
        if region := self._marked_region:
            for scout in itertools.islice(
                self._rank_scouts(now, _Task(region), scouts), _WRITER_COUNT
            ):
                self._send(now, scout, region)

    def _release_scout(self, now: float, task: _Task) -> bool:
        """Drop a scout that declines, is silent or sees nothing; return whether `task` has none."""
        deadline_s = min(task.timeout_s, task.progress_s + _REPLY_TIMEOUT_S)
        if task.scout is not None and now >= deadline_s:
            task.retry_times_s[task.scout], task.scout = now + _RETRY_DELAY_S, None
        return task.scout is None

    def _rank_scouts(
        self, now: float, task: _Task, scouts: Mapping[int, ScoutState]
    ) -> Iterator[int]:
        corners = map(
            self._plan.grid.get_tile_center, (task.region.first_tile, task.region.last_tile)
        )
        center = np.mean(list(corners), axis=0)

        def get_rank(scout: int) -> tuple[bool, float]:
            flight_s = float(estimate_flight_s(self._plan, scouts[scout].position, center))
            return scouts[scout].remaining_s < flight_s + _SURVEY_S, flight_s

        candidates = [scout for scout in scouts if now >= task.retry_times_s.get(scout, now)]
        if task.region.task_id:
            candidates = [n for n in candidates if scouts[n].remaining_s >= MIN_TASK_FLIGHT_S]
        return iter(sorted(candidates, key=get_rank))


def _has_failed(task: _Task, scout_count: int) -> bool:
    max_count = min(_MAX_OPTIONAL_SCOUT_COUNT, max(scout_count, 1))
    return task.region.is_optional and len(task.retry_times_s) >= max_count


def enclose_tiles(grid: TileGrid, tiles: Collection[int]) -> PriorityRegion:
    axes = list(zip(*map(grid.get_tile_index, tiles), strict=True))
    return PriorityRegion(grid.get_tile_id(*map(min, axes)), grid.get_tile_id(*map(max, axes)))


def _divide_tiles(
    grid: TileGrid, tiles: list[int], max_tile_count: int
) -> Iterator[PriorityRegion]:
    """Halve the box of `tiles` until one scout suffices for each part."""
    parts = [np.array(tiles)] if tiles else []
    while parts:
        part = parts.pop()
        indices = np.array(list(map(grid.get_tile_index, part.tolist())))
        size = np.ptp(indices, axis=0) + 1
        if size.prod() <= max_tile_count:
            yield enclose_tiles(grid, part.tolist())
        else:
            axis = 2 if size[2] > 1 else size.argmax()
            is_lower = indices[:, axis] < indices[:, axis].min() + size[axis] // 2
            parts += part[is_lower], part[~is_lower]
