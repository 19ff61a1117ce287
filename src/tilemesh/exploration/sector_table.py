"""What a node believes about the swarm's exploration, and the anti-entropy exchange of it.

All of it is advisory and merges in any order: sector flags by a bitwise or, and each scout's claim
by its expiry. Flags travel in pages of 4 x 4 sectors. A node sends a `Digest` of the pages around
its focus, and gets the few that it lacks most, so no message grows with the swarm and nobody keeps
state per peer.
"""

import math
import zlib
from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated, Final

import msgspec
import numpy as np

from tilemesh.exploration.arrays import Doubles, Flags, Mask, Words
from tilemesh.exploration.deployment import plan_first_claims, plan_first_goals
from tilemesh.exploration.sectors import (
    COMPLETE,
    DOOR,
    FLAG_COUNT,
    OPEN,
    OUTDOOR,
    OWN_FRONTIER,
    create_sector_grid,
)
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers
from tilemesh.protocol.messages import Payload
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

CLAIM_LIFETIME_S: Final = 25
_WORD: Final = np.dtype("<u2")
_MAX_WORD: Final = 0xFFFF
_PAGE_SIDE: Final = 4
_LAYER_DISTANCE: Final = 3.0
"""In sector widths, for the relevance of another layer."""
_MAX_PAGE_COUNT: Final = 4
_MAX_CLAIM_COUNT: Final = 6
_MAX_OPENING_COUNT: Final = 32
_MAX_OPENING_SHARE: Final = 0.12
_MIN_VERSION_GAIN: Final = 2
_PAGE_OPERATIONS: Final = 100
_DEFLATE_WINDOW_BITS: Final = -9
"""The smallest window, and no header."""

Word = Annotated[int, msgspec.Meta(ge=0, le=_MAX_WORD)]


class Digest(msgspec.Struct, frozen=True, array_like=True):
    focus: Word
    """A sector."""
    versions: Payload
    """One byte for each of the pages nearest to `focus`, which grows with the page's flags."""
    complete_page_count: Word


class Update(msgspec.Struct, frozen=True, array_like=True):
    """Byte fields are rows of little-endian 16-bit words, except `complete_pages`."""

    pages: Payload = b""
    """Deflated: the page, and for each flag a bit set of the page's sectors."""
    claims: Payload = b""
    """The scout, its sector, and the mission time at which the claim expires."""
    complete_pages: Payload = b""
    """A bit set."""
    openings: Payload = b""
    """A sector with a way to the layer above, where such ways are rare."""


