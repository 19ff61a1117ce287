"""Compares a candidate pose with its rivals: the same pose on all other floors, and in nearby bays.

Slabs, columns and stairs fit all of them. A floor is refuted if the depth images contradict its
map. *Features* are stronger: objects and holes that the scout sees, that the map has at the
candidate, and that it lacks at a rival. What one floor has and another lacks is no part of the
repeated structure, so it also excludes all other bays. Without that, each nearby bay must lack
features. See journal/localization/decisions/rivals.md.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Final, Literal, NamedTuple

import numpy as np

from tilemesh.localization import relocalization
from tilemesh.localization.consistency import POINT_DTYPE
from tilemesh.localization.depth_history import DepthAgreement, DepthHistory
from tilemesh.localization.planes import Doubles
from tilemesh.localization.scan_matching import (
    PoseShift,
    Reference,
    locate_cells,
    rank_tiles,
    rank_wall_tiles,
)
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import TileGrid

LARGE_AREA_COUNT: Final = 600
"""In agreeing cells, about 150 square metres: more than one bay or stairwell, which repeat."""
_MIN_FEATURE_COUNT: Final = 4
_FEATURE_RADIUS_M: Final = 0.5
_SLAB_MARGIN_M: Final = 0.3
"""From a floor level to the centre of a cell that holds the slab's surface."""
_MAX_UNMAPPED_FRACTION: Final = 0.6
"""Of the candidate's agreeing cells."""
_RIVAL_TILE_COUNT, _FEATURE_TILE_COUNT, _MAX_TILE_COUNT = 7, 2, 16
_SAME_RIVAL_M: Final = 1.0
_MAX_OUTSIDE_FRACTION: Final = 0.3
_READ_TIMEOUT_S: Final = 15.0
"""A rival whose tiles cannot be read for this long counts as unmapped."""
_RIVAL_BYTES: Final = 300
_NO_POINTS: Final = np.zeros(0, POINT_DTYPE)


class Candidate(NamedTuple):
    shift: PoseShift
    points: Records
    """At the candidate pose."""
    reference: Reference
    agreement: DepthAgreement


@dataclass(slots=True)
class _Rival:
    offset: Doubles
    state: Literal["new", "open", "excluded"] = "new"
    """A new one is first compared only in the tiles of known features."""
    requested_s: float = math.inf

    @property
    def is_bay(self) -> bool:
        return bool(self.offset[2] == 0)


class RivalCheck:
    """Keeps its results while the candidate stays the same, so it needs few views at a time."""

    def __init__(self, grid: TileGrid, levels_m: Doubles, charge: ChargeOperations) -> None:
        self._grid, self._charge_operations = grid, charge
        self.planes_m = np.append(levels_m, grid.origin[2] + grid.shape[2] * grid.tile_size_m[2])
        """The floor levels, and the top of the grid."""
        self._shift: PoseShift | None = None
        self._rivals: list[_Rival] = []
        self._features = np.zeros((0, 3))
        self.tiles: list[int] = []
        """Those that the undecided rivals need."""

    @property
    def nbytes(self) -> int:
        return _RIVAL_BYTES * len(self._rivals) + self._features.nbytes

    @property
    def has_features(self) -> bool:
        return len(self._features) > 0

    def check_candidate(
        self,
        now: float,
        candidate: Candidate,
        offsets: Collection[Doubles],
        depths: DepthHistory,
        views: Mapping[int, TileView],
        read_tiles: Collection[int],
    ) -> bool:
        """Return whether each rival, at `offsets` or those of earlier calls, is excluded.

        One that is hardly mapped cannot be refuted, and only a large area excludes it.
        """
        if not (self._shift and relocalization.is_same_pose(candidate.shift, self._shift)):
            self._shift, self._rivals, self._features = candidate.shift, [], np.zeros((0, 3))
        for offset in offsets:
            if all(math.dist(offset, rival.offset) > _SAME_RIVAL_M for rival in self._rivals):
                self._rivals.append(_Rival(offset))
        is_unique, self.tiles = True, []
        for rival in sorted(self._rivals, key=lambda rival: rival.is_bay):
            if not (rival.state == "excluded" or (rival.is_bay and self.has_features)):
                is_unique &= self._check_rival(now, rival, candidate, depths, views, read_tiles)
        return is_unique

    def _check_rival(
        self,
        now: float,
        rival: _Rival,
        candidate: Candidate,
        depths: DepthHistory,
        views: Mapping[int, TileView],
        read_tiles: Collection[int],
    ) -> bool:
        """Return whether `rival` is now excluded, or else add to `tiles` those that it needs."""
        points = candidate.points.copy()
        points["position"] += rival.offset
        if len(self.tiles) + _RIVAL_TILE_COUNT > _MAX_TILE_COUNT:
            return False
        if not self.has_features:
            rival.state = "open"
        tiles = self._list_tiles(rival, points)
        rival.requested_s = min(rival.requested_s, now)
        is_read = set(tiles) <= set(read_tiles) or now > rival.requested_s + _READ_TIMEOUT_S
        positions = np.concatenate([points["position"], self._features + rival.offset])
        seen_tiles = locate_cells(self._grid, positions)[0]
        views = {tile: views[tile] for tile in views.keys() & set(seen_tiles.tolist())}
        is_refuted, agreement_count = (seen_tiles < 0).mean() > _MAX_OUTSIDE_FRACTION, 0
        if views and not is_refuted:
            reference = Reference(self._grid, views, _NO_POINTS)
            is_refuted, agreement_count = self._compare_rival(rival, candidate, reference, depths)
        own_count = candidate.agreement.agreement_count
        is_unmapped = is_read and agreement_count < _MAX_UNMAPPED_FRACTION * own_count
        if is_refuted or (rival.state == "open" and is_unmapped and own_count >= LARGE_AREA_COUNT):
            rival.state = "excluded"
            return True
        if is_read:
            rival.state = "open"
        self.tiles += self._list_tiles(rival, points)
        return False

    def _list_tiles(self, rival: _Rival, points: Records) -> list[int]:
        tiles = rank_tiles(self._grid, self._features + rival.offset)[:_FEATURE_TILE_COUNT]
        if rival.state == "open":
            tiles += rank_wall_tiles(self._grid, points)
        return list(dict.fromkeys(tiles))[:_RIVAL_TILE_COUNT]

    def _compare_rival(
        self, rival: _Rival, candidate: Candidate, reference: Reference, depths: DepthHistory
    ) -> tuple[bool, int]:
        """Return whether `rival` is refuted, and its count of agreeing cells."""
        own, shift = candidate.agreement, candidate.shift
        agreement = depths.compare_frames(
            reference, shift._replace(translation=shift.translation + rival.offset)
        )
        objects = agreement.objects[~reference.are_near(agreement.objects, _FEATURE_RADIUS_M)]
        objects, holes = objects - rival.offset, agreement.holes - rival.offset
        objects = objects[np.abs(objects[:, 2:] - self.planes_m).min(axis=1) > _SLAB_MARGIN_M]
        objects = objects[candidate.reference.are_near(objects, _FEATURE_RADIUS_M)]
        features = np.concatenate([objects, holes[candidate.reference.are_free(holes)]])
        is_refuted = len(features) >= _MIN_FEATURE_COUNT
        if is_refuted and not rival.is_bay:
            self._features = features
        elif not rival.is_bay and agreement.is_refuted(allows_collapse=own.is_refuted()):
            is_refuted = len(agreement.objects) > 2 * len(own.objects)
        return is_refuted, agreement.agreement_count
