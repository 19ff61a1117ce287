"""Scouts and the tablet while shards commit, but withhold their acknowledgements."""

from collections import Counter

import pytest

from testbed.nodes.recoveries import approve_stalls, find_busiest_shard, require_precondition
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.nodes.tablet.archiver import Archiver
from tilemesh.protocol.messages import Outcome, OutcomeQuery, Status
from tilemesh.replication.admission import apply_gate
from tilemesh.replication.archive.messages import ArchiveReply
from tilemesh.replication.raft.leader import Leader

SWARM = ("swarm.replicas=5", "swarm.drones=9")


@pytest.fixture
def floors(monkeypatch):
    """The floors that every leader takes its members to be on, after it has applied an entry.

    The tablet archives nothing.
    """
    monkeypatch.setattr(apply_gate, "is_spread", lambda *_: True)
    monkeypatch.setattr(Archiver, "record_withholding", lambda *_: None)
    floors = [0]
    monkeypatch.setattr(Leader, "list_copy_floors", lambda *_: floors)
    return floors


def count_samples(swarm):
    statuses = (swarm.get_node(scout).get_status() for scout in swarm.scout_ids)
    return sum((Counter(status["samples"]) for status in statuses), Counter())


def list_withheld_ids(swarm):
    outcomes = (envelope.message for envelope in swarm.list_deliveries(Outcome))
    return {str(outcome.delta_id) for outcome in outcomes if outcome.status == Status.WITHHELD}


def list_archived_ids(swarm):
    logs = (tree.list_logs()[0] for tree in swarm.get_node(0)._archiver._archive.trees.values())
    return {str(entry.command.delta_id) for log in logs for entry in log.entries if entry.command}


def test_tablet_gets_all_evidence_while_scouts_keep_it_and_rarely_ask(start_swarm, floors):
    swarm = start_swarm(*SWARM, "drain_s=400")
    swarm.run_for(180)
    submits = swarm.read_history("submit")
    assert not swarm.read_history("ack")
    assert max(Counter((s["node"], s["tile"]) for s in submits if s["sample_count"]).values()) > 1
    versions = {tile: version for tile, (version, *_) in swarm.read_tablet_map().items()}
    assert versions == Counter(submit["tile"] for submit in submits)
    assert count_samples(swarm)["buffered"] >= sum(submit["sample_count"] for submit in submits)

    swarm.deliveries.clear()
    swarm.run_for(60)
    query_counts = Counter(
        (query.source, swarm.placement.tile_shards[query.message.tile])
        for query in swarm.list_deliveries(OutcomeQuery)
    )
    assert 1 <= max(query_counts.values()) <= 3

    floors.append(1)
    swarm.drain()
    acknowledged_ids = [ack["delta"] for ack in swarm.read_history("ack")]
    assert sorted(acknowledged_ids) == sorted(s["delta"] for s in swarm.read_history("submit"))
    assert not count_samples(swarm)["shed"]
    assert audit_run(swarm.mission.directory.path).violations == []


@pytest.mark.parametrize("replica_count", [3, 5])
def test_copies_that_cannot_spread_are_acknowledged_once_the_tablet_has_archived_them(
    start_swarm, monkeypatch, replica_count
):
    monkeypatch.setattr(Leader, "list_copy_floors", lambda *_: [0])
    swarm = start_swarm(f"swarm.replicas={replica_count}", "swarm.drones=9", "drain_s=400")
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, ArchiveReply)
    swarm.run_for(40)
    assert swarm.read_history("submit")
    assert {record["version"] or 0 for record in swarm.read_history("read")} == {0}
    assert not swarm.read_history("ack")
    assert swarm.get_node(0)._store.status.withheld_shards

    swarm.accept_delivery = lambda envelope: True
    swarm.drain()
    acknowledged_ids = {ack["delta"] for ack in swarm.read_history("ack")}
    assert acknowledged_ids == {submit["delta"] for submit in swarm.read_history("submit")}
    assert acknowledged_ids <= list_archived_ids(swarm)
    assert not swarm.get_node(0)._store.status.withheld_shards
    assert audit_run(swarm.mission.directory.path).violations == []