class SectorTable:
    def __init__(self, plan: MissionPlan, charge: ChargeOperations) -> None:
        self.grid = grid = create_sector_grid(plan)
        self.flags = np.zeros(grid.sector_count + 1, np.uint32)
        """The last element stands for the sectors of a page that lie outside the grid."""
        self.flags[-1] = COMPLETE
        self.reopened_sectors = np.empty(0, np.uint16)
        """Those that this node has to see itself, whatever others report."""
        self.is_open_sided = False
        """Whether this node has found the building so open that it ignores the outdoor zones."""
        goals = plan_first_goals(plan)
        self.claimed_sectors = plan_first_claims(plan).copy()
        launch_s = np.arange(len(goals)) * plan.navigation.launch_interval_s
        expiry_s = launch_s + estimate_flight_s(plan, plan.entrance, goals) + CLAIM_LIFETIME_S
        expiry_s[: plan.replica_count + 1] = 0
        self.claim_expiry_s = expiry_s.clip(0, _MAX_WORD).astype(np.uint16)
        width, depth, layer_count = grid.shape
        sectors = np.pad(
            np.arange(grid.sector_count, dtype=np.uint16).reshape(layer_count, depth, width),
            ((0, 0), (0, -depth % _PAGE_SIDE), (0, -width % _PAGE_SIDE)),
            constant_values=grid.sector_count,
        ).reshape(-1, _PAGE_SIDE, math.ceil(width / _PAGE_SIDE), _PAGE_SIDE)
        self._page_sectors = sectors.swapaxes(1, 2).reshape(-1, _PAGE_SIDE**2)
        self._shared_versions = _compute_versions(self.flags[self._page_sectors])
        """Per page, the version that the peers are believed to have."""
        self._charge = charge

    @property
    def nbytes(self) -> int:
        return 4000 + 4 * len(self.flags) + 4 * len(self.claimed_sectors) + 33 * self._page_count

    @property
    def _page_count(self) -> int:
        return len(self._page_sectors)

    def claim_sector(self, now: float, node_id: int, sector: int) -> None:
        self.claimed_sectors[node_id] = sector
        self.claim_expiry_s[node_id] = min(max(now, 0) + CLAIM_LIFETIME_S, _MAX_WORD)

    def reopen_sectors(self, sectors: Iterable[int]) -> None:
        """Replace `reopened_sectors`, which become unexplored. Their known ways stay."""
        self.reopened_sectors = np.fromiter(sectors, np.uint16)
        self.flags[self.reopened_sectors] &= 7 * OPEN | OUTDOOR | DOOR

    def create_digest(self, focus: int, page_count: int) -> Digest:
        pages = self._list_nearest_pages(focus)[:page_count]
        versions = _compute_versions(self.flags[self._page_sectors[pages]])
        return Digest(focus, versions.tobytes(), int(self._find_complete_pages().sum()))

    def create_report(self, now: float, node_id: int) -> Update:
        """Return the node's own claim, and the pages with the most flags that it has not shared."""
        self._charge(_PAGE_OPERATIONS * self._page_count)
        versions = _compute_versions(self.flags[self._page_sectors])
        gains = versions.astype(np.int64) - self._shared_versions
        pages = _select_largest(gains, gains > 0, _MAX_PAGE_COUNT)
        self._shared_versions[pages] = versions[pages]
        claims = (
            self._encode_claims(np.array([node_id])) if self.claim_expiry_s[node_id] > now else b""
        )
        return Update(self._encode_pages(pages), claims)

    def answer_digest(self, now: float, digest: Digest) -> Update:
        """Return what the sender of `digest` lacks most."""
        pages = self._list_nearest_pages(digest.focus)[: len(digest.versions)]
        gains = _compute_versions(self.flags[self._page_sectors[pages]]).astype(np.int64)
        gains -= np.frombuffer(digest.versions, np.uint8)[: len(pages)]
        relevance = gains / (3 + np.arange(len(pages)))
        pages = pages[_select_largest(relevance, gains >= _MIN_VERSION_GAIN, _MAX_PAGE_COUNT)]
        distances = self.measure_distances(digest.focus, self.claimed_sectors)
        is_announced = (now < self.claim_expiry_s) & (self.claim_expiry_s <= now + CLAIM_LIFETIME_S)
        is_complete = self._find_complete_pages()
        has_more = is_complete.sum() > digest.complete_page_count
        return Update(
            self._encode_pages(pages),
            self._encode_claims(_select_largest(-distances, is_announced, _MAX_CLAIM_COUNT)),
            np.packbits(is_complete).tobytes() if has_more else b"",
            self._encode_openings(digest.focus) if digest.versions else b"",
        )

    def merge_update(self, now: float, update: Update) -> None:
        """Merge `update`, ignoring rows that name no page, scout or sector."""
        self._charge(_PAGE_OPERATIONS * self._page_count)
        reopened_flags = self.flags[self.reopened_sectors]
        with suppress(zlib.error):
            self._merge_pages(update.pages)
        if update.complete_pages:
            bits = np.frombuffer(update.complete_pages, np.uint8)
            pages = np.flatnonzero(np.unpackbits(bits, count=self._page_count))
            self.flags[self._page_sectors[pages]] |= COMPLETE
            self._shared_versions[pages] = _compute_versions(self.flags[self._page_sectors[pages]])
        self.flags[_decode_rows(update.openings, 1, self.grid.sector_count)] |= OPEN << 2
        self.flags[self.reopened_sectors] = reopened_flags
        for scout, sector, expiry_s in _decode_rows(update.claims, 3, len(self.claimed_sectors)):
            is_assumed = self.claim_expiry_s[scout] > now + CLAIM_LIFETIME_S
            is_newer = is_assumed or expiry_s > self.claim_expiry_s[scout]
            if is_newer and sector < self.grid.sector_count:
                self.claimed_sectors[scout], self.claim_expiry_s[scout] = sector, expiry_s

    def measure_distances(self, focus: int, sectors: Words, offset: float = 0) -> Doubles:
        """Return the distances in sector widths from `focus` to `sectors`, moved by `offset`."""
        width, depth, _ = self.grid.shape
        rows, columns = np.divmod(sectors.astype(np.int64), width)
        dx, dy = columns + offset - focus % width, rows % depth + offset - focus // width % depth
        dz = _LAYER_DISTANCE * (rows // depth - self.grid.get_layer(focus))
        return np.asarray(np.sqrt(dx * dx + dy * dy + dz * dz))

    def _list_nearest_pages(self, focus: int) -> Integers:
        self._charge(_PAGE_OPERATIONS * self._page_count)
        distances = self.measure_distances(focus, self._page_sectors[:, 0], (_PAGE_SIDE - 1) / 2)
        return np.argsort(distances, kind="stable")

    def _find_complete_pages(self) -> Bytes:
        is_complete = self.flags[self._page_sectors] & (COMPLETE | OUTDOOR) == COMPLETE
        return np.asarray(is_complete.all(axis=1), np.uint8)

    def _encode_pages(self, pages: Integers) -> bytes:
        bits = self.flags[self._page_sectors[pages]][:, None] >> np.arange(FLAG_COUNT)[:, None] & 1
        rows = _encode_rows(pages, np.packbits(bits, axis=2).view(_WORD)[..., 0])
        compressor = zlib.compressobj(wbits=_DEFLATE_WINDOW_BITS, memLevel=1)
        return rows and compressor.compress(rows) + compressor.flush()

    def _merge_pages(self, data: bytes) -> None:
        max_bytes = _MAX_PAGE_COUNT * _WORD.itemsize * (1 + FLAG_COUNT)
        data = zlib.decompressobj(_DEFLATE_WINDOW_BITS).decompress(data, max_bytes)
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
        return _encode_rows(scouts, self.claimed_sectors[scouts], self.claim_expiry_s[scouts])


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
