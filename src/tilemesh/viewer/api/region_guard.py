"""Keeps a request for scouts from replacing one that its author has not seen."""

from collections.abc import Iterable
from typing import Annotated

from fastapi import Depends, Query

from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.api.dependencies import MapDependency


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

    def check_tiles(self, tiles: Iterable[int]) -> None:
        """Raise `RegionConflictError` unless `tiles` may become the priority region."""
        region = None if self._replaced_s is None else self._annotations.read_priority_region()
        if region and region.t != self._replaced_s and not set(region.tiles).issubset(tiles):
            raise RegionConflictError(region)


RegionGuardDependency = Annotated[_RegionGuard, Depends()]