@pytest.mark.parametrize("settings", [(), ("building.floors=1",)])
def test_wiped_tablet_archives_idle_shards_again_after_a_change_of_leader(
    start_swarm, monkeypatch, settings
):
    """Until then, one collapse would take every copy of their acknowledged deltas."""
    monkeypatch.setattr(Leader, "list_copy_floors", lambda *_: [0])
    swarm = start_swarm(*SWARM, "drain_s=400", *settings)
    swarm.drain()
    swarm.simulator.control._is_drained = lambda now: False
    for node_id in swarm.replica_ids:
        swarm.restart_node(node_id)
    swarm.run_for(30)
    swarm.mission.get_database_path(0).with_suffix(".archive").unlink()
    swarm.restart_node(0, wipes_disk=True)
    swarm.run_for(60)
    acknowledged_ids = {ack["delta"] for ack in swarm.read_history("ack")}
    assert len(acknowledged_ids) > 20
    assert acknowledged_ids <= list_archived_ids(swarm)


@pytest.mark.parametrize("collapse_s", [12, 19, 31])
def test_collapse_of_the_only_floor_takes_no_acknowledged_delta(start_swarm, collapse_s):
    fault = f'faults=[{{at_s={collapse_s}, kind="destroy", target="drones", count=9}}]'
    swarm = start_swarm(*SWARM, "building.floors=1", fault)
    swarm.run_for(collapse_s + 2)
    assert list(swarm.simulator.hosts) == [0]
    acknowledged_ids = {ack["delta"] for ack in swarm.read_history("ack")}
    assert acknowledged_ids
    assert acknowledged_ids <= list_archived_ids(swarm)


@pytest.mark.parametrize("settings", [(), ("swarm.radio_time_s=300",)])
@pytest.mark.parametrize("collapse_s", [12, 19])
def test_collapse_of_the_only_floor_takes_no_version_that_was_read(
    start_swarm, collapse_s, settings
):
    fault = f'faults=[{{at_s={collapse_s}, kind="destroy", target="drones", count=9}}]'
    swarm = start_swarm(*SWARM, "building.floors=1", fault, *settings)
    swarm.run_for(collapse_s + 2)
    submits, archived_ids = swarm.read_history("submit"), list_archived_ids(swarm)
    counts = Counter(submit["tile"] for submit in submits if submit["delta"] in archived_ids)
    reads = [record for record in swarm.read_history("read") if record["version"]]
    assert reads
    assert all(record["version"] <= counts[record["tile"]] for record in reads)


