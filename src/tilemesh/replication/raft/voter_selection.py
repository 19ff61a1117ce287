"""Which nodes a configuration names as voters, and which as reserves.

No choice here affects safety. See journal/outage-shrank-the-voters.md for the alternatives.
"""

from collections.abc import Sequence

from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft.messages import (
    MAX_VOTER_COUNT,
    MEMBER_COUNT,
    Configuration,
    Incarnation,
    Voters,
)


def split_participants(
    candidates: Sequence[Incarnation], current: Configuration
) -> tuple[Voters, Voters]:
    """Return the voters and the reserves that follow `current`. `candidates` has the best first.

    A node of `current` is dismissed only if `MAX_VOTER_COUNT` others precede it.
    """
    by_id: dict[int, Incarnation] = {}
    for node in (*candidates, *current.voters, *current.reserves):
        if len(by_id) < MAX_VOTER_COUNT:
            by_id.setdefault(node.node_id, node)
    voter_ids = [candidate.node_id for candidate in candidates[:MAX_VOTER_COUNT]]
    if TABLET_ID in voter_ids and len(voter_ids) == MEMBER_COUNT == len(by_id) - 1:
        # Both replicas must confirm each entry anyway, and three voters tolerate no restart beside
        # a loss. As one of two reserves, the tablet only helps the third replica to break a tie.
        voter_ids.remove(TABLET_ID)
    return (
        tuple(by_id[node_id] for node_id in sorted(voter_ids)),
        tuple(by_id[node_id] for node_id in sorted(by_id.keys() - voter_ids)),
    )
