"""What a node believes about the swarm's exploration, and the anti-entropy exchange of it.

All of it is advisory and merges in any order: sector flags by a bitwise or, each scout's claim by
its expiry, and the priority region by its epoch. Flags travel in pages of 4 x 4 sectors. A node
sends a `Digest` of the pages around its focus, and gets the few that it lacks most, so no message
grows with the swarm and nobody keeps state per peer.
"""

import math
from collections.abc import Iterable
from typing import Annotated, Final

import msgspec
import numpy as np

from tilemesh.exploration.arrays import Doubles, Flags, Mask
from tilemesh.exploration.deployment import estimate_flight_s, plan_first_claims, plan_first_goals
from tilemesh.exploration.sectors import COMPLETE, OPEN, create_sector_grid
from tilemesh.model.kernel import Bytes, ChargeOperations, Integers
from tilemesh.protocol.messages import Payload
from tilemesh.protocol.mission import MissionPlan

CLAIM_LIFETIME_S: Final = 25
_WORD: Final = np.dtype("<u2")
_MAX_WORD: Final = 0xFFFF
_PAGE_SIDE: Final = 4
_LAYER_DISTANCE: Final = 3.0
"""In sector widths, for the relevance of another layer."""
_MAX_PAGE_COUNT: Final = 4
_MAX_CLAIM_COUNT: Final = 6
_MAX_OPENING_COUNT: Final = 32
_RARE_OPENING_SHARE: Final = 0.12
_MIN_VERSION_GAIN: Final = 3
_PAGE_OPERATIONS: Final = 100

Word = Annotated[int, msgspec.Meta(ge=0, le=_MAX_WORD)]


class Digest(msgspec.Struct, frozen=True, array_like=True):
    epoch: Word
    focus: Word
    """A sector."""
    versions: Payload
    """One byte for each of the pages nearest to `focus`, which grows with the page's flags."""
    complete_page_count: Word


class Update(msgspec.Struct, frozen=True, array_like=True):
    """Byte fields are rows of little-endian 16-bit words, except `complete_pages`."""

    epoch: Word
    pages: Payload = b""
    """The page, and the flags of its 16 sectors."""
    claims: Payload = b""
    """The scout, its sector, and the mission time at which the claim expires."""
    complete_pages: Payload = b""
    """A bit set."""
    openings: Payload = b""
    """A sector with a way to the layer above, where such ways are rare."""
    priority: Payload | None = None
    """The page, and a bit set of its sectors in the priority region of `epoch`."""


