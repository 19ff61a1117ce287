"""When the fault model allows the next loss of a disk. Both searches use it."""

from tilemesh.protocol.mission import TABLET_ID


def is_healed(groups):
    """`groups` has one shard's group on each running replica that holds it, by node id.

    Three members are in sync, and every voter runs, has recovered and knows the others.
    """
    leaders = [group for group in groups.values() if group.leader]
    if len(leaders) != 1 or any(group.is_recovering for group in groups.values()):
        return False
    leader, configuration = leaders[0].leader, leaders[0].log.configuration
    logs = {node_id: group.log for node_id, group in groups.items()}
    return (
        leader.committed_sequence == configuration.sequence
        and len(configuration.in_sync) == 3
        and all(
            voter.node_id in logs
            and logs[voter.node_id].incarnation == voter
            and logs[voter.node_id].configuration.version == configuration.version
            for voter in configuration.voters
        )
        and all(logs[member].configuration == configuration for member in configuration.members)
    )


def survives_two_losses(groups):
    if not is_healed(groups):
        return False
    (group,) = (group for group in groups.values() if group.leader)
    targets = {*group.reconfigurer.target.members, *group.reconfigurer.target.witnesses}
    return len(targets.intersection(group.log.configuration.list_voter_ids()) - {TABLET_ID}) >= 5
