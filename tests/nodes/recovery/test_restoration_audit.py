"""The audit of a view that a replica, not the tablet, has restored."""

from msgspec.structs import replace

from testbed.nodes.recoveries import SWARM, approve_stalls, find_busiest_shard, list_holders
from testbed.replication.fakes import zero_redo_log
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.protocol.messages import RestoredView
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.storage import store


def test_view_of_a_replicas_stored_state_is_not_reported_as_invented(start_swarm, monkeypatch):
    swarm = start_swarm(*SWARM, "duration_s=40", "drain_s=400")
    swarm.simulator.control._is_drained = lambda now: False
    swarm.run_for(20)
    swarm.simulator.kill_node(TABLET_ID)
    swarm.run_for(10)
    shard, (survivor, *_) = find_busiest_shard(swarm)
    for node_id in {*list_holders(swarm, shard), *swarm.scout_ids} - {survivor}:
        swarm.simulator.kill_node(node_id)
    last_index = swarm.get_node(survivor).get_status()["shards"][shard]["applied_index"]
    disk = swarm.simulator.hosts[survivor]._disk
    disk.database.execute(
        "UPDATE log SET record = x'00' WHERE shard = ? AND log_index BETWEEN ? AND ?",
        (shard, last_index - 4, last_index - 1),
    )
    zero_redo_log(disk)
    disk.sync()
    swarm.restart_node(survivor)
    swarm.simulator.start_node(TABLET_ID)
    swarm.run_for(60)
    assert shard in {stall.shard for stall in approve_stalls(swarm)}
    swarm.run_for(40)
    convert_entry = store.convert_entry

    def audit_views(**changes):
        """Return the verdicts on views, with `changes` applied to each view of a replica."""

        def convert_changed_entry(entry):
            term, command = entry
            if isinstance(command, RestoredView) and command.is_from_replica:
                command = replace(command, **changes)
            return convert_entry(store.StoredEntry(term, command))

        monkeypatch.setattr(store, "convert_entry", convert_changed_entry)
        violations = audit_run(swarm.mission.directory.path).violations
        return {text.split(", which ")[1] for text in violations if "has merged version" in text}

    violations = audit_run(swarm.mission.directory.path).violations
    assert [text for text in violations if not text.startswith(("promise 1", "promise 2"))] == []
    assert audit_views() == set()
    assert audit_views(is_from_replica=False) == {"nobody read"}
    assert audit_views(base_version=999) == {"the submitted deltas cannot produce"}
