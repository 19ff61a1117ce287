"""Which tablets fetch a shard's log from its leader, and from which one each other copies it.

An acknowledgement needs two archives, so each shard has two *primary* tablets. If they stand at one
entrance, only one fetches the log and forwards it, so that it crosses the building once. No promise
depends on this: a leader counts what each tablet has synced, from whichever source.
See journal/runtime/decisions/archive-transport.md.
"""

from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_distance
from tilemesh.replication.archive.deadline import COPY_COUNT
from tilemesh.replication.sharding.placement import plan_shards


class ArchiveAssignment(NamedTuple):
    """One tablet's part in the archive of one shard."""

    is_primary: bool = True
    is_fetching: bool = True
    """It asks the leader for new entries at once. Otherwise it waits, and then asks a peer."""
    peer_ids: tuple[int, ...] = ()
    """Of a primary tablet, the other one if it is at its entrance. Else those to copy from."""


def assign_archives(
    plan: MissionPlan, node_id: int, tablet_ids: Sequence[int]
) -> list[ArchiveAssignment]:
    """Return one for each shard: the nearest pair, if possible without the directing tablet.

    `tablet_ids` are sorted and include `node_id`. They are in contact and can write their archives.
    """
    centers = plan_shards(plan).centers
    if len(tablet_ids) < COPY_COUNT:
        return [ArchiveAssignment()] * len(centers)
    positions, directing_id = {n: plan.get_start_position(n) for n in tablet_ids}, tablet_ids[0]
    pairs = list(combinations(tablet_ids, COPY_COUNT))
    pairs = [pair for pair in pairs if positions[pair[0]] == positions[pair[1]]] or pairs
    pairs = [pair for pair in pairs if directing_id not in pair] or pairs
    assignments = []
    for shard, center in enumerate(centers):
        costs = {n: estimate_distance(plan, center, positions[n]) for n in tablet_ids}
        _, pair = min((costs[first] + costs[second], (first, second)) for first, second in pairs)
        if node_id not in pair:
            source_ids = tuple(n for n in tablet_ids if n in pair or n < node_id)
            assignments.append(ArchiveAssignment(False, False, source_ids))
        elif positions[pair[0]] != positions[pair[1]]:
            assignments.append(ArchiveAssignment())
        else:
            peer_ids = tuple(n for n in pair if n != node_id)
            is_fetching = pair[shard % COPY_COUNT] == node_id
            assignments.append(ArchiveAssignment(True, is_fetching, peer_ids))
    return assignments
