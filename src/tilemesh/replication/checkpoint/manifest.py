"""A sortie's manifest says, for each tile, from which state it starts and which deltas that has.

It is a part of the plan, so a tablet knows it even with an empty disk. An entry lists only the
deltas since the start of an earlier sortie, whose manifest lists the rest.
"""

import zlib
from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec

from tilemesh.protocol.messages import DeltaId, Unsigned
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.checkpoint.records import Origin


class ManifestEntry(msgspec.Struct, frozen=True, array_like=True):
    origin: Origin
    parent_sortie: Unsigned = 0
    """The state continues the tile's start in that sortie. Every tile starts blank in sortie 0."""
    delta_ids: tuple[DeltaId, ...] = ()
    """The deltas that it has applied or withdrawn since then."""
    may_lack_deltas: bool = False
    """The preparing tablet could not replay the tile's whole log of the preceding sortie."""


class Lineage(NamedTuple):
    """All that a state of a tile includes."""

    delta_ids: frozenset[DeltaId] = frozenset()
    origins: tuple[Origin, ...] = ()
    """The states with which sorties have continued it."""
    min_epoch: int = 0
    """`delta_ids` may lack those on bases of earlier epochs, whose sorties have no manifest."""

    def includes_state(self, version: int, digest: int | None = None) -> bool:
        """Return whether `origins` prove that. A replay may prove it of further states."""
        return any(
            digest == origin.digest
            or (get_epoch(version) == get_epoch(origin.version) and version < origin.version)
            or (digest is None and version == origin.version)
            for origin in self.origins
        )


_DECODER: Final = msgspec.msgpack.Decoder(list[ManifestEntry])


def encode_manifest(entries: Sequence[ManifestEntry]) -> bytes:
    """`entries` are in the order of their tiles."""
    return zlib.compress(msgspec.msgpack.encode(entries))


def decode_manifest(plan: MissionPlan) -> list[ManifestEntry] | None:
    """Return None for a mapped start in a plan of version 5, which has only a digest of it."""
    sortie, tiles = plan.sortie, range(plan.grid.tile_count)
    if sortie.manifest:
        return _DECODER.decode(zlib.decompress(sortie.manifest))
    blank_digest = zlib.crc32(msgspec.msgpack.encode([(tile, 0, 0, 0, (), ()) for tile in tiles]))
    if sortie.number and sortie.checkpoint_digest != blank_digest:
        return None
    return [ManifestEntry(Origin(tile)) for tile in tiles]
