"""Short marker numbers that no two boots or tablets share.

A boot claims a block of numbers by a write that supersedes nothing. Once that write is saved, the
tablet has read a quorum after storing it there. Of two claims of one block, at least one therefore
sees the other, and a boot uses a block only if its claim is the sole sibling. A disk may be an old
copy, so no boot uses the blocks of an earlier one. A sortie's holders start empty, and cannot show
the claims of earlier ones, so each sortie has a range of its own.
"""

import random
from collections.abc import Set
from typing import Final

import msgspec

from tilemesh.replication.registers.writes import Namespace, Registers, Write
from tilemesh.viewer.markers import list_issued_numbers

_BLOCK_SIZE: Final = 10
_RESERVE_COUNT: Final = 20
"""A tablet that loses contact can still issue at least this many numbers."""
_INDEX_BYTES: Final = 4


class NumberPool(msgspec.Struct):
    boot_id: int | None = None
    free_numbers: tuple[int, ...] = ()
    claimed_blocks: tuple[int, ...] = ()
    """Those whose claim is not saved yet."""
    has_first_block: bool = False
    """This holds for at most one boot of one tablet."""

    def pop_number(self) -> int | None:
        numbers, self.free_numbers = self.free_numbers, self.free_numbers[1:]
        return numbers[0] if numbers else None

    def settle_claims(self, registers: Registers, saved_ids: Set[bytes]) -> None:
        """Add the blocks that this boot has won, and forget those that it has lost."""
        open_blocks = []
        for block in self.claimed_blocks:
            claim = self._create_claim(block)
            if list(registers.get_siblings(claim.key).values()) != [claim]:
                continue
            if claim.compute_id() in saved_ids:
                first_number = block * _BLOCK_SIZE + 1
                self.free_numbers += tuple(range(first_number, first_number + _BLOCK_SIZE))
                self.has_first_block |= block == 0
            else:
                open_blocks.append(block)
        self.claimed_blocks = tuple(open_blocks)

    def claim_blocks(
        self, registers: Registers, required_count: int, min_number: int, generator: random.Random
    ) -> None:
        """Claim blocks above `min_number`, for `required_count` numbers and the reserve."""
        expected_count = len(self.free_numbers) + _BLOCK_SIZE * len(self.claimed_blocks)
        if (missing_count := required_count + _RESERVE_COUNT - expected_count) <= 0:
            return
        block = -(-max(min_number, find_last_number(registers)) // _BLOCK_SIZE)
        if block and len(registers.get_siblings(_get_block_key(block - 1))) > 1:
            block += generator.randrange(3)  # The rival continues from the same block.
        for _ in range(0, missing_count, _BLOCK_SIZE):
            registers.merge_write(self._create_claim(block))
            self.claimed_blocks += (block,)
            block += 1

    def _create_claim(self, block: int) -> Write:
        return Write(_get_block_key(block), ((self.boot_id or 0, 1),), b"")


def _get_block_key(block: int) -> bytes:
    return Namespace.NUMBER_BLOCK.create_key(block.to_bytes(_INDEX_BYTES))


def find_last_number(registers: Registers) -> int:
    """Return the highest number that is issued or claimed."""
    block_keys = registers.list_keys(Namespace.NUMBER_BLOCK)
    block_ends = ((int.from_bytes(key[1:]) + 1) * _BLOCK_SIZE for key in block_keys)
    return max((0, *block_ends, *(number for number, _ in list_issued_numbers(registers))))
