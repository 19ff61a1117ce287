"""What a node believes about the swarm's exploration, and the anti-entropy exchange of it.

All of it is advisory and merges in any order: sector flags by a bitwise or, and each scout's claim
by its expiry. Flags travel in pages of 4 x 4 sectors. A node sends a `Digest` of the pages around
its focus, and gets the few that it lacks most, so no message grows with the swarm and nobody keeps
state per peer. Except among rooms, one bit also tells of each sector around the focus, and of each
page, whether it is finished.
"""

import math
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Annotated, Final

import msgspec
import numpy as np

from tilemesh.exploration.arrays import Doubles, Flags, Mask, Words
from tilemesh.exploration.blocks import count_bits
from tilemesh.exploration.compression import deflate, inflate
from tilemesh.exploration.cost_field import has_rare_openings
from tilemesh.exploration.deployment import plan_first_claims, plan_first_goals
from tilemesh.exploration.frontiers.cell_map import (
    CellMap,
    estimate_cell_bytes,
    has_memory_for_cells,
)
from tilemesh.exploration.passages.table import PassageTable
from tilemesh.exploration.sectors import (
    COMPLETE,
    DOOR,
    FLAG_COUNT,
    HEARSAY,
    OPEN,
    OUTDOOR,
    OWN_FRONTIER,
    QUADRANTS,
    RESOLVED,
    SectorGrid,
    create_sector_grid,
    has_rooms,
    is_finished,
    split_sector,
)
from tilemesh.exploration.sweep.swaths import Swaths
from tilemesh.kernels import compile_kernel
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers
from tilemesh.protocol.messages import Payload
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

CLAIM_LIFETIME_S: Final = 35
_WORD: Final = np.dtype("<u2")
_WORD_RANGE: Final = 1 << 16
_PAGE_SIDE: Final = 4
_LAYER_DISTANCE: Final = 5.0
"""In sector widths, for the relevance of another layer."""
_MAX_PAGE_COUNT: Final = 4
_NEAR_PAGE_COUNT: Final = 32
_OPEN_PAGE_COUNT: Final = 1
_OPEN_DIGEST_PAGE_COUNT: Final = 4
"""These two replace the two before where there are no bottlenecks."""
_MAX_CLAIM_COUNT: Final = 5
_MAX_OPENING_COUNT: Final = 32
_MAX_OPENING_SHARE: Final = 0.12
_MIN_VERSION_GAIN: Final = 2
_PAGE_OPERATIONS: Final = 100

Word = Annotated[int, msgspec.Meta(ge=0, lt=_WORD_RANGE)]


class Digest(msgspec.Struct, frozen=True, array_like=True):
    focus: Word
    """A sector."""
    versions: Payload
    """One byte for each of the pages nearest to `focus`, which grows with the page's flags."""
    finished_sector_count: Word
    finished_page_count: Word


class Update(msgspec.Struct, frozen=True, array_like=True):
    """Numbers are little-endian 16-bit words."""

    pages: Payload = b""
    """Deflated: the page, and for each flag a bit set of the page's sectors."""
    claims: Payload = b""
    """The scout, its sector, and the mission time at which the claim expires."""
    finished_sectors: Payload = b""
    """Deflated: a sector, and a bit set of the sectors in the pages nearest to it."""
    finished_pages: Payload = b""
    """A deflated bit set."""
    openings: Payload = b""
    """A sector with a way to the layer above, where such ways are rare."""


