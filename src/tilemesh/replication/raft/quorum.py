"""Which sets of replicas may decide for a configuration.

A *majority* is more than half of the voters, or exactly half with more than half of the reserves,
so any two majorities intersect. A quorum is a majority that shares, with every other majority, a
node that has forgotten nothing.

A node is *unchanged* if it has not restarted since the configuration named it, and *intact* if it
knows of no loss since. An intact node may still have an old disk. A quorum allows for any one such
disk. While a replica is silent, it allows for those of two replicas, since the silent one may hold
what both have forgotten. journal/replication/decisions/two-old-disks.md has the proof.
"""

from collections.abc import Collection, Mapping, Sequence, Set
from itertools import combinations
from typing import Final

from tilemesh.replication.raft.messages import Configuration, Incarnation

_MAX_FAULTY_DISK_COUNT: Final = 2
"""Old and empty ones together."""


class _Responses:
    """What the responders show of one set of voters and its reserves."""

    def __init__(
        self,
        voters: Collection[Incarnation],
        responders: Mapping[int, Incarnation],
        reserves: Collection[Incarnation],
    ) -> None:
        self.voter_ids = {voter.node_id for voter in voters}
        self._reserve_ids = {reserve.node_id for reserve in reserves}
        named = [node for node in (*voters, *reserves) if node.node_id in responders]
        self.unchanged_ids = {n.node_id for n in named if n == responders[n.node_id]}
        self.intact_ids = {n.node_id for n in named if is_intact(n, responders[n.node_id])}
        self.restarted_ids = self.intact_ids - self.unchanged_ids
        self.lost_disk_count = len(named) - len(self.intact_ids)

    def is_majority(self, node_ids: Set[int]) -> bool:
        counts = 2 * len(self.voter_ids & node_ids), 2 * len(self._reserve_ids & node_ids)
        return counts > (len(self.voter_ids), len(self._reserve_ids))

    def may_hide_majority(self, suspect_ids: Set[int], old_disk_count: int) -> bool:
        """Return whether a majority has forgotten all if that many of `suspect_ids` are old."""
        unknown_ids = (self.voter_ids | self._reserve_ids) - self.intact_ids
        old_id_sets = combinations(suspect_ids, min(old_disk_count, len(suspect_ids)))
        return any(self.is_majority(unknown_ids.union(old_ids)) for old_ids in old_id_sets)


def is_quorum(
    configuration: Configuration, responders: Collection[Incarnation], replica_ids: Collection[int]
) -> bool:
    """`replica_ids` has every node that may store entries, whether or not it is a voter.

    If it is empty, only one disk is taken to be old.
    """
    by_id = {responder.node_id: responder for responder in responders}
    if len(configuration.list_participant_ids()) == 1:
        # The survivor of a recovery. After a restart its disk may be old, and no other can tell.
        return configuration.voters[0] in responders
    has_every_replica = all(replica_id in by_id for replica_id in replica_ids)
    return all(
        is_quorum_of(voters, by_id, reserves)
        and (has_every_replica or tolerates_two_old_disks(voters, by_id, reserves, replica_ids))
        for voters, reserves in (
            (configuration.voters, configuration.reserves),
            (configuration.previous_voters, configuration.previous_reserves),
        )
        if voters
    )


def is_quorum_of(
    voters: Collection[Incarnation],
    responders: Mapping[int, Incarnation],
    reserves: Collection[Incarnation] = (),
) -> bool:
    """Assume that at most one disk is old, and none while another is lost."""
    responses = _Responses(voters, responders, reserves)
    voter_ids = responses.voter_ids
    if not responses.is_majority(responders.keys()):
        return False
    is_hidden = responses.may_hide_majority(responses.restarted_ids, 1)
    if responses.is_majority(responses.intact_ids) and not is_hidden:
        return True
    if voter_ids <= responders.keys() and (responses.lost_disk_count or not reserves):
        return not responses.may_hide_majority(set(), 0)
    # Half of an even count remember every decision. Two such halves that both exclude the lowest
    # id share a voter, so they cannot decide concurrently.
    return not reserves and 2 * len(responses.unchanged_ids - {min(voter_ids)}) >= len(voter_ids)


def tolerates_two_old_disks(
    voters: Collection[Incarnation],
    responders: Mapping[int, Incarnation],
    reserves: Collection[Incarnation],
    replica_ids: Collection[int],
) -> bool:
    """A disk that is known to be lost counts as one of the two.

    A voter from before launch does not count: its first start looks like a restart, and a shard
    must start without any minority of them.
    """
    responses = _Responses(voters, responders, reserves)
    named_ids = {n.node_id for n in (*voters, *reserves) if n.nonce and n.node_id in replica_ids}
    old_disk_count = max(0, _MAX_FAULTY_DISK_COUNT - responses.lost_disk_count)
    return not responses.may_hide_majority(responses.restarted_ids & named_ids, old_disk_count)


def has_current_disk(are_intact: Sequence[bool], in_sync_count: int) -> bool:
    """Return whether one of the restarted in-sync members that `are_intact` describes is current.

    Of two intact disks, at most one is old. An empty disk counts as that one only if no other
    in-sync member is left to ask.
    """
    return sum(are_intact) >= 2 or len(are_intact) == in_sync_count <= 2


def is_intact(voter: Incarnation, responder: Incarnation) -> bool:
    return voter.copy_id == responder.copy_id
