"""Keeps a request for scouts from replacing one that its author has not seen."""

from collections.abc import Iterable
from functools import partial
from typing import Annotated

import msgspec
from fastapi import Depends, Query

from tilemesh.replication.registers.writes import Registers, Write
from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.api.dependencies import MapDependency
from tilemesh.viewer.priority_register import decode_regions, find_unused_time


class RegionConflictError(Exception):
    def __init__(self, region: PriorityRegion) -> None:
        super().__init__(f"the request would replace the priority region of {region.t:g} s")
        self.region = region


class _RegionGuard:
    def __init__(
        self,
        tablet_map: MapDependency,
        replaced_s: Annotated[
            float | None,
            Query(
                description="The `t` of the priority region that this request may replace. It gets "
                "409 if it would drop tiles of another. Default: replace any."
            ),
        ] = None,
    ) -> None:
        self._annotations, self._replaced_s = tablet_map.annotations, replaced_s

    def write_region(self, region: PriorityRegion) -> tuple[PriorityRegion, Write]:
        """Return `region` as stored. Raises `RegionConflictError`."""
        select_time = partial(self._select_time, region.tiles)
        write = self._annotations.write_priority_region(region, select_time=select_time)
        return msgspec.convert(decode_regions(Registers([write]))[0], PriorityRegion), write

    def clear_region(self, t: float) -> Write:
        """Raises `RegionConflictError`."""
        return self._annotations.write_priority_region(None, t, partial(self._select_time, ()))

    def _select_time(self, tiles: Iterable[int], registers: Registers, t: float) -> float:
        """Raise `RegionConflictError` unless `tiles` may become the priority region."""
        if self._replaced_s is not None and (record := decode_regions(registers)[0]):
            previous = msgspec.convert(record, PriorityRegion)
            if previous.t != self._replaced_s and not set(previous.tiles).issubset(tiles):
                raise RegionConflictError(previous)
        return find_unused_time(registers, t)


RegionGuardDependency = Annotated[_RegionGuard, Depends()]
