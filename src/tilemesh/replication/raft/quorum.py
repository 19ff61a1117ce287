"""Which sets of replicas may decide for a configuration.

Any two quorums share a voter that has forgotten nothing. A voter is *unchanged* if it has not
restarted since the configuration named it, and *intact* if it knows of no loss since. An intact
voter may still have an old disk, but by the fault model at most one has. Two majorities of an
even count of voters share two, so such a group loses nothing by restarts.
"""

from collections.abc import Collection, Mapping, Sequence

from tilemesh.replication.raft.messages import Configuration, Incarnation


def is_quorum(configuration: Configuration, responders: Collection[Incarnation]) -> bool:
    by_id = {responder.node_id: responder for responder in responders}
    voter_sets = filter(None, (configuration.voters, configuration.previous_voters))
    return all(is_quorum_of(voters, by_id) for voters in voter_sets)


def is_quorum_of(voters: Collection[Incarnation], responders: Mapping[int, Incarnation]) -> bool:
    """Accept a majority of unchanged voters, enough intact ones to share two with any majority,
    or all voters if enough are intact to share one; no disk is old while another is lost.
    """
    pairs = [(voter, responders[voter.node_id]) for voter in voters if voter.node_id in responders]
    unchanged_count = sum(voter == responder for voter, responder in pairs)
    intact_count = sum(is_intact(voter, responder) for voter, responder in pairs)
    return (
        2 * unchanged_count > len(voters)
        or 2 * intact_count > len(voters) + 1
        or (2 * intact_count >= len(voters) and len(pairs) == len(voters))
    )


def has_current_disk(are_intact: Sequence[bool], in_sync_count: int) -> bool:
    """Return whether one of the restarted in-sync members that `are_intact` describes is current.

    Of two intact disks, at most one is old. An empty disk counts as that one only if no other
    in-sync member is left to ask.
    """
    return sum(are_intact) >= 2 or len(are_intact) == in_sync_count <= 2


def is_intact(voter: Incarnation, responder: Incarnation) -> bool:
    return voter.copy_id == responder.copy_id
