"""Decides when the map has confirmed an unverified pose, and which tiles that needs.

Planes give a candidate. Unless it is the odometry's own pose, and that is more than a rough
placement, the frames that follow its match must give the same pose by themselves. Then the depth
images must not contradict the map at that pose, and must tell it from its rivals.

An error from before a restart may end at a later discontinuity. So the points between the two
need a match of their own, or else their samples are discarded.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.localization import peer_floor, relocalization
from tilemesh.localization.consistency import POINT_DTYPE
from tilemesh.localization.depth_history import DepthHistory
from tilemesh.localization.planes import Doubles
from tilemesh.localization.rivals import LARGE_AREA_COUNT, Candidate, RivalCheck
from tilemesh.localization.scan_matching import PoseShift, Reference, rank_wall_tiles
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import TileGrid

_SEARCH_INTERVAL_S: Final = 1.4
_FAR_SHIFT_M: Final = 1.0
"""Of thousands of poses, some fit a small area by chance. The odometry's pose is a single one."""
_COLLAPSE_AREA_COUNT: Final = 400
"""The agreeing cells with which the odometry's own pose may attribute conflicts to a collapse."""
_MAX_VIEW_BYTES: Final = 40_000
"""For the search, and as many again for the rivals."""
_TILE_COUNT, _EARLIER_TILE_COUNT = 9, 4
"""Those with the most points on walls."""
_MIN_READ_INTERVAL_S: Final = 8.0
_MAX_READ_INTERVAL_S: Final = 64.0
"""Other scouts may map a tile later, so it is read again, at doubling intervals."""
_UP_DIRECTION: Final = 4
_READ_ENTRY_BYTES: Final = 150
_NO_POINTS: Final = np.zeros(0, POINT_DTYPE)


class Match(NamedTuple):
    shift: PoseShift
    is_moved: bool
    """The shift exceeds the accuracy of the map, so samples from the old pose are wrong."""


