"""The register of the coordinates that an operator has set. They replace those of the plan."""

from typing import Final

import msgspec

from tilemesh.replication.registers.writes import Namespace, Registers
from tilemesh.viewer.georeference import Georeference

SITE_KEY: Final = Namespace.SITE.create_key()


def encode_georeference(t: float, georeference: Georeference | None) -> bytes:
    """None returns to the plan's."""
    return msgspec.msgpack.encode((float(t), georeference))


def list_georeferences(registers: Registers) -> list[Georeference | None]:
    """Return the concurrent values. The first is in force: it was set last, by mission time."""
    return list(dict.fromkeys(georeference for _, georeference, _ in _sort_values(registers)))


def find_change_time(registers: Registers) -> float | None:
    """Return the mission time at which the value in force was set, if an operator has set any."""
    return next((t for t, _, _ in _sort_values(registers)), None)


def _sort_values(registers: Registers) -> list[tuple[float, Georeference | None, bytes]]:
    values = [
        (*msgspec.msgpack.decode(write.value, type=tuple[float, Georeference | None]), write_id)
        for write_id, write in registers.get_siblings(SITE_KEY).items()
    ]
    return sorted(values, key=lambda value: (value[0], value[2]), reverse=True)