class Knowledge:
    def __init__(self, plan: MissionPlan, charge: ChargeOperations) -> None:
        self.grid = grid = create_sector_grid(plan)
        self.flags = np.zeros(grid.sector_count + 1, np.uint16)
        """The last element stands for the sectors of a page that lie outside the grid."""
        self.flags[-1] = COMPLETE
        self.is_priority = np.zeros(len(self.flags), np.bool_)
        self.epoch = 0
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
        return 4000 + 3 * len(self.flags) + 4 * len(self.claimed_sectors) + 33 * self._page_count

    @property
    def _page_count(self) -> int:
        return len(self._page_sectors)

    def claim_sector(self, now: float, node_id: int, sector: int) -> None:
        self.claimed_sectors[node_id] = sector
        self.claim_expiry_s[node_id] = min(max(now, 0) + CLAIM_LIFETIME_S, _MAX_WORD)

    def set_priority_region(self, epoch: int, sectors: Iterable[int]) -> None:
        """Replace the priority region, whose sectors become unexplored."""
        self.epoch = min(epoch, _MAX_WORD)
        self.is_priority[:] = False
        self.is_priority[list(sectors)] = True
        self.is_priority[-1] = False
        self.flags[self.is_priority] = 0
        versions = _compute_versions(self.flags[self._page_sectors])
        np.minimum(self._shared_versions, versions, out=self._shared_versions)

    def create_digest(self, focus: int, page_count: int) -> Digest:
        pages = self._list_nearest_pages(focus)[:page_count]
        versions = _compute_versions(self.flags[self._page_sectors[pages]])
        return Digest(self.epoch, focus, versions.tobytes(), int(self._find_complete_pages().sum()))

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
        return Update(self.epoch, self._encode_pages(pages), claims)

    def create_priority_update(self) -> Update:
        masks = np.packbits(self.is_priority[self._page_sectors], axis=1).view(_WORD)[:, 0]
        pages = np.flatnonzero(masks)
        return Update(self.epoch, priority=_encode_rows(pages, masks[pages]))

    def answer_digest(self, now: float, digest: Digest) -> Update:
        """Return what the sender of `digest` lacks most."""
        if digest.epoch < self.epoch:
            return self.create_priority_update()
        pages = self._list_nearest_pages(digest.focus)[: len(digest.versions)]
        gains = _compute_versions(self.flags[self._page_sectors[pages]]).astype(np.int64)
        gains -= np.frombuffer(digest.versions, np.uint8)[: len(pages)]
        relevance = gains / (3 + np.arange(len(pages)))
        pages = pages[_select_largest(relevance, gains >= _MIN_VERSION_GAIN, _MAX_PAGE_COUNT)]
        distances = self.measure_distances(digest.focus, self.claimed_sectors)
        is_announced = (now < self.claim_expiry_s) & (self.claim_expiry_s <= now + CLAIM_LIFETIME_S)
        is_complete = self._find_complete_pages()
        has_news = is_complete.sum() > digest.complete_page_count
        return Update(
            self.epoch,
            self._encode_pages(pages),
            self._encode_claims(_select_largest(-distances, is_announced, _MAX_CLAIM_COUNT)),
            np.packbits(is_complete).tobytes() if has_news else b"",
            self._encode_openings(digest.focus) if digest.versions else b"",
        )

    def merge_update(self, now: float, update: Update) -> None:
        """Merge `update`, ignoring rows that name no page, scout or sector."""
        self._charge(_PAGE_OPERATIONS * self._page_count)
        if update.epoch > self.epoch and update.priority is not None:
            rows = _decode_rows(update.priority, 2, self._page_count)
            is_marked = np.unpackbits(rows[:, 1:].copy().view(np.uint8), axis=1).astype(np.bool_)
            self.set_priority_region(update.epoch, self._page_sectors[rows[:, 0]][is_marked])
        priority_flags = self.flags[self.is_priority]
        rows = _decode_rows(update.pages, 1 + _PAGE_SIDE**2, self._page_count)
        self.flags[self._page_sectors[rows[:, 0]]] |= rows[:, 1:]
        self._shared_versions[rows[:, 0]] = _compute_versions(rows[:, 1:])
        if update.complete_pages:
            bits = np.frombuffer(update.complete_pages, np.uint8)
            pages = np.flatnonzero(np.unpackbits(bits, count=self._page_count))
            self.flags[self._page_sectors[pages]] |= COMPLETE
            self._shared_versions[pages] = _compute_versions(self.flags[self._page_sectors[pages]])
        self.flags[_decode_rows(update.openings, 1, self.grid.sector_count)] |= OPEN << 2
        if update.epoch < self.epoch:
            self.flags[self.is_priority] = priority_flags
        for scout, sector, expiry_s in _decode_rows(update.claims, 3, len(self.claimed_sectors)):
            is_assumed = self.claim_expiry_s[scout] > now + CLAIM_LIFETIME_S
            is_newer = is_assumed or expiry_s > self.claim_expiry_s[scout]
            if is_newer and sector < self.grid.sector_count:
                self.claimed_sectors[scout], self.claim_expiry_s[scout] = sector, expiry_s

    def measure_distances(self, focus: int, sectors: Flags, offset: float = 0) -> Doubles:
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
        return np.asarray(self.flags[self._page_sectors].min(axis=1) >= COMPLETE, np.uint8)

    def _encode_pages(self, pages: Integers) -> bytes:
        return _encode_rows(pages, self.flags[self._page_sectors[pages]])

    def _encode_openings(self, focus: int) -> bytes:
        """Encode the ways out of the layer of `focus`, however far they are from it."""
        area, layer = self.grid.shape[0] * self.grid.shape[1], self.grid.get_layer(focus)
        start = max(layer - 1, 0) * area
        sectors = start + np.flatnonzero(self.flags[start : (layer + 1) * area] & OPEN << 2)
        is_rare = len(sectors) <= min(_MAX_OPENING_COUNT, _RARE_OPENING_SHARE * area)
        return _encode_rows(sectors) if is_rare else b""

    def _encode_claims(self, scouts: Integers) -> bytes:
        return _encode_rows(scouts, self.claimed_sectors[scouts], self.claim_expiry_s[scouts])


def _compute_versions(page_flags: Flags) -> Bytes:
    """Count each page's flags. A way between layers counts more, so that its news spreads first."""
    counts = np.bitwise_count(page_flags) + 2 * (page_flags & OPEN << 2 != 0)
    return np.asarray(np.minimum(counts.sum(axis=1), 255), np.uint8)


def _select_largest(scores: Doubles | Integers, is_eligible: Mask, count: int) -> Integers:
    indices = np.flatnonzero(is_eligible)
    return indices[np.argsort(-scores[indices], kind="stable")[:count]]


def _encode_rows(*columns: Integers | Flags) -> bytes:
    return np.column_stack(columns).astype(_WORD).tobytes()


def _decode_rows(data: bytes, width: int, key_limit: int) -> Flags:
    """Return the whole rows of `width` words whose first word is below `key_limit`."""
    rows = np.frombuffer(data, _WORD, len(data) // (2 * width) * width).reshape(-1, width)
    return np.asarray(rows[rows[:, 0] < key_limit])
