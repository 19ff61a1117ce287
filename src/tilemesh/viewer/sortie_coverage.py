"""Which sorties' saved writes a tablet's file is known to include.

Each sortie has its own holders, so a complete read shows nothing of earlier sorties. A
*certificate* is a write of one sortie that names sorties. A tablet for which it is saved has read a
quorum that holds it, and then has all saved writes of the named sorties:

- From the closing time, a certificate names the current sortie, and a tablet that has seen it
  confirms no further write. Of two saved writes at least one author sees the other's, so each write
  that any tablet has confirmed precedes the certificate. No clock has to agree for that.
- A certificate names earlier sorties only after its tablet, which covers them, has saved all its
  writes on the current holders.
"""

import math
from collections.abc import Set
from typing import Final, NamedTuple

import msgspec

from tilemesh.replication.registers.writes import Namespace, Registers, Write

_CERTIFICATE_KEY: Final = Namespace.SORTIE_CERTIFICATE.create_key()


class SortieSchedule(NamedTuple):
    number: int = 0
    earlier_numbers: tuple[int, ...] = ()
    """Of the earlier sorties that had holders."""
    closing_s: float = math.inf
    start_s: float = 0.0


class SortieCoverage(msgspec.Struct):
    sortie_number: int = 0
    """Of the last boot that has replicated the file."""
    earlier_numbers: tuple[int, ...] = ()
    covered_numbers: frozenset[int] = frozenset()
    """The file has all saved writes of these sorties, or the operator has accepted their loss."""

    def list_missing_numbers(self) -> list[int]:
        return sorted(set(self.earlier_numbers) - self.covered_numbers)

    def merge_coverage(self, other: "SortieCoverage") -> None:
        """The file has taken all writes of the file that `other` describes."""
        self.covered_numbers |= other.covered_numbers
        if other.sortie_number > self.sortie_number:
            self.sortie_number, self.earlier_numbers = other.sortie_number, other.earlier_numbers

    def exchange_certificates(
        self, schedule: SortieSchedule, registers: Registers, saved_ids: Set[bytes], read_at: float
    ) -> None:
        """`saved_ids` and `read_at` are of the current holders, and `registers` has that read."""
        # A plan of an earlier release names none, although sortie 0 always had holders.
        self.earlier_numbers = schedule.earlier_numbers or tuple(range(schedule.number))
        self.sortie_number = schedule.number
        certified_numbers = set[int]()
        for write_id, numbers in _decode_certificates(registers, schedule.number).items():
            certified_numbers |= numbers
            if write_id in saved_ids:
                self.covered_numbers |= numbers
        earlier_numbers = self.covered_numbers.intersection(self.earlier_numbers)
        is_saved = read_at > -math.inf and all(
            write_id in saved_ids or write.key == _CERTIFICATE_KEY
            for write_id, write in registers.writes.items()
        )
        if is_saved and not earlier_numbers <= certified_numbers:
            registers.merge_write(_create_certificate(schedule.number, earlier_numbers))
        if read_at >= schedule.closing_s:
            registers.merge_write(_create_certificate(schedule.number, {schedule.number}))


def select_confirmable_ids(
    registers: Registers, sortie_number: int, saved_ids: Set[bytes]
) -> Set[bytes]:
    """Once the sortie is closed, only an order can be confirmed, since that ends with it."""
    certificates = _decode_certificates(registers, sortie_number).values()
    if not any(sortie_number in numbers for numbers in certificates):
        return saved_ids
    return {write_id for write_id in saved_ids if write_id[0] == Namespace.FLIGHT_ORDER}


def _create_certificate(sortie_number: int, numbers: Set[int]) -> Write:
    """Those of one sortie are siblings, and supersede those of earlier ones."""
    return Write(_CERTIFICATE_KEY, ((0, sortie_number),), msgspec.msgpack.encode(sorted(numbers)))


def _decode_certificates(registers: Registers, sortie_number: int) -> dict[bytes, set[int]]:
    """Return, by write id, the sorties that each certificate of `sortie_number` names."""
    return {
        write_id: msgspec.msgpack.decode(write.value, type=set[int])
        for write_id, write in registers.get_siblings(_CERTIFICATE_KEY).items()
        if write.version == ((0, sortie_number),)
    }
