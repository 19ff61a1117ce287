"""When a shard provably needs the operator's recovery. Both searches use it.

The proof uses the rules of docs/replication.md and none of the product's quorum code, so a wrong
rule there causes a stall that is reported.
"""


def has_quorum(voters, reserves, incarnations):
    """Return whether `incarnations`, by node id, share a current disk with every majority.

    Any one restarted node may have an old disk.
    """

    def is_majority(nodes):
        counts = 2 * len(nodes.intersection(voters)), 2 * len(nodes.intersection(reserves))
        return counts > (len(voters), len(reserves))

    named = {*voters, *reserves}
    copies = {(each.node_id, each.copy_id) for each in incarnations.values()}
    intact = {node for node in named if (node.node_id, node.copy_id) in copies}
    restarted = intact.difference(incarnations.values())
    return is_majority(intact) and not any(is_majority(named - intact | {n}) for n in restarted)


def has_complete_log(configuration, logs):
    """Return whether one of `logs`, by node id, provably has every committed entry."""
    if configuration.sealed_end is not None:
        term, index = configuration.sealed_end
        return any(log.last_index >= index and log.get_term(index) == term for log in logs.values())
    are_unchanged = [
        log.incarnation == voter
        for voter in configuration.list_in_sync_voters()
        if (log := logs.get(voter.node_id)) and log.incarnation.copy_id == voter.copy_id
    ]
    has_every_disk = all(member in logs for member in configuration.in_sync)
    is_proven = any(are_unchanged) or (has_every_disk and len(are_unchanged) >= 2)
    return not configuration.in_sync or is_proven


def needs_recovery(groups):
    """`groups` has one shard's group on every surviving node that holds it, by node id."""
    if not groups or any(group.leader for group in groups.values()):
        return False
    logs = {node_id: group.log for node_id, group in groups.items()}
    incarnations = {node_id: log.incarnation for node_id, log in logs.items()}
    newest = max((log.configuration for log in logs.values()), key=lambda each: each.version)
    voter_sets = (
        (newest.voters, newest.reserves),
        (newest.previous_voters, newest.previous_reserves),
    )
    return not (
        all(has_quorum(voters, reserves, incarnations) for voters, reserves in voter_sets if voters)
        and has_complete_log(newest, logs)
    )
