"""When a shard provably needs the operator's recovery. Both searches use it.

The proof uses the rules of docs/replication.md and none of the product's quorum code, so a wrong
rule there causes a stall that is reported.
"""

import itertools

_MAX_ASKED_COUNT = 16
"""In a larger swarm, the replicas that are no voters are never asked."""


def is_majority(nodes, voters, reserves):
    counts = 2 * len(nodes.intersection(voters)), 2 * len(nodes.intersection(reserves))
    return counts > (len(voters), len(reserves))


def list_intact(nodes, incarnations):
    copies = {(each.node_id, each.copy_id) for each in incarnations.values()}
    return {node for node in nodes if (node.node_id, node.copy_id) in copies}


def list_voter_sets(groups):
    """Return the voters and the reserves of the newest configuration, and its previous ones."""
    newest = find_newest_configuration(groups)
    pairs = (newest.voters, newest.reserves), (newest.previous_voters, newest.previous_reserves)
    return [(voters, reserves) for voters, reserves in pairs if voters]


def find_newest_configuration(groups):
    return max((group.log.configuration for group in groups.values()), key=lambda c: c.version)


def has_quorum(voters, reserves, incarnations):
    """Return whether `incarnations`, by node id, share a current disk with every majority.

    Any one restarted node may have an old disk.
    """
    named = {*voters, *reserves}
    intact = list_intact(named, incarnations)
    restarted = intact.difference(incarnations.values())
    return is_majority(intact, voters, reserves) and not any(
        is_majority(named - intact | {node}, voters, reserves) for node in restarted
    )


def may_hide_two_old_disks(groups):
    """Return whether two restarted replicas may have forgotten a decision with the absent nodes.

    One of the two may have lost its state. `groups` is as in `needs_recovery`.
    """
    if not groups or any(group.leader for group in groups.values()):
        return False
    replica_ids = set(next(iter(groups.values()))._host.plan.replica_ids)
    if len(replica_ids) <= _MAX_ASKED_COUNT and replica_ids <= groups.keys():
        return False
    incarnations = {node_id: group.log.incarnation for node_id, group in groups.items()}
    for voters, reserves in list_voter_sets(groups):
        named = {*voters, *reserves}
        intact = list_intact(named, incarnations)
        emptied = {node for node in named - intact if node.node_id in groups}
        restarted = intact.difference(incarnations.values())
        suspects = emptied | {n for n in restarted if n.nonce and n.node_id in replica_ids}
        if len(emptied) < 2 and any(
            emptied <= {*pair} and is_majority(named - intact | {*pair}, voters, reserves)
            for pair in itertools.combinations(suspects, 2)
        ):
            return True
    return False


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
    commit_index = max(log.commit_index for log in logs.values())
    are_all_old = all(logs[n].last_index < commit_index for n in configuration.in_sync if n in logs)
    has_current_disk = has_every_disk and len(are_unchanged) >= 2 and not are_all_old
    is_proven = any(are_unchanged) or has_current_disk
    return not configuration.in_sync or is_proven


def needs_recovery(groups):
    """`groups` has one shard's group on every surviving node that holds it, by node id."""
    if not groups or any(group.leader for group in groups.values()):
        return False
    logs = {node_id: group.log for node_id, group in groups.items()}
    incarnations = {node_id: log.incarnation for node_id, log in logs.items()}
    return may_hide_two_old_disks(groups) or not (
        all(has_quorum(*voter_set, incarnations) for voter_set in list_voter_sets(groups))
        and has_complete_log(find_newest_configuration(groups), logs)
    )
