"""The register that makes one marker's number final.

A number has its own register, since as an edit it could undo a deletion. Each write has a round as
its version, so a later round supersedes an earlier one, and the writes of one round are siblings.
A saved write has been stored on a quorum that was then read. Of two saved writes of one round, at
least one author therefore sees the other.

- An odd round proposes numbers. A saved proposal without a sibling enters the next round as it is,
  and any other as contested.
- An even round thus has at most one uncontested number. Once saved without a sibling, it is final.
  Otherwise the next round proposes it, or else the lowest contested one.

Earlier releases wrote numbers without a version.
"""

from collections.abc import Set
from typing import Final, NamedTuple

from tilemesh.replication.registers.writes import Namespace, Registers, Write

FIRST_ROUND: Final = 1
FINAL_ROUND: Final = 2**32 - 1
UNVERSIONED_ROUND: Final = 0
_NUMBER_BYTES: Final = 4
_CONTESTED_SUFFIX: Final = b"?"


class Vote(NamedTuple):
    round_index: int
    is_contested: bool
    number: int


def create_number_write(marker_key: bytes, vote: Vote) -> Write:
    value = vote.number.to_bytes(_NUMBER_BYTES) + _CONTESTED_SUFFIX * vote.is_contested
    return Write(_get_number_key(marker_key), ((0, vote.round_index),), value)


def create_alias_write(marker_key: bytes, number: int) -> Write:
    """It is in no round, so that none supersedes it, and the number still reaches its marker."""
    return Write(_get_number_key(marker_key), ((1, 1),), number.to_bytes(_NUMBER_BYTES))


def list_votes(registers: Registers, marker_key: bytes) -> list[Vote]:
    """Return any aliases, then the latest round's votes, uncontested and low numbers first."""
    return sorted(map(decode_vote, registers.get_siblings(_get_number_key(marker_key)).values()))


def decode_vote(write: Write) -> Vote:
    round_index = dict(write.version).get(0, UNVERSIONED_ROUND)
    number = int.from_bytes(write.value[:_NUMBER_BYTES])
    return Vote(round_index, len(write.value) > _NUMBER_BYTES, number)


def advance_round(registers: Registers, marker_key: bytes, saved_ids: Set[bytes]) -> None:
    """Write the next round, if the latest one is in `saved_ids`. It must not be the final one."""
    if not registers.get_siblings(_get_number_key(marker_key)).keys() <= saved_ids:
        return
    (round_index, is_contested, number), *rivals = list_votes(registers, marker_key)
    if round_index % 2:
        vote = Vote(round_index + 1, bool(rivals), number)
    else:
        vote = Vote(round_index + 1 if rivals or is_contested else FINAL_ROUND, False, number)
    registers.merge_write(create_number_write(marker_key, vote))


def _get_number_key(marker_key: bytes) -> bytes:
    return Namespace.MARKER_NUMBER.create_key(marker_key[1:])
