"""One node's copy of the swarm's cells and claims, and the anti-entropy exchange of them.

Flags travel in pages of 8 x 8 x 4 cells, whose version is their count of set flags. A request holds
the pages that its sender has changed, and a `CellDigest`. The answer holds the pages that are newer
than the digest, and names those that are older. So nobody keeps state per peer, and a lost message
or a restarted node costs only time.
"""

import math
import zlib
from contextlib import suppress
from typing import Annotated, Final

import msgspec
import numpy as np

from tilemesh.exploration.arrays import Doubles, Index, Words
from tilemesh.exploration.compression import deflate, inflate
from tilemesh.exploration.frontiers.cells import CELL_VOXELS, EDGE, SEEN, get_cell
from tilemesh.exploration.frontiers.page_codec import (
    PAGE_OPERATIONS,
    PAGE_SHAPE,
    decode_pages,
    encode_pages,
)
from tilemesh.exploration.sectors import create_sector_grid
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.messages import Payload, Unsigned
from tilemesh.protocol.mission import MissionPlan

CLAIM_LIFETIME_S: Final = 12.0
COST_BYTES: Final = 2
"""Per cell, for a scout's search."""
_MAX_CELL_COUNT: Final = 110_000
"""Bounds the time of a search."""
_MAX_MEMORY_SHARE: Final = 0.16
_MAX_PAGE_COUNT: Final = 8
_REQUEST_PAGE_COUNT: Final = 5
_MAX_CLAIM_COUNT: Final = 14
_NEAR_PAGE_COUNT: Final = 32
_FAR_PAGE_COUNT: Final = 64
"""Of a digest. Successive digests hold other far pages."""
_HEIGHT_FACTOR: Final = 2.0
_RELEVANCE_DISTANCE: Final = 3.0
"""In page widths: a change at this distance from a node counts half."""
_TICKS_PER_S: Final = 4
_TICK_RANGE: Final = 1 << 16
_CLAIM: Final = np.dtype([("scout", "<u2"), ("cell", "<u4"), ("tick", "<u2"), ("flight_s", "u1")])

PageIds = Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=_MAX_PAGE_COUNT)]


class CellDigest(msgspec.Struct, frozen=True, array_like=True):
    focus: Unsigned
    """A cell."""
    sequence: Unsigned
    """Selects the far pages."""
    versions: Payload
    """Deflated: the low bytes, then the high bytes."""


class CellUpdate(msgspec.Struct, frozen=True, array_like=True):
    page_ids: PageIds = ()
    pages: Payload = b""
    claims: Payload = b""
    requested_ids: PageIds = ()


def get_cell_shape(plan: MissionPlan) -> Index:
    extent = create_sector_grid(plan).extent
    width, depth, height = (math.ceil(length / CELL_VOXELS) + 2 for length in extent)
    return width, depth, height


def estimate_cell_bytes(plan: MissionPlan) -> int:
    """Return the size of the flags and of a search's costs."""
    return (1 + COST_BYTES) * math.prod(get_cell_shape(plan))


def has_memory_for_cells(plan: MissionPlan) -> bool:
    cell_count = math.prod(get_cell_shape(plan))
    max_bytes = _MAX_MEMORY_SHARE * plan.memory_bytes
    return cell_count <= _MAX_CELL_COUNT and estimate_cell_bytes(plan) <= max_bytes


