"""Decides when the map has confirmed an unverified pose, and which tiles that needs.

The odometry's own pose is confirmed by a unique match of frames that span some seconds. Any other
pose is only a candidate, until the frames that follow its match give the same pose by themselves.

An error from before a restart may end at a later discontinuity. So the points between the two
need a match of their own, or else their samples are discarded.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from tilemesh.localization import relocalization
from tilemesh.localization.consistency import MAX_GAP_M, POINT_DTYPE
from tilemesh.localization.scan_matching import PoseShift, Reference, locate_cells
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.geometry import TileGrid

_SEARCH_INTERVAL_S: Final = 1.4
_MIN_TURN_RAD: Final = math.radians(2.5)
_FAR_SHIFT_M, _FAR_CONFIRMATION_S = 1.0, 7.0
"""So far away, the next bay of the building may fit, until the scout has flown on."""
_MAX_VIEW_BYTES: Final = 40_000
_TILE_COUNT, _EARLIER_TILE_COUNT = 9, 4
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

    def __init__(self, grid: TileGrid, charge_operations: ChargeOperations) -> None:
        self._grid, self._charge_operations = grid, charge_operations
        self._views: dict[int, TileView] = {}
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
        self.is_turned = False
        """The depth images have shown a wrong yaw, which may be outside the search's range."""

    @property
    def nbytes(self) -> int:
        read_bytes = _READ_ENTRY_BYTES * len(self._reads)
        return self._view_bytes + read_bytes + self._earlier_points.nbytes

    @property
    def has_views(self) -> bool:
        """Whether any tile that was read has surface."""
        return bool(self._views)

    def record_discontinuity(self, unmatched_points: Records | None) -> None:
        """`unmatched_points` are those since the last one, if they need a match of their own."""
        self._candidate = None
        if unmatched_points is not None:
            self.unmatched_span_count += 1
            self._earlier_points = relocalization.thin_points(unmatched_points)

    def list_due_tiles(self, now: float, points: Records) -> list[int]:
        """Return the tiles to read for a match of `points`. With `now` -inf, only unread ones."""
        tiles, earlier_tiles = self._rank_tiles(points), self._rank_tiles(self._earlier_points)
        seen_tiles = {*tiles, *earlier_tiles}
        self._reads = {tile: read for tile, read in self._reads.items() if tile in seen_tiles}
        return [
            tile
            for tile in dict.fromkeys(tiles[:_TILE_COUNT] + earlier_tiles[:_EARLIER_TILE_COUNT])
            if tile not in self._reads or now >= self._reads[tile][0]
        ]

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        interval_s = 2 * self._reads[tile][1] if tile in self._reads else _MIN_READ_INTERVAL_S
        self._reads[tile] = now + interval_s, min(interval_s, _MAX_READ_INTERVAL_S / 2)
        views = self._views
        views.pop(tile, None)
        if view.codes.site_count:
            views[tile], self._has_new_views = view, True
        while (view_bytes := sum(view.nbytes for view in views.values())) > _MAX_VIEW_BYTES:
            del views[next(iter(views))]
        self._view_bytes = view_bytes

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
        if relocalization.is_unmoved(shift):
            return Match(shift, is_moved=False)
        # After a turn by a right angle, a translation often aligns other walls.
        is_translation = abs(shift.yaw_rad) < _MIN_TURN_RAD
        if self.is_turned and is_translation and math.hypot(*shift.translation) > MAX_GAP_M:
            return None
        if not (self._candidate and relocalization.is_same_pose(shift, self._candidate[1])):
            self._candidate = frame_s, shift
        is_far = math.hypot(*shift.translation) > _FAR_SHIFT_M
        if is_far and frame_s < self._candidate[0] + _FAR_CONFIRMATION_S:
            return None
        later_points = points[points["seen_s"] > np.float32(self._candidate[0])]
        is_confirmed = relocalization.confirm_pose(reference, later_points, shift)
        return Match(shift, is_moved=True) if is_confirmed else None

    def match_peer_points(self, points: Records, peer_points: Records) -> Match | None:
        """A shift would not say which of the two poses is wrong, so only agreement counts."""
        self._charge_operations(relocalization.SEARCH_OPERATIONS)
        shift = relocalization.search_pose(Reference(self._grid, {}, peer_points), points)
        return Match(shift, is_moved=False) if shift and relocalization.is_unmoved(shift) else None

    def _rank_tiles(self, points: Records) -> list[int]:
        tiles = locate_cells(self._grid, points["position"][points["direction"] < 4])[0]
        tiles, counts = np.unique(tiles[tiles >= 0], return_counts=True)
        return list(map(int, tiles[np.argsort(-counts, kind="stable")]))