class SectorTable:
    def __init__(
        self,
        plan: MissionPlan,
        charge: ChargeOperations,
        reserve_memory: Callable[[int], None] = lambda byte_count: None,
    ) -> None:
        """`reserve_memory` is called before the cell map is allocated."""
        self.grid = grid = create_sector_grid(plan)
        self.flags = np.zeros(grid.sector_count + 1, np.uint32)
        """The last element stands for the sectors of a page that lie outside the grid."""
        self.flags[-1] = COMPLETE
        self.reopened_sectors = np.empty(0, np.uint16)
        """Those that this node has to see itself, whatever others report."""
        self.passages = PassageTable(grid, charge)
        self.swaths = Swaths(grid)
        self.is_open_sided = False
        """Whether a drone has found the building so open that the outdoor zones are ignored."""
        self.cells: CellMap | None = None
        """Exists from `start_cells` on, so that it costs no memory and no gossip in a garage."""
        self.may_have_cells, self._plan = has_memory_for_cells(plan), plan
        goals = plan_first_goals(plan)
        self.claimed_sectors = plan_first_claims(plan).copy()
        launch_s = np.arange(len(goals)) * plan.navigation.launch_interval_s
        expiry_s = launch_s + estimate_flight_s(plan, plan.entrance, goals) + CLAIM_LIFETIME_S
        expiry_s[: plan.replica_count + 1] = 0
        self._expiry_offsets_s = expiry_s.clip(0, _WORD_RANGE - 1).astype(np.uint16)
        """From `_expiry_origin_s`, which advances so that 16 bits suffice; 0 means no claim."""
        self._expiry_origin_s = int(plan.sortie.start_s)
        width, depth, layer_count = grid.shape
        sectors = np.pad(
            np.arange(grid.sector_count, dtype=np.uint16).reshape(layer_count, depth, width),
            ((0, 0), (0, -depth % _PAGE_SIDE), (0, -width % _PAGE_SIDE)),
            constant_values=grid.sector_count,
        ).reshape(-1, _PAGE_SIDE, math.ceil(width / _PAGE_SIDE), _PAGE_SIDE)
        self._page_sectors = sectors.swapaxes(1, 2).reshape(-1, _PAGE_SIDE**2)
        self._shared_versions = _compute_versions(self.flags[self._page_sectors])
        """Per page, the version that the peers are believed to have."""
        self._charge, self._reserve_memory = charge, reserve_memory

    @property
    def nbytes(self) -> int:
        array_bytes = 4 * len(self.flags) + 4 * len(self.claimed_sectors) + 33 * self._page_count
        return 4000 + array_bytes + self.passages.nbytes + self.swaths.nbytes

    @property
    def claim_expiry_s(self) -> Integers:
        """By node, when its claim expires; 0 if it has had none."""
        return self._expiry_offsets_s + self._expiry_origin_s * (self._expiry_offsets_s > 0)

    @property
    def _page_count(self) -> int:
        return len(self._page_sectors)

    @property
    def has_bottlenecks(self) -> bool:
        """Whether doors or stairs that one drone finds matter to the others in transit."""
        self._charge(4 * len(self.flags))
        return has_rooms(self.flags) or has_rare_openings(self.grid, self.flags)

    @property
    def needs_cells(self) -> bool:
        """Whether walls make sectors too coarse: those of rooms, or those around an interior."""
        self._charge(5 * len(self.flags))
        return self.is_open_sided or has_rooms(self.flags) or bool((self.flags & OUTDOOR).any())

    @property
    def has_open_floors(self) -> bool:
        """Whether nothing is known that keeps scouts from sweeping in straight lines."""
        self._charge(5 * len(self.flags))
        has_outdoors = not self.is_open_sided and (self.flags & OUTDOOR).any()
        return not (self.cells or has_outdoors or has_rooms(self.flags))

    def start_cells(self) -> CellMap | None:
        """Return `cells`, which is created now unless the box is too large."""
        if self.cells is None and self.may_have_cells:
            self._reserve_memory(estimate_cell_bytes(self._plan))
            self.cells = CellMap(self._plan, self._charge)
        return self.cells

    def claim_sector(self, now: float, node_id: int, sector: int) -> None:
        self._store_claim(node_id, sector, int(max(now, 0)) + CLAIM_LIFETIME_S)

    def reopen_sectors(self, sectors: Iterable[int]) -> None:
        """Replace `reopened_sectors`, which become unexplored. Their known ways stay."""
        self.reopened_sectors = np.fromiter(sectors, np.uint16)
        self.flags[self.reopened_sectors] &= 7 * OPEN | OUTDOOR | DOOR

    def create_request(self, now: float, node_id: int, focus: int) -> tuple[Update, Digest]:
        """Return the node's claim and what it has not shared, and the digest around `focus`."""
        self._charge(_PAGE_OPERATIONS * self._page_count)
        versions = _compute_versions(self.flags[self._page_sectors])
        gains = versions.astype(np.int64) - self._shared_versions
        has_bottlenecks = self.has_bottlenecks
        page_limit = _MAX_PAGE_COUNT if has_bottlenecks else _OPEN_PAGE_COUNT
        pages = _select_largest(gains, gains >= _MIN_VERSION_GAIN, page_limit)
        self._shared_versions[pages] = versions[pages]
        is_claiming = node_id < len(self.claimed_sectors) and self.claim_expiry_s[node_id] > now
        nearest_pages, is_finished = self._list_nearest_pages(focus), self._find_finished_sectors()
        update = Update(
            self._encode_pages(pages),
            self._encode_claims(np.array([node_id])) if is_claiming else b"",
            _encode_finished_sectors(focus, is_finished[nearest_pages]),
        )
        return update, Digest(
            focus,
            versions[
                nearest_pages if has_bottlenecks else nearest_pages[:_OPEN_DIGEST_PAGE_COUNT]
            ].tobytes(),
            int(is_finished[nearest_pages].sum()),
            int(is_finished.all(axis=1).sum()),
        )

    def answer_digest(self, now: float, digest: Digest) -> Update:
        """Return what the sender of `digest` lacks most."""
        nearest_pages = self._list_nearest_pages(digest.focus)
        pages = nearest_pages[: len(digest.versions)]
        gains = _compute_versions(self.flags[self._page_sectors[pages]]).astype(np.int64)
        gains -= np.frombuffer(digest.versions, np.uint8)[: len(pages)]
        relevance = gains / (3 + np.arange(len(pages)))
        page_limit = _MAX_PAGE_COUNT if len(pages) > _OPEN_DIGEST_PAGE_COUNT else _OPEN_PAGE_COUNT
        pages = pages[_select_largest(relevance, gains >= _MIN_VERSION_GAIN, page_limit)]
        distances = self.measure_distances(digest.focus, self.claimed_sectors)
        expiry_s = self.claim_expiry_s
        is_announced = (now < expiry_s) & (expiry_s <= now + CLAIM_LIFETIME_S)
        is_finished = self._find_finished_sectors()
        is_page_finished, is_finished = is_finished.all(axis=1), is_finished[nearest_pages]
        has_more_sectors = is_finished.sum() > digest.finished_sector_count
        has_more_pages = is_page_finished.sum() > digest.finished_page_count
        return Update(
            self._encode_pages(pages),
            self._encode_claims(_select_largest(-distances, is_announced, _MAX_CLAIM_COUNT)),
            _encode_finished_sectors(digest.focus, is_finished) if has_more_sectors else b"",
            deflate(np.packbits(is_page_finished).tobytes()) if has_more_pages else b"",
            self._encode_openings(digest.focus) if page_limit == _MAX_PAGE_COUNT else b"",
        )

    def merge_update(self, now: float, update: Update) -> None:
        """Merge `update`, ignoring rows that name no page, scout or sector."""
        self._charge(_PAGE_OPERATIONS * self._page_count)
        reopened_flags = self.flags[self.reopened_sectors]
        with suppress(zlib.error):
            self._merge_pages(inflate(update.pages))
            self._merge_finished_sectors(inflate(update.finished_sectors))
            if data := inflate(update.finished_pages):
                bits = np.unpackbits(np.frombuffer(data, np.uint8), count=self._page_count)
                self.flags[self._page_sectors[bits > 0]] |= HEARSAY
        self.flags[_decode_rows(update.openings, 1, self.grid.sector_count)] |= OPEN << 2
        self.flags[self.reopened_sectors] = reopened_flags
        claims = _decode_rows(update.claims, 3, len(self.claimed_sectors))
        for scout, sector, low_bits in claims.tolist():
            # A claim carries 16 bits of its expiry, which is the nearest such time to `now`.
            expiry_s = low_bits + _WORD_RANGE * max(0, round((now - low_bits) / _WORD_RANGE))
            held_expiry_s = self._expiry_origin_s + int(self._expiry_offsets_s[scout])
            is_assumed = held_expiry_s > now + CLAIM_LIFETIME_S
            is_newer = is_assumed or expiry_s > held_expiry_s
            if is_newer and sector < self.grid.sector_count:
                self._store_claim(scout, sector, expiry_s)

    def measure_distances(self, focus: int, sectors: Words, offset: float = 0) -> Doubles:
        """Return the distances in sector widths from `focus` to `sectors`, moved by `offset`."""
        width, depth, _ = self.grid.shape
        rows, columns = np.divmod(sectors.astype(np.int64), width)
        dx, dy = columns + offset - focus % width, rows % depth + offset - focus // width % depth
        dz = _LAYER_DISTANCE * (rows // depth - self.grid.get_layer(focus))
        return np.asarray(np.sqrt(dx * dx + dy * dy + dz * dz))

    def _store_claim(self, node_id: int, sector: int, expiry_s: int) -> None:
        offsets_s = self._expiry_offsets_s
        if (shift_s := expiry_s - self._expiry_origin_s - _WORD_RANGE + 1) > 0:
            offsets_s[:] = np.maximum(offsets_s.astype(np.int64) - shift_s, offsets_s > 0)
            self._expiry_origin_s += shift_s
        self.claimed_sectors[node_id] = sector
        offsets_s[node_id] = max(expiry_s - self._expiry_origin_s, 1)

    def _list_nearest_pages(self, focus: int) -> Integers:
        self._charge(_PAGE_OPERATIONS * self._page_count)
        distances = self.measure_distances(focus, self._page_sectors[:, 0], (_PAGE_SIDE - 1) / 2)
        return np.argsort(distances, kind="stable")[:_NEAR_PAGE_COUNT]

    def _find_finished_sectors(self) -> Mask:
        """Return one row per page."""
        self._charge(_PAGE_OPERATIONS * self._page_count)
        return _find_finished_sectors(self.grid, self.flags)[self._page_sectors]

    def _merge_finished_sectors(self, data: bytes) -> None:
        if len(data) > _WORD.itemsize:
            pages = self._list_nearest_pages(int.from_bytes(data[: _WORD.itemsize], "little"))
            bits = np.unpackbits(
                np.frombuffer(data[_WORD.itemsize :], np.uint8), count=len(pages) * _PAGE_SIDE**2
            )
            self.flags[self._page_sectors[pages].ravel()[bits > 0]] |= HEARSAY

    def _encode_pages(self, pages: Integers) -> bytes:
        bits = self.flags[self._page_sectors[pages]][:, None] >> np.arange(FLAG_COUNT)[:, None] & 1
        return deflate(_encode_rows(pages, np.packbits(bits, axis=2).view(_WORD)[..., 0]))

    def _merge_pages(self, data: bytes) -> None:
        rows = _decode_rows(data, 1 + FLAG_COUNT, self._page_count)
        bits = np.unpackbits(rows[:, 1:, None].copy().view(np.uint8), axis=2).astype(np.uint32)
        flags = (bits << np.arange(FLAG_COUNT, dtype=np.uint32)[:, None]).sum(1, np.uint32)
        self.flags[self._page_sectors[rows[:, 0]]] |= flags
        self._shared_versions[rows[:, 0]] = _compute_versions(flags)

    def _encode_openings(self, focus: int) -> bytes:
        """Encode the ways out of the layer of `focus`, however far they are from it."""
        area, layer = self.grid.shape[0] * self.grid.shape[1], self.grid.get_layer(focus)
        start = max(layer - 1, 0) * area
        sectors = start + np.flatnonzero(self.flags[start : (layer + 1) * area] & OPEN << 2)
        is_rare = len(sectors) <= min(_MAX_OPENING_COUNT, _MAX_OPENING_SHARE * area)
        return _encode_rows(sectors) if is_rare else b""

    def _encode_claims(self, scouts: Integers) -> bytes:
        low_bits = self.claim_expiry_s[scouts].astype(np.uint16)
        return _encode_rows(scouts, self.claimed_sectors[scouts], low_bits)


@compile_kernel
def _find_finished_sectors(grid: SectorGrid, flags: Flags) -> Mask:
    """Return those that no view can reopen. Among rooms, only `COMPLETE` rules that out."""
    is_walled, is_final = has_rooms(flags), np.zeros(len(flags), np.bool_)
    for sector, value in enumerate(flags):
        if value & (COMPLETE | HEARSAY):
            is_final[sector] = not value & OUTDOOR
        elif not (is_walled or value & OUTDOOR) and is_finished(value + 0):
            column, row, _ = split_sector(grid.shape, sector)
            is_at_rim = column + 1 == grid.shape[0] or row + 1 == grid.shape[1]
            is_final[sector] = is_at_rim or count_bits(value // RESOLVED & QUADRANTS) > 2
    return is_final


def _encode_finished_sectors(focus: int, is_finished: Mask) -> bytes:
    data = focus.to_bytes(_WORD.itemsize, "little") + np.packbits(is_finished).tobytes()
    return deflate(data) if is_finished.any() else b""


def _compute_versions(page_flags: Flags) -> Bytes:
    """Count each page's flags. A way between layers counts more, so that it spreads first."""
    counts = np.bitwise_count(page_flags % OWN_FRONTIER) + 2 * (page_flags & OPEN << 2 != 0)
    return np.asarray(np.minimum(counts.sum(axis=1) * 2 // 3, 255), np.uint8)


def _select_largest(scores: Doubles | Integers, is_eligible: Mask, count: int) -> Integers:
    indices = np.flatnonzero(is_eligible)
    return indices[np.argsort(-scores[indices], kind="stable")[:count]]


def _encode_rows(*columns: Integers | Words) -> bytes:
    return np.column_stack(columns).astype(_WORD).tobytes()


def _decode_rows(data: bytes, width: int, key_limit: int) -> Words:
    """Return the whole rows of `width` words whose first word is below `key_limit`."""
    rows = np.frombuffer(data, _WORD, len(data) // (2 * width) * width).reshape(-1, width)
    return np.asarray(rows[rows[:, 0] < key_limit])