class CellMap:
    def __init__(self, plan: MissionPlan, charge: ChargeOperations) -> None:
        self._grid, self._charge = create_sector_grid(plan), charge
        self.shape = get_cell_shape(plan)
        self.flags = np.full(math.prod(self.shape), SEEN, np.uint8)
        self._cells = self.flags.reshape(self.shape[::-1])[1:-1, 1:-1, 1:-1]
        """Without the padding."""
        last_cell = self.find_cell(plan.search_maximum or (1e6, 1e6, 1e6))
        z, y, x = np.unravel_index(last_cell, self.shape[::-1])
        self._cells[:z, :y, :x] = 0
        self._page_shape = tuple(-(-np.array(self._cells.shape) // PAGE_SHAPE))
        self._shared_versions = self._compute_versions()
        """Per page, the version that the peers are believed to have."""
        self.claimed_cells = np.zeros(max(plan.scout_ids, default=0) + 1, np.int32)
        self.claimed_at = np.full(len(self.claimed_cells), -np.inf)
        self.claim_flights_s = np.zeros(len(self.claimed_cells), np.float32)
        """By scout: its goal, when it was last on the way there, and the flight from then on."""
        self.blocked_cells = np.empty(0, np.int64)
        """Not shared: their edges have led this drone nowhere, as after a collapse."""
        self.has_own_records = False
        self.entrance, self._request_count = self.find_cell(plan.entrance), 0

    @property
    def nbytes(self) -> int:
        return 2000 + len(self.flags) + 2 * len(self._shared_versions) + 16 * len(self.claimed_at)

    def find_cell(self, position_m: Vector) -> int:
        x, y, z = (np.subtract(position_m, self._grid.origin_m) // self._grid.voxel_m).tolist()
        return get_cell(self.shape, int(x), int(y), int(z))

    def claim_cell(self, now: float, scout: int, cell: int, flight_s: float) -> None:
        self.claimed_cells[scout], self.claimed_at[scout] = cell, now
        self.claim_flights_s[scout] = flight_s

    def list_claimants(self, now: float) -> Integers:
        return np.flatnonzero(self.claimed_at > now - CLAIM_LIFETIME_S)

    def create_request(
        self, now: float, focus: int, claimants: Integers
    ) -> tuple[CellUpdate, CellDigest]:
        """Return what this node has not shared, and the digest around the cell `focus`."""
        versions, self._request_count = self._compute_versions(), self._request_count + 1
        pages = _select_largest(versions - self._shared_versions.astype(int), _REQUEST_PAGE_COUNT)
        self._shared_versions[pages] = versions[pages]
        newest = claimants[np.argsort(-self.claimed_at[claimants], kind="stable")]
        digest_versions = versions[self._list_digest_pages(focus, self._request_count)[0]]
        data = digest_versions.astype("<u2").view(np.uint8).reshape(-1, 2).T.tobytes()
        digest = CellDigest(focus, self._request_count, deflate(data))
        return self._encode_update(pages, newest, pages[:0]), digest

    def answer_digest(self, now: float, source: int, digest: CellDigest) -> CellUpdate:
        """Return what node `source` lacks most, or nothing for a malformed `digest`."""
        focus, data = min(digest.focus, len(self.flags) - 1), b""
        pages, distances = self._list_digest_pages(focus, digest.sequence)
        with suppress(zlib.error):
            data = inflate(digest.versions)
        if len(data) != 2 * len(pages):
            return CellUpdate()
        gains = self._compute_versions()[pages].astype(int)
        gains -= (1, 256) @ np.frombuffer(data, np.uint8).reshape(2, -1).astype(int)
        relevance = gains / (_RELEVANCE_DISTANCE + distances)
        claimants = self.list_claimants(now)
        claimants = claimants[claimants != source]
        claim_distances = self._measure_distances(
            focus, self._locate(self.claimed_cells[claimants])
        )
        return self._encode_update(
            pages[_select_largest(relevance, _MAX_PAGE_COUNT)],
            claimants[np.argsort(claim_distances, kind="stable")],
            pages[_select_largest(-gains, _REQUEST_PAGE_COUNT)],
        )

    def merge_update(self, now: float, update: CellUpdate) -> bool:
        """Return whether a flag was new. Ids that name no page, scout or cell are ignored."""
        self._charge(PAGE_OPERATIONS * len(update.page_ids))
        page_count, has_changed = len(self._shared_versions), False
        pages = decode_pages(update.pages, len(update.page_ids))
        for page_id, page in zip(update.page_ids, pages, strict=True):
            if page_id < page_count:
                cells = self._get_page(page_id)
                page = page[: cells.shape[0], : cells.shape[1], : cells.shape[2]]
                has_changed |= bool((page & ~cells).any())
                cells |= page
                self._shared_versions[page_id] = np.bitwise_count(page).sum()
        for axis in range(3):  # No edge may lead into the padding.
            self._cells.swapaxes(0, 2 - axis)[-1] &= ~np.uint8(EDGE << axis)
        self._shared_versions[[page for page in update.requested_ids if page < page_count]] = 0
        claims = np.frombuffer(update.claims, _CLAIM, len(update.claims) // _CLAIM.itemsize)
        for scout, cell, tick, flight_s in claims[:_MAX_CLAIM_COUNT].tolist():
            tick += _TICK_RANGE * round((now * _TICKS_PER_S - tick) / _TICK_RANGE)
            claimed_at = min(tick / _TICKS_PER_S, now)
            is_valid = scout < len(self.claimed_at) and cell < len(self.flags)
            if is_valid and claimed_at > self.claimed_at[scout]:
                self.claim_cell(claimed_at, scout, cell, flight_s)
        return has_changed

    def _get_page(self, page_id: int) -> Bytes:
        """Return a view, which is smaller at the far sides of the box."""
        z, y, x = np.multiply(np.unravel_index(page_id, self._page_shape), PAGE_SHAPE)
        return self._cells[z : z + PAGE_SHAPE[0], y : y + PAGE_SHAPE[1], x : x + PAGE_SHAPE[2]]

    def _compute_versions(self) -> Words:
        self._charge(2 * len(self.flags))
        versions = np.zeros(self._page_shape, np.uint16)
        for z, layer in enumerate(self._cells):
            counts = np.bitwise_count(layer)
            for axis, side in enumerate(PAGE_SHAPE[1:]):
                starts = np.arange(0, counts.shape[axis], side)
                counts = np.add.reduceat(counts, starts, axis, np.uint16)
            versions[z // PAGE_SHAPE[0]] += counts
        return versions.ravel()

    def _locate(self, cells: Integers) -> Integers:
        """Return the z, y and x of `cells`, without the padding."""
        return np.column_stack(np.unravel_index(cells, self.shape[::-1])) - 1

    def _measure_distances(self, focus: int, positions: Doubles | Integers) -> Doubles:
        """Return the distances in page widths from the cell `focus`."""
        offsets = (positions - self._locate(np.array([focus]))) * (_HEIGHT_FACTOR, 1, 1)
        return np.asarray(np.sqrt(np.square(offsets).sum(axis=1)) / PAGE_SHAPE[2])

    def _list_digest_pages(self, focus: int, sequence: int) -> tuple[Integers, Doubles]:
        """Return the pages of a digest, and their distances from `focus`."""
        centers = (np.indices(self._page_shape).reshape(3, -1).T + 0.5) * PAGE_SHAPE
        distances = self._measure_distances(focus, centers)
        near, far = np.split(np.argsort(distances, kind="stable"), [_NEAR_PAGE_COUNT])
        period = math.ceil(len(distances) / _FAR_PAGE_COUNT - _NEAR_PAGE_COUNT / _FAR_PAGE_COUNT)
        pages = np.sort(np.concatenate([near, far[(far + sequence) % max(period, 1) == 0]]))
        return pages, distances[pages]

    def _encode_update(
        self, page_ids: Integers, claimants: Integers, requested_ids: Integers
    ) -> CellUpdate:
        self._charge(PAGE_OPERATIONS * len(page_ids))
        pages = np.zeros((len(page_ids), *PAGE_SHAPE), np.uint8)
        for page, cells in zip(pages, map(self._get_page, page_ids.tolist()), strict=True):
            page[: cells.shape[0], : cells.shape[1], : cells.shape[2]] = cells
        scouts = claimants[:_MAX_CLAIM_COUNT]
        claims = np.empty(len(scouts), _CLAIM)
        claims["scout"], claims["cell"] = scouts, self.claimed_cells[scouts]
        claims["tick"] = self.claimed_at[scouts] * _TICKS_PER_S % _TICK_RANGE
        claims["flight_s"] = self.claim_flights_s[scouts].round().clip(0, 255)
        return CellUpdate(
            tuple(page_ids.tolist()),
            encode_pages(pages),
            claims.tobytes(),
            tuple(requested_ids.tolist()),
        )


def _select_largest(scores: Doubles | Integers, count: int) -> Integers:
    """Return the indices of at most `count` positive `scores`."""
    indices = np.argsort(-scores, kind="stable")[:count]
    return np.asarray(indices[scores[indices] > 0])
