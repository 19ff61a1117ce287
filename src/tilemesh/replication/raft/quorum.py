"""Which sets of replicas may decide for a configuration.

A *majority* is more than half of the voters, or exactly half with more than half of the reserves,
so any two majorities intersect. A quorum is a majority that shares, with every other majority, a
node that has forgotten nothing.

A node is *unchanged* if it has not restarted since the configuration named it, and *intact* if it
knows of no loss since. An intact node may still have an old disk, but by the fault model at most
one has, and none while another disk is lost.
"""

from collections.abc import Collection, Mapping, Sequence, Set

from tilemesh.replication.raft.messages import Configuration, Incarnation


def is_quorum(configuration: Configuration, responders: Collection[Incarnation]) -> bool:
    by_id = {responder.node_id: responder for responder in responders}
    if len(configuration.list_participant_ids()) == 1:
        # The survivor of a recovery. After a restart its disk may be old, and no other can tell.
        return configuration.voters[0] in responders
    return is_quorum_of(configuration.voters, by_id, configuration.reserves) and (
        not configuration.previous_voters
        or is_quorum_of(configuration.previous_voters, by_id, configuration.previous_reserves)
    )


def is_quorum_of(
    voters: Collection[Incarnation],
    responders: Mapping[int, Incarnation],
    reserves: Collection[Incarnation] = (),
) -> bool:
    voter_ids, reserve_ids = ({node.node_id for node in nodes} for nodes in (voters, reserves))
    all_ids = voter_ids | reserve_ids

    def is_majority(node_ids: Set[int]) -> bool:
        counts = 2 * len(voter_ids & node_ids), 2 * len(reserve_ids & node_ids)
        return counts > (len(voter_ids), len(reserve_ids))

    if not is_majority(responders.keys()):
        return False
    named = [node for node in (*voters, *reserves) if node.node_id in responders]
    unchanged_ids = {node.node_id for node in named if node == responders[node.node_id]}
    intact_ids = {node.node_id for node in named if is_intact(node, responders[node.node_id])}
    unknown_ids = all_ids - intact_ids
    if is_majority(intact_ids) and not any(
        is_majority(unknown_ids | {restarted_id}) for restarted_id in intact_ids - unchanged_ids
    ):
        return True
    has_lost_disk = len(intact_ids) < len(named)
    if voter_ids <= responders.keys() and (has_lost_disk or not reserves):
        return not is_majority(unknown_ids)
    # Half of an even count remember every decision. Two such halves that both exclude the lowest
    # id share a voter, so they cannot decide concurrently.
    return not reserves and 2 * len(unchanged_ids - {min(voter_ids)}) >= len(voter_ids)


def has_current_disk(are_intact: Sequence[bool], in_sync_count: int) -> bool:
    """Return whether one of the restarted in-sync members that `are_intact` describes is current.

    Of two intact disks, at most one is old. An empty disk counts as that one only if no other
    in-sync member is left to ask.
    """
    return sum(are_intact) >= 2 or len(are_intact) == in_sync_count <= 2


def is_intact(voter: Incarnation, responder: Incarnation) -> bool:
    return voter.copy_id == responder.copy_id
