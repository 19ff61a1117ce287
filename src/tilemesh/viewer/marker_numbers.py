"""Short marker numbers that no two boots, tablets or sorties share.

Each sortie has its own sequence of blocks, which its tablets own in turn. So no knowledge of
another tablet or sortie is needed. Among the boots of one tablet, a boot claims a block by a write
that supersedes nothing. Once that write is saved, the tablet has read a quorum after storing it
there. Of two claims of one block, at least one therefore sees the other, and a boot uses a block
only if its claim is the sole sibling. A disk may be an old copy, so no boot uses the blocks of an
earlier one.
"""

import itertools
import random
from collections.abc import Iterator, Set
from typing import Final, NamedTuple

import msgspec

from tilemesh.nodes.tablet.people import MARKER_BLOCK_SIZE, SORTIE_NUMBER_COUNT, SORTIE_RANGE_STRIDE
from tilemesh.replication.registers.writes import Namespace, Registers, Write
from tilemesh.viewer.markers import list_issued_numbers

_RANGE_BLOCK_COUNT: Final = SORTIE_NUMBER_COUNT // MARKER_BLOCK_SIZE
_RANGE_STRIDE: Final = SORTIE_RANGE_STRIDE // MARKER_BLOCK_SIZE
_RECOVERY_SKIP_RANGE: Final = (_RANGE_BLOCK_COUNT, 9 * _RANGE_BLOCK_COUNT)
_RESERVE_COUNT: Final = 20
"""A tablet that loses contact can still issue at least this many numbers."""
_INDEX_BYTES: Final = 4


class TabletSlot(NamedTuple):
    """One of a site's tablets."""

    number: int = 0
    tablet_count: int = 1


class BlockSequence(NamedTuple):
    """The blocks of one sortie, as one tablet uses them."""

    sortie_number: int
    tablet: TabletSlot

    def iterate_unused_blocks(self, registers: Registers) -> Iterator[int]:
        """Yield the tablet's blocks that follow all claimed and issued numbers of the sortie."""
        start_index = self._find_next_index(registers)
        start_index += (self.tablet.number - start_index) % self.tablet.tablet_count
        return map(self._get_block, itertools.count(start_index, self.tablet.tablet_count))

    def find_unused_number(self, registers: Registers, min_number: int) -> int:
        """Return a number above `min_number`, for a file that no node replicates."""
        last_number = max(self._find_last_number(registers), min_number)
        if last_number % MARKER_BLOCK_SIZE and self._has_number(last_number):
            index = self._get_index(last_number // MARKER_BLOCK_SIZE)
            if index % self.tablet.tablet_count == self.tablet.number:
                return last_number + 1
        starts = (block * MARKER_BLOCK_SIZE for block in self.iterate_unused_blocks(registers))
        return next(start for start in starts if start >= min_number) + 1

    def skip_blocks(self, registers: Registers, generator: random.Random) -> None:
        """Make all tablets continue far beyond the claims that only lost holders may have."""
        index = self._find_next_index(registers) + generator.randrange(*_RECOVERY_SKIP_RANGE)
        registers.merge_write(Write(_get_block_key(self._get_block(index)), (), b""))

    def _find_next_index(self, registers: Registers) -> int:
        last_number = self._find_last_number(registers)
        return self._get_index((last_number - 1) // MARKER_BLOCK_SIZE) + 1 if last_number else 0

    def _find_last_number(self, registers: Registers) -> int:
        return max(filter(self._has_number, _list_used_numbers(registers)), default=0)

    def _has_number(self, number: int) -> bool:
        offset = (number - 1) // MARKER_BLOCK_SIZE - self._get_block(0)
        return offset >= 0 and offset % _RANGE_STRIDE < _RANGE_BLOCK_COUNT

    def _get_block(self, index: int) -> int:
        range_index, offset = divmod(index, _RANGE_BLOCK_COUNT)
        return range_index * _RANGE_STRIDE + self.sortie_number * _RANGE_BLOCK_COUNT + offset

    def _get_index(self, block: int) -> int:
        range_index, offset = divmod(block - self._get_block(0), _RANGE_STRIDE)
        return range_index * _RANGE_BLOCK_COUNT + offset


class NumberPool(msgspec.Struct):
    boot_id: int | None = None
    free_numbers: tuple[int, ...] = ()
    claimed_blocks: tuple[int, ...] = ()
    """Those whose claim is not saved yet."""
    has_first_block: bool = False
    """This holds for at most one boot of one tablet."""

    def pop_number(self, registers: Registers) -> int | None:
        """Skip the numbers that a client or an earlier release has given to a marker."""
        if not self.free_numbers:
            return None
        issued_numbers = {number for number, _ in list_issued_numbers(registers)}
        numbers = tuple(number for number in self.free_numbers if number not in issued_numbers)
        self.free_numbers = numbers[1:]
        return numbers[0] if numbers else None

    def settle_claims(self, registers: Registers, saved_ids: Set[bytes]) -> None:
        """Add the blocks that this boot has won, and forget those that it has lost."""
        open_blocks = []
        for block in self.claimed_blocks:
            claim = self._create_claim(block)
            if list(registers.get_siblings(claim.key).values()) != [claim]:
                continue
            if claim.compute_id() in saved_ids:
                first_number = block * MARKER_BLOCK_SIZE + 1
                self.free_numbers += tuple(range(first_number, first_number + MARKER_BLOCK_SIZE))
                self.has_first_block |= block == 0
            else:
                open_blocks.append(block)
        self.claimed_blocks = tuple(open_blocks)

    def claim_blocks(
        self,
        registers: Registers,
        required_count: int,
        sequence: BlockSequence,
        generator: random.Random,
    ) -> None:
        """Claim blocks of `sequence`, for `required_count` numbers and the reserve."""
        expected_count = len(self.free_numbers) + MARKER_BLOCK_SIZE * len(self.claimed_blocks)
        if (missing_count := required_count + _RESERVE_COUNT - expected_count) <= 0:
            return
        keys = registers.list_keys(Namespace.NUMBER_BLOCK)
        has_rival = any(len(registers.get_siblings(key)) > 1 for key in keys[-2:])
        start = generator.randrange(3) if has_rival else 0  # The rival has the same next block.
        blocks = sequence.iterate_unused_blocks(registers)
        for block in itertools.islice(blocks, start, start - (-missing_count // MARKER_BLOCK_SIZE)):
            registers.merge_write(self._create_claim(block))
            self.claimed_blocks += (block,)

    def _create_claim(self, block: int) -> Write:
        return Write(_get_block_key(block), ((self.boot_id or 0, 1),), b"")


def _get_block_key(block: int) -> bytes:
    return Namespace.NUMBER_BLOCK.create_key(block.to_bytes(_INDEX_BYTES))


def _list_used_numbers(registers: Registers) -> list[int]:
    """Return the issued numbers, and the last one of each claimed block."""
    block_keys = registers.list_keys(Namespace.NUMBER_BLOCK)
    block_ends = ((int.from_bytes(key[1:]) + 1) * MARKER_BLOCK_SIZE for key in block_keys)
    return [*block_ends, *(number for number, _ in list_issued_numbers(registers))]


def find_last_number(registers: Registers) -> int:
    """Return the highest number that is issued or claimed."""
    return max(_list_used_numbers(registers), default=0)
