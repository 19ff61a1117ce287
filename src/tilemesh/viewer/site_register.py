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
    values = [
        (*msgspec.msgpack.decode(write.value, type=tuple[float, Georeference | None]), write_id)
        for write_id, write in registers.get_siblings(SITE_KEY).items()
    ]
    values.sort(key=lambda value: (value[0], value[2]), reverse=True)
    return list(dict.fromkeys(georeference for _, georeference, _ in values))