def test_only_floor_is_acknowledged_unasked_and_within_seconds(start_swarm):
    swarm = start_swarm(*SWARM, "building.floors=1")
    swarm.drain()
    assert len(swarm.list_deliveries(OutcomeQuery)) < len(swarm.read_history("ack")) / 2
    submit_times_s = {submit["delta"]: submit["t"] for submit in swarm.read_history("submit")}
    delays_s = sorted(ack["t"] - submit_times_s[ack["delta"]] for ack in swarm.read_history("ack"))
    assert len(delays_s) == len(submit_times_s) > 20
    assert delays_s[len(delays_s) // 2] < 5
    assert not swarm.get_node(0)._store.status.withheld_shards
    assert audit_run(swarm.mission.directory.path).violations == []


def test_leader_learns_what_the_tablet_has_archived_from_a_follower(start_swarm, monkeypatch):
    swarm, choose_target = start_swarm(*SWARM, "building.floors=1"), Archiver._choose_target

    def choose_follower(archiver, shard):
        target = choose_target(archiver, shard)
        followers = set(swarm.placement.members[shard]) - {target}
        return target if archiver._shards[shard].source_id else min(followers)

    monkeypatch.setattr(Archiver, "_choose_target", choose_follower)
    swarm.run_for(25)
    assert len(swarm.read_history("ack")) > len(swarm.read_history("submit")) / 2


def test_only_floor_is_acknowledged_after_an_outage_of_the_tablet(start_swarm):
    swarm = start_swarm(*SWARM, "building.floors=1", "drain_s=400")
    swarm.simulator.kill_node(0)
    swarm.run_for(60)
    assert swarm.read_history("submit")
    assert {record["version"] or 0 for record in swarm.read_history("read")} == {0}
    assert not swarm.read_history("ack")
    states = (
        s for n in swarm.replica_ids for s in swarm.get_node(n).get_status()["shards"].values()
    )
    assert any(state.get("withholding") for state in states)

    for node_id in swarm.replica_ids:  # The leaders forget whom to acknowledge.
        swarm.restart_node(node_id)
    swarm.simulator.start_node(0)
    swarm.drain()
    acknowledged_ids = {ack["delta"] for ack in swarm.read_history("ack")}
    assert acknowledged_ids == {submit["delta"] for submit in swarm.read_history("submit")}
    assert acknowledged_ids <= list_archived_ids(swarm)


def lose_withheld_deltas(swarm, floors):
    """Destroy the members of a shard, recover it, and return the ids of the refused deltas."""
    for member in find_busiest_shard(swarm)[1]:
        swarm.simulator.kill_node(member)
    floors.append(1)
    swarm.run_for(55)
    assert approve_stalls(swarm)
    swarm.run_for(90)
    outcomes = swarm.read_history("ack") + swarm.read_history("refuse")
    assert sorted(o["delta"] for o in outcomes) == sorted(
        submit["delta"] for submit in swarm.read_history("submit")
    )
    return {refusal["delta"] for refusal in swarm.read_history("refuse")}


def test_samples_of_lost_withheld_deltas_are_submitted_again_once(start_swarm, floors):
    swarm = start_swarm(*SWARM)
    swarm.accept_delivery = lambda e: not type(e.message).__name__.startswith("FeedViews")
    swarm.run_for(60)
    withheld_ids = list_withheld_ids(swarm)
    written_tiles = {submit["tile"] for submit in swarm.read_history("submit")}
    lost_ids = lose_withheld_deltas(swarm, floors) & withheld_ids
    replaced_ids = Counter(d for submit in swarm.read_history("submit") for d in submit["replaces"])
    assert len(lost_ids & replaced_ids.keys()) > 5
    assert set(replaced_ids.values()) == {1}
    assert {tile for tile, (v, _) in swarm.read_tiles().items() if v % 10**6} >= written_tiles
    assert not count_samples(swarm)["shed"]


def test_released_samples_count_as_shed_only_if_their_delta_is_lost(start_swarm, floors):
    swarm = start_swarm(*SWARM)
    swarm.run_for(60)
    for scout in map(swarm.get_node, swarm.scout_ids):
        memory_bytes = scout.get_memory_bytes()
        exhaust_memory(swarm, scout)
        assert scout._writer.list_withheld_deltas()
        assert not any(delta.samples for delta in scout._writer.list_withheld_deltas())
        assert scout.get_memory_bytes() < memory_bytes
    shed_count = count_samples(swarm)["shed"]
    assert lose_withheld_deltas(swarm, floors)
    counts = count_samples(swarm)
    assert counts["shed"] > shed_count
    assert counts["applied"] > 0
    assert counts.pop("observed") == counts.total()


def exhaust_memory(swarm, scout):
    scout._available_memory_bytes, limit_bytes = 0, scout._available_memory_bytes
    scout._enforce_memory_limit(swarm.now)
    scout._available_memory_bytes = limit_bytes


def test_withheld_deltas_take_a_few_bytes_each_and_are_all_acknowledged(start_swarm, floors):
    """Otherwise a long outage of the tablet fills the memory, and all new samples are shed."""
    swarm = start_swarm(*SWARM, "drain_s=400")
    swarm.run_for(120)
    assert len(list_withheld_ids(swarm)) > 150
    scouts = list(map(swarm.get_node, swarm.scout_ids))
    for scout in scouts:
        exhaust_memory(swarm, scout)
        assert not scout.get_status()["is_drained"]
    shard_count = len(set(swarm.placement.tile_shards))
    assert all(len(scout._writer.list_withheld_deltas()) <= shard_count for scout in scouts)
    assert sum(scout._evidence.delta_bytes for scout in scouts) < 2000 * shard_count * len(scouts)
    swarm.run_for(60)
    floors.append(1)
    swarm.drain()
    submitted_ids = {submit["delta"] for submit in swarm.read_history("submit")}
    assert sorted(ack["delta"] for ack in swarm.read_history("ack")) == sorted(submitted_ids)
    counts = count_samples(swarm)
    assert not counts["buffered"]
    assert counts.pop("observed") == counts.total()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without a radio time, nobody copies the log of a shard that has lost its quorum",
)
def test_last_member_of_a_stalled_shard_does_not_keep_the_only_copy(start_swarm):
    swarm = start_swarm(*SWARM, "merge.send_redundant=true")
    swarm.run_for(35)
    shard, (survivor_id, *_) = find_busiest_shard(swarm)
    log = swarm.get_node(survivor_id)._service._shards[shard].log
    entries = log.read_entries(1, log.applicable_index)
    delta_ids = {str(entry.command.delta_id) for _, entry in entries if entry.command}
    delta_ids &= {record["delta"] for record in swarm.read_history("ack")}
    require_precondition(delta_ids, "the shard has acknowledged deltas")
    for node_id in set(swarm.replica_ids) - {survivor_id}:
        swarm.simulator.kill_node(node_id)
    swarm.run_for(75)
    assert delta_ids <= list_archived_ids(swarm)
