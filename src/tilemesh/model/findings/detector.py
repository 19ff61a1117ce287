"""Turns a drone's frames into reports of people, and into the cells that it has searched."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.cell_sets import CellSet, create_cell_set
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.findings import pixels
from tilemesh.model.findings.reports import PersonReport, measure_separation
from tilemesh.model.findings.tracks import Track
from tilemesh.model.findings.warm_regions import MAX_SEARCH_C, find_warm_regions
from tilemesh.model.kernel import ChargeOperations, ignore_operations
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid, Vector
from tilemesh.protocol.hardware import Detection, SensorFrame

MIN_CONFIDENCE: Final = 0.35

_TRACK_RADIUS_M: Final = 1.3
_HOT_TRACK_RADIUS_M: Final = 0.6
"""A hot and a warm view are of one object only if they are this near."""
_QUIET_S: Final = 1.2
_MAX_WAIT_S: Final = 4.0
"""A track is judged once it has left the view, or this long after its first unjudged frame. The
nearest view is the last, and a far one mistakes hot objects for warm ones."""
_TRACK_LIFETIME_S: Final = 45.0
"""A person who is seen again later is reported again."""
_REPORT_GROWTH: Final = 4.0
"""A track is also reported again once it has this many times the pixels."""
_MAX_TRACK_COUNT: Final = 16
_TRACK_BYTES: Final = 1300
_TRACK_OPERATIONS: Final = 20_000
_MAX_DETECTION_COUNT: Final = 8
_DETECTION_DEPTH_QUANTILE: Final = 0.3
"""A box has background too, which is farther."""
_PICTURE_RADIUS_M: Final = 1.1
_MAX_SEARCH_PIXEL_M2: Final = 0.1
"""A third of a body fills over two such pixels."""
_WARM_RADIUS_M: Final = 0.9
_BODY_RADIUS_M: Final = 1.5
"""Around a track, which may have left the view: half a body, and a cell."""
_GAP_PIXELS: Final = 3
"""A row of this many pixels without a reading may hide a body."""
_GAP_WINDOW_PIXELS: Final = 5, 7
_MAX_WARM_POINT_COUNT: Final = 32
_DISTANCE_OPERATIONS: Final = 9 * math.prod(pixels.SHAPE)
_MIN_SEARCH_UPWARD_SHARE: Final = 0.7
_SEARCH_OPERATIONS: Final = 60 * math.prod(pixels.SHAPE)

_Mask = NDArray[np.bool_]


@dataclass(slots=True)
class _Entry:
    track: Track
    unjudged_at: float = math.inf
    reported_pixel_count: float = 0.0


class PersonDetector:
    def __init__(
        self, grid: TileGrid, drone: int, charge_operations: ChargeOperations = ignore_operations
    ) -> None:
        self._grid, self._drone, self._charge_operations = grid, drone, charge_operations
        self._entries: list[_Entry] = []

    @property
    def nbytes(self) -> int:
        return _TRACK_BYTES * len(self._entries)

    @property
    def has_unjudged_tracks(self) -> bool:
        return any(entry.unjudged_at < math.inf for entry in self._entries)

    def clear_tracks(self) -> None:
        self._entries = []

    def forget_reports(self) -> None:
        """Report each person again who comes into view, as the answer to a request for a look."""
        self._entries = [entry for entry in self._entries if entry.unjudged_at < math.inf]
        for entry in self._entries:
            entry.reported_pixel_count = 0.0

    def add_frame(self, now: float, frame: SensorFrame) -> dict[int, CellSet]:
        """Return the searched cells by tile. `frame` has a thermal image, detections or both."""
        self._charge_operations(pixels.OPERATIONS)
        geometry = pixels.measure_pixels(frame)
        is_searched = geometry.normals[..., 2] >= _MIN_SEARCH_UPWARD_SHARE
        has_reading = np.isfinite(geometry.points[..., 0])
        is_suspect, repeat_count = _mark_boxes(frame.detections or ()), 1.0
        if frame.thermal is not None:
            self._charge_operations(4 * frame.thermal.size)
            image = pixels.resample_image(frame.thermal)
            regions, is_warm = find_warm_regions(frame, image, geometry, self._charge_operations)
            for region in regions:
                self._select_track(now, region.position, region.is_hot).add_region(now, region)
            is_suspect |= is_warm
            if frame.detections is None:
                has_reading &= np.isfinite(image)
                is_searched &= image < MAX_SEARCH_C
                repeat_count = np.divide(pixels.SHAPE, frame.thermal.shape).clip(min=1).prod()
        detections = sorted(frame.detections or (), key=lambda detection: -detection.confidence)
        for detection in detections[:_MAX_DETECTION_COUNT]:
            if position := _locate_detection(frame, detection):
                self._select_track(now, position).add_detection(now, position, detection.confidence)
        self._charge_operations(_SEARCH_OPERATIONS)
        is_searched &= repeat_count * geometry.areas_m2 <= _MAX_SEARCH_PIXEL_M2
        is_searched &= ~self._mark_doubtful_pixels(geometry, has_reading, is_suspect)
        return _list_cells(self._grid, geometry.points[is_searched])

    def pop_reports(self, now: float, radius_m: float) -> Iterator[PersonReport]:
        """Judge the tracks that are due. `radius_m` is the error of the drone's pose."""
        for entry in self._entries:
            track = entry.track
            is_quiet = now - track.seen_at >= _QUIET_S and entry.unjudged_at < math.inf
            if not (is_quiet or now - entry.unjudged_at >= _MAX_WAIT_S):
                continue
            self._charge_operations(_TRACK_OPERATIONS)
            entry.unjudged_at, confidence = math.inf, track.compute_confidence()
            is_new = track.pixel_count >= _REPORT_GROWTH * entry.reported_pixel_count
            if confidence >= MIN_CONFIDENCE and is_new:
                entry.reported_pixel_count = track.pixel_count
                yield self._create_report(track, confidence, radius_m)
        self._entries = [e for e in self._entries if now - e.track.seen_at < _TRACK_LIFETIME_S]

    def _mark_doubtful_pixels(
        self, geometry: pixels.PixelGeometry, has_reading: _Mask, is_suspect: _Mask
    ) -> _Mask:
        """Return the pixels near what may be a person, whom the cues reject or cannot measure."""
        has_point = np.isfinite(geometry.points[..., 0])
        is_gap = ndimage.minimum_filter1d(~has_reading, _GAP_PIXELS)
        is_doubtful = ndimage.maximum_filter(is_gap | (is_suspect & ~has_point), _GAP_WINDOW_PIXELS)
        sources = [(entry.track.position, _BODY_RADIUS_M) for entry in self._entries]
        points = geometry.points[is_suspect & has_point]
        sources += (
            (p, _WARM_RADIUS_M) for p in points[:: 1 + len(points) // _MAX_WARM_POINT_COUNT]
        )
        self._charge_operations(_DISTANCE_OPERATIONS * len(sources))
        for source, radius_m in sources:
            is_doubtful |= np.square(geometry.points - source).sum(axis=2) < radius_m**2
        return np.asarray(is_doubtful | is_suspect)

    def _select_track(self, now: float, position: Vector, is_hot: bool = False) -> Track:
        """A full table gives up the judged track that has been out of sight longest."""
        self._charge_operations(_TRACK_OPERATIONS)
        distances_m = [_measure_distance(e.track, position, is_hot) for e in self._entries]
        if min(distances_m, default=math.inf) > _TRACK_RADIUS_M:
            self._entries.sort(key=lambda e: (e.unjudged_at < math.inf, e.track.seen_at))
            entry = _Entry(Track(now, position))
            self._entries = [*self._entries[1 - _MAX_TRACK_COUNT :], entry]
        else:
            entry = self._entries[int(np.argmin(distances_m))]
        entry.unjudged_at = min(entry.unjudged_at, now)
        return entry.track

    def _create_report(self, track: Track, confidence: float, radius_m: float) -> PersonReport:
        x, y, z = (round(100 * value) for value in track.position)
        values = 100 * radius_m, 100 * confidence, track.frame_count, track.peak_c
        radius_cm, percent, frame_count, peak_c, area_dm2 = (
            round(min(value, 255)) for value in (*values, 100 * track.area_m2)
        )
        observed_s = max(int(track.seen_at), 0)
        return PersonReport(
            observed_s, self._drone, (x, y, z), radius_cm, percent, frame_count, peak_c, area_dm2
        )


def _mark_boxes(detections: Iterable[Detection]) -> _Mask:
    is_marked, (height, width) = np.zeros(pixels.SHAPE, np.bool_), pixels.SHAPE
    for detection in detections:
        is_marked[_get_box_slices(detection, height, width)] = True
    return is_marked


def _get_box_slices(detection: Detection, height: int, width: int) -> tuple[slice, slice]:
    left, top, right, bottom = detection.box
    rows = slice(int(top * height), math.ceil(bottom * height))
    return rows, slice(int(left * width), math.ceil(right * width))


def _measure_distance(track: Track, position: Vector, is_hot: bool) -> float:
    """Return infinity if one of them is hot, and the other may be a person beside it."""
    distance_m = measure_separation(track.position, position)
    is_alike = track.is_hot == is_hot
    return distance_m if is_alike or distance_m <= _HOT_TRACK_RADIUS_M else math.inf


def list_picture_cells(grid: TileGrid, position: Vector) -> dict[int, CellSet]:
    """Return by tile the cells whose colours show a person at `position`."""
    offsets = (np.argwhere(np.ones((9, 9, 9))) / 4 - 1) * _PICTURE_RADIUS_M
    return _list_cells(
        grid, position + offsets[np.linalg.norm(offsets, axis=1) <= _PICTURE_RADIUS_M]
    )


def _list_cells(grid: TileGrid, points: NDArray[np.float64]) -> dict[int, CellSet]:
    indices = ((points - grid.origin) // grid.cell_m).astype(np.int64)
    is_inside = ((indices >= 0) & (indices < np.multiply(grid.shape, TILE_CELLS))).all(axis=1)
    tile_indices, cell_indices = np.divmod(indices[is_inside], TILE_CELLS)
    tiles = np.ravel_multi_index(tuple(tile_indices.T), grid.shape, order="F")
    keys = np.unique(CELL_COUNT * tiles + np.ravel_multi_index(tuple(cell_indices.T), TILE_CELLS))
    tiles, cells = np.divmod(keys, CELL_COUNT)
    return {tile: create_cell_set(cells[tiles == tile]) for tile in set(tiles.tolist())}


def _locate_detection(frame: SensorFrame, detection: Detection) -> Vector | None:
    """Return None if the box has no depth, as for a person beyond the range."""
    (height, width), (left, top, right, bottom) = frame.depth.shape, detection.box
    depth = frame.depth[_get_box_slices(detection, height, width)]
    depth = depth[:: 1 + depth.shape[0] // 32, :: 1 + depth.shape[1] // 32]
    if not len(depths_m := depth[(depth > 0) & np.isfinite(depth)]):
        return None
    fx, fy, cx, cy = frame.intrinsics
    column, row = (left + right) / 2 * width - 0.5, (top + bottom) / 2 * height - 0.5
    ray = np.array([(column - cx) / fx, (row - cy) / fy, 1])
    offset = frame.rotation @ ray * np.quantile(depths_m, _DETECTION_DEPTH_QUANTILE)
    x, y, z = (frame.position + offset).tolist()
    return x, y, z
