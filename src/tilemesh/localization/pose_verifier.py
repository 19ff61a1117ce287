"""Decides when the map has confirmed an unverified pose, and which tiles that needs.

Planes give a candidate. Unless it is the odometry's own pose, the frames that follow its match must
give the same pose by themselves. Then the depth images must not contradict the map at that pose,
and must tell it from the same pose on other floors.

An error from before a restart may end at a later discontinuity. So the points between the two
need a match of their own, or else their samples are discarded.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.localization import relocalization
from tilemesh.localization.consistency import POINT_DTYPE
from tilemesh.localization.depth_history import DepthAgreement, DepthHistory
from tilemesh.localization.planes import Doubles
from tilemesh.localization.scan_matching import PoseShift, Reference, locate_cells
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import TileGrid

_SEARCH_INTERVAL_S: Final = 1.4
_MAX_CONFLICT_COUNT, _MAX_CONFLICT_FRACTION = 4, 0.005
"""Outliers and edges explain this many conflicts, plus this fraction of the agreeing cells."""
_FAR_SHIFT_M: Final = 1.0
"""Of thousands of poses, some fit a small area by chance. The odometry's pose is a single one."""
_LARGE_AREA_COUNT: Final = 600
"""In agreeing cells, about 150 square metres: more than one bay or stairwell, which repeat."""
_COLLAPSE_AREA_COUNT: Final = 400
"""The agreeing cells with which the odometry's own pose may attribute conflicts to a collapse."""
_RIVAL_COUNT: Final = 2
"""The nearest other floors are compared. Only a large area excludes the rest."""
_MAX_RIVAL_FRACTION: Final = 0.6
_MAX_VIEW_BYTES: Final = 40_000
"""For the search, and as many again for the other floors."""
_TILE_COUNT, _EARLIER_TILE_COUNT, _RIVAL_TILE_COUNT = 9, 4, 7
"""Those with the most points on walls."""
_MIN_READ_INTERVAL_S: Final = 8.0
_MAX_READ_INTERVAL_S: Final = 64.0
"""Other scouts may map a tile later, so it is read again, at doubling intervals."""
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
        verified_height_m: float,
        charge_operations: ChargeOperations,
    ) -> None:
        """`verified_height_m` is that of the last verified pose, or NaN if there was none."""
        self._grid, self._charge_operations = grid, charge_operations
        self._levels_m, self._verified_height_m = levels_m, verified_height_m
        self._views: dict[int, TileView] = {}
        self._rival_views: dict[int, TileView] = {}
        """Of `_rival_tiles`, which no search uses."""
        self._search_tiles: set[int] = set()
        self._rival_tiles: list[int] = []
        """Those in sight at the latest candidate, if it were on another floor."""
        self.depths = DepthHistory(charge_operations)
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
        return self._view_bytes + read_bytes + self._earlier_points.nbytes + self.depths.nbytes

    @property
    def has_views(self) -> bool:
        """Whether any tile that was read has surface."""
        return bool(self._views)

    def record_discontinuity(self, unmatched_points: Records | None) -> None:
        """`unmatched_points` are those since the last one, if they need a match of their own."""
        self._candidate, self.depths = None, DepthHistory(self._charge_operations)
        if unmatched_points is not None:
            self.unmatched_span_count += 1
            self._earlier_points = relocalization.thin_points(unmatched_points)

    def list_due_tiles(self, now: float, points: Records) -> list[int]:
        """Return the tiles to read for a match of `points`. With `now` -inf, only unread ones."""
        tiles, earlier_tiles = self._rank_tiles(points), self._rank_tiles(self._earlier_points)
        seen_tiles = {*tiles, *earlier_tiles, *self._rival_tiles}
        self._reads = {tile: read for tile, read in self._reads.items() if tile in seen_tiles}
        tiles = tiles[:_TILE_COUNT] + earlier_tiles[:_EARLIER_TILE_COUNT]
        self._search_tiles = set(tiles)
        for tile in self._search_tiles & self._rival_views.keys():
            self._views[tile] = self._rival_views.pop(tile)
        return [
            tile
            for tile in dict.fromkeys(tiles + self._rival_tiles)
            if tile not in self._reads or now >= self._reads[tile][0]
        ]

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        self._has_new_views |= tile not in self._reads
        interval_s = 2 * self._reads[tile][1] if tile in self._reads else _MIN_READ_INTERVAL_S
        self._reads[tile] = now + interval_s, min(interval_s, _MAX_READ_INTERVAL_S / 2)
        is_rival = tile in self._rival_tiles and tile not in self._search_tiles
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
        if is_moved := not relocalization.is_unmoved(shift):
            if not (self._candidate and relocalization.is_same_pose(shift, self._candidate[1])):
                self._candidate = frame_s, shift
            later_points = points[points["seen_s"] > np.float32(self._candidate[0])]
            if not relocalization.confirm_pose(reference, later_points, shift):
                return None
        return Match(shift, is_moved) if self._is_unique(points, trusted_points, shift) else None

    def _is_unique(self, points: Records, trusted_points: Records, shift: PoseShift) -> bool:
        """Return whether the depth images fit `shift`, and tell it from the other floors."""
        views = self._rival_views | self._views
        reference = Reference(self._grid, views, relocalization.thin_points(trusted_points))
        own = self.depths.compare_frames(reference, shift)
        is_large = own.agreement_count >= _LARGE_AREA_COUNT
        has_collapse = _is_refuted(own)
        if has_collapse:
            if own.agreement_count < _COLLAPSE_AREA_COUNT or not relocalization.is_unmoved(shift):
                return False
            own = _discount_collapse(own)
        if _is_refuted(own) or (math.hypot(*shift.translation) > _FAR_SHIFT_M and not is_large):
            return False
        is_unique, self._rival_tiles = True, []
        rises_m = self._list_rival_rises(self.depths.height_m + shift.translation[2])
        for rise_m in rises_m[:_RIVAL_COUNT]:
            rival_shift = shift._replace(translation=np.add(shift.translation, (0, 0, rise_m)))
            moved = points.copy()
            moved["position"] = rival_shift.transform_points(points["position"])
            tiles = self._rank_tiles(moved)[:_RIVAL_TILE_COUNT]
            self._rival_tiles += tiles
            rival = self.depths.compare_frames(reference, rival_shift)
            if has_collapse:
                rival = _discount_collapse(rival)
            if not (_is_refuted(rival) and rival.conflict_count > 2 * own.conflict_count):
                # Only a floor that is hardly mapped there needs no refutation.
                is_unique &= is_large and not has_collapse and self._reads.keys() >= set(tiles)
                is_unique &= rival.agreement_count < _MAX_RIVAL_FRACTION * own.agreement_count
        return is_unique and (len(rises_m) <= _RIVAL_COUNT or (is_large and not has_collapse))

    def _list_rival_rises(self, height_m: float) -> list[float]:
        """Return the rises from `height_m` to the other floors, the smallest first.

        A scout that is at the height of its last verified pose has not changed floors.
        """
        floor = max(int(np.searchsorted(self._levels_m, height_m)) - 1, 0)
        rises_m = sorted(np.delete(self._levels_m - self._levels_m[floor], floor).tolist(), key=abs)
        is_level = rises_m and abs(height_m - self._verified_height_m) < abs(rises_m[0]) / 2
        return [] if is_level else rises_m

    def match_peer_points(self, points: Records, peer_points: Records) -> Match | None:
        """A shift would not say which of the two poses is wrong, so only agreement counts."""
        self._charge_operations(relocalization.SEARCH_OPERATIONS)
        shift = relocalization.search_pose(Reference(self._grid, {}, peer_points), points)
        return Match(shift, is_moved=False) if shift and relocalization.is_unmoved(shift) else None

    def _rank_tiles(self, points: Records) -> list[int]:
        tiles = locate_cells(self._grid, points["position"][points["direction"] < 4])[0]
        tiles, counts = np.unique(tiles[tiles >= 0], return_counts=True)
        return list(map(int, tiles[np.argsort(-counts, kind="stable")]))


def _is_refuted(agreement: DepthAgreement) -> bool:
    max_count = _MAX_CONFLICT_COUNT + _MAX_CONFLICT_FRACTION * agreement.agreement_count
    return agreement.conflict_count > max_count


def _discount_collapse(agreement: DepthAgreement) -> DepthAgreement:
    return agreement._replace(conflict_count=agreement.unexplained_count)


def _count_view_bytes(views: dict[int, TileView]) -> int:
    return sum(view.nbytes for view in views.values())
