"""`replay` names a version as the clients saw it, also after a recovery."""

import sqlite3
from contextlib import closing

import pytest

from testbed.nodes.recoveries import SWARM, find_busiest_shard, require_precondition
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import GroupMessage
from tilemesh.replication.storage import store


def cut_log_before_recovery(path, shard):
    """Leave what a former member has that applied the survivor's log, but got no later entry."""
    with closing(sqlite3.connect(path)) as database, database:
        index = next(i for i, e in store.read_entries(database, shard) if get_term_epoch(e.term))
        store.LOG.delete_from(database, shard, index)
        record = store.read_shard_record(database, shard)
        record.applied_index = index - 1
        store.SHARDS.write(database, shard, 0, record)


@pytest.mark.parametrize("has_former_member", [False, True])
def test_uncommitted_entries_of_a_survivor_take_no_acknowledged_version(
    start_swarm, has_former_member
):
    swarm = start_swarm(*SWARM, "duration_s=70", "merge.send_redundant=true")
    swarm.run_for(30)
    shard, (survivor, *_) = find_busiest_shard(swarm)
    group = swarm.get_node(survivor)._service._shards[shard].group

    def is_replicated(envelope):
        is_own = survivor in (envelope.source, envelope.destination)
        return not (is_own and isinstance(envelope.message, GroupMessage))

    swarm.accept_delivery = is_replicated
    swarm.run_for(4)
    log = group.log
    tail = [entry.command for _, entry in log.read_entries(log.commit_index + 1, log.last_index)]
    require_precondition(any(tail), "the leader has uncommitted entries")
    for scout in {command.delta_id.node_id for command in tail if command}:
        swarm.restart_node(scout)  # It would submit the same delta to the next leader.
    swarm.simulator.kill_node(survivor)
    swarm.run_for(30)
    swarm.simulator.start_node(survivor)
    swarm.get_node(survivor)._service._shards[shard].group.force_leadership(swarm.now)
    swarm.accept_delivery = lambda envelope: True
    swarm.run_for(20)
    swarm.drain()
    if has_former_member:
        swarm.simulator.kill_node(survivor)
        cut_log_before_recovery(swarm.mission.get_database_path(survivor), shard)
    acknowledged = {
        (ack["tile"], ack["version"]): ack["delta"] for ack in swarm.read_history("ack")
    }
    rows = replay_run(swarm.mission.directory.path).applied
    assert [r for r in rows if acknowledged.get((r.tile, r.version), r.delta) != r.delta] == []
    tail_ids = {str(command.delta_id) for command in tail if command}
    assert any(get_epoch(row.version) for row in rows if row.delta in tail_ids)