class PoseVerifier:
    """Exists while a pose is unverified."""

    def __init__(
        self,
        grid: TileGrid,
        levels_m: Doubles,
        anchor: Doubles | None,
        charge_operations: ChargeOperations,
    ) -> None:
        """`anchor` is the last position that was verified or roughly placed, if there is one."""
        self._grid, self._charge_operations = grid, charge_operations
        self._levels_m, self.anchor = levels_m, anchor
        self.is_placed = False
        """Whether the odometry starts from a rough placement, so that it is expected to be off."""
        self._views: dict[int, TileView] = {}
        self._rival_views: dict[int, TileView] = {}
        """Of the rivals' tiles, which no search uses."""
        self._search_tiles: set[int] = set()
        self._rivals = RivalCheck(grid, levels_m, charge_operations)
        self.depths = DepthHistory(charge_operations)
        self._heights_m: tuple[float, ...] = ()
        self._view_bytes = 0
        self._reads: dict[int, tuple[float, float]] = {}
        """By tile in sight that has been read: when it is due again, and after what interval."""
        self._candidate: tuple[float, PoseShift] | None = None
        """With the time of the last frame that it was found from."""
        self._earlier_points = _NO_POINTS
        self.unmatched_span_count = 0
        """The spans between discontinuities that need a match of their own, and have none."""
        self._search_s = self._searched_frame_s = -math.inf
        self._has_new_views = False

    @property
    def nbytes(self) -> int:
        read_bytes = _READ_ENTRY_BYTES * len(self._reads)
        array_bytes = self._earlier_points.nbytes + self.depths.nbytes + self._rivals.nbytes
        return self._view_bytes + read_bytes + array_bytes

    @property
    def has_views(self) -> bool:
        """Whether any tile that was read has surface."""
        return bool(self._views)

    def record_discontinuity(self, unmatched_points: Records | None) -> None:
        """`unmatched_points` are those since the last one, if they need a match of their own."""
        self._candidate, self.depths = None, DepthHistory(self._charge_operations)
        self._rivals = RivalCheck(self._grid, self._levels_m, self._charge_operations)
        if unmatched_points is not None:
            self.unmatched_span_count += 1
            self._earlier_points = relocalization.thin_points(unmatched_points)

    def list_due_tiles(self, now: float, points: Records) -> list[int]:
        """Return the tiles to read for a match of `points`. With `now` -inf, only unread ones."""
        tiles, earlier_tiles = (
            rank_wall_tiles(self._grid, p) for p in (points, self._earlier_points)
        )
        seen_tiles = {*tiles, *earlier_tiles, *self._rivals.tiles}
        self._reads = {tile: read for tile, read in self._reads.items() if tile in seen_tiles}
        tiles = tiles[:_TILE_COUNT] + earlier_tiles[:_EARLIER_TILE_COUNT]
        self._search_tiles = set(tiles)
        for tile in self._search_tiles & self._rival_views.keys():
            self._views[tile] = self._rival_views.pop(tile)
        for tile in self._rival_views.keys() - self._rivals.tiles:
            del self._rival_views[tile]
            self._reads.pop(tile, None)
        return [
            tile
            for tile in dict.fromkeys(tiles + self._rivals.tiles)
            if tile not in self._reads or now >= self._reads[tile][0]
        ]

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        self._has_new_views |= tile not in self._reads
        interval_s = 2 * self._reads[tile][1] if tile in self._reads else _MIN_READ_INTERVAL_S
        self._reads[tile] = now + interval_s, min(interval_s, _MAX_READ_INTERVAL_S / 2)
        is_rival = tile in self._rivals.tiles and tile not in self._search_tiles
        views = self._rival_views if is_rival and tile not in self._views else self._views
        views.pop(tile, None)
        if view.codes.site_count:
            views[tile], self._has_new_views = view, True
        while _count_view_bytes(views) > _MAX_VIEW_BYTES:
            del views[next(iter(views))]
        self._view_bytes = _count_view_bytes(self._views) + _count_view_bytes(self._rival_views)

    def is_search_pending(self, frame_s: float) -> bool:
        """Return whether there are views, or frames up to `frame_s`, that no search has used."""
        return self._has_new_views or frame_s > self._searched_frame_s

    def is_search_due(self, now: float, frame_s: float) -> bool:
        return now >= self._search_s and self.is_search_pending(frame_s)

    def match_points(
        self, now: float, frame_s: float, points: Records, trusted_points: Records
    ) -> Match | None:
        """Return the confirmed pose of `points`. `trusted_points` are from the verified pose."""
        self._search_s, self._searched_frame_s = now + _SEARCH_INTERVAL_S, frame_s
        self._has_new_views = False
        if not (self._views or len(trusted_points)):
            return None
        self._charge_operations(relocalization.SEARCH_OPERATIONS * (1 + len(self._views)))
        reference = Reference(self._grid, self._views, trusted_points)
        if len(self._earlier_points) and relocalization.is_unmoved(
            relocalization.search_pose(reference, self._earlier_points)
        ):
            self._earlier_points = _NO_POINTS
            self.unmatched_span_count -= 1
        if (shift := relocalization.search_pose(reference, points)) is None:
            return None
        is_moved = not relocalization.is_unmoved(shift)
        if is_moved or self.is_placed:
            if not (self._candidate and relocalization.is_same_pose(shift, self._candidate[1])):
                self._candidate = frame_s, shift
            later_points = points[points["seen_s"] > np.float32(self._candidate[0])]
            if not relocalization.confirm_pose(reference, later_points, shift):
                return None
        is_unique = self._is_unique(now, points, trusted_points, shift)
        return Match(shift, is_moved) if is_unique else None

    def _is_unique(
        self, now: float, points: Records, trusted_points: Records, shift: PoseShift
    ) -> bool:
        """Return whether the depth images fit `shift`, and tell it from its rivals."""
        views = self._rival_views | self._views
        reference = Reference(self._grid, views, relocalization.thin_points(trusted_points))
        own = self.depths.compare_frames(reference, shift)
        if has_collapse := own.is_refuted():
            is_small = own.agreement_count < _COLLAPSE_AREA_COUNT
            if is_small or own.is_refuted(allows_collapse=True) or self._is_far(shift):
                return False
        elif self._is_far(shift) and own.agreement_count < LARGE_AREA_COUNT:
            return False
        points = points.copy()
        points["position"] = shift.transform_points(points["position"])
        offsets = self._list_floor_offsets(self.depths.height_m + shift.translation[2])
        needs_features = has_collapse and len(offsets) > 0
        if self.anchor is None and not self._rivals.has_features:
            self._charge_operations(relocalization.SEARCH_OPERATIONS)
            offsets += relocalization.list_repetitions(reference, points)
        candidate = Candidate(shift, points, reference, own)
        rivals = self._rivals
        is_unique = rivals.check_candidate(now, candidate, offsets, self.depths, views, self._reads)
        return is_unique and (rivals.has_features or not needs_features)

    def _is_far(self, shift: PoseShift) -> bool:
        """A turn about the anchor is no translation."""
        position = shift.pivot if self.anchor is None else self.anchor
        distance_m = math.dist(position, shift.transform_points(position))
        return min(distance_m, math.hypot(*shift.translation)) > _FAR_SHIFT_M

    def _list_floor_offsets(self, height_m: float) -> list[Doubles]:
        """Return the offsets from `height_m` to the other floors, the smallest first.

        A scout that is at the height of its anchor has not changed floors.
        """
        floor = max(int(np.searchsorted(self._levels_m, height_m)) - 1, 0)
        rises_m = sorted(np.delete(self._levels_m - self._levels_m[floor], floor).tolist(), key=abs)
        if (
            rises_m
            and self.anchor is not None
            and abs(height_m - self.anchor[2]) < abs(rises_m[0]) / 2
        ):
            return []
        return [np.array([0, 0, rise_m]) for rise_m in rises_m]

    def record_heights(self, points: Records) -> None:
        """Extend the range of heights at which surface was seen."""
        if len(heights_m := points["position"][:, 2]):
            limits_m = *self._heights_m, float(heights_m.min()), float(heights_m.max())
            self._heights_m = min(limits_m), max(limits_m)

    def match_peer_points(self, points: Records, peer_points: Records) -> Match | None:
        """A shift would not say which of the two poses is wrong, so only agreement counts.

        Scouts on two floors share no slab, so the nominal floor levels check the height too.
        """
        self._charge_operations(2 * relocalization.SEARCH_OPERATIONS)
        floors = points[points["direction"] == _UP_DIRECTION]
        heights_m = floors["position"][:, 2]
        heights_m[:] = self._levels_m[np.abs(heights_m[:, None] - self._levels_m).argmin(axis=1)]
        reference = Reference(self._grid, {}, np.concatenate([peer_points, floors]))
        shift = relocalization.search_pose(reference, points)
        if not (shift and relocalization.is_unmoved(shift)):
            return None
        planes_m = self._rivals.planes_m
        rises_m = [offset[2] for offset in self._list_floor_offsets(self.depths.height_m)]
        is_known = not rises_m or peer_floor.is_floor_forced(self._heights_m, rises_m, planes_m)
        is_known = is_known or peer_floor.share_low_objects(points, peer_points, planes_m)
        return Match(shift, is_moved=False) if is_known else None


def _count_view_bytes(views: dict[int, TileView]) -> int:
    return sum(view.nbytes for view in views.values())
