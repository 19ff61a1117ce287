from collections import Counter

import pytest

from testbed.nodes.probes import count_samples
from tilemesh.nodes.scout.node import Scout
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.protocol.messages import (
    Outcome,
    OutcomeQuery,
    ReadRequest,
    Redirect,
    Status,
    Submit,
    Unavailable,
)

DROPOUT = 'faults=[{at_s=20, kind="out_of_range", target="scouts", count=2, duration_s=30}]'
HOT_TILES = ("merge.send_redundant=true", "merge.max_base_age=2", "swarm.hotspot_drones=4")


@pytest.mark.parametrize(
    "overrides",
    [
        ("radio.duplicate=0.2", "radio.reorder=0.2"),
        (*HOT_TILES, DROPOUT),
        (DROPOUT,),
    ],
    ids=["duplication", "stale backlog", "backlog"],
)
def test_every_observed_sample_is_in_exactly_one_state(start_swarm, overrides):
    swarm = start_swarm("duration_s=55", *overrides)
    swarm.wait_until(lambda: count_samples(swarm) is not None and swarm.now >= 58)
    swarm.drain()
    counts = count_samples(swarm)
    assert counts["applied"] > 0
    assert counts["shed"] == 0
    acknowledged = [record["delta"] for record in swarm.read_history("ack")]
    sample_counts = {r["delta"]: r["sample_count"] for r in swarm.read_history("submit")}
    assert counts["applied"] == sum(sample_counts[delta] for delta in acknowledged)
    assert len(acknowledged) == sum(version for version, _ in swarm.read_tiles().values())


def test_scout_returns_with_full_memory_and_delivers_all_that_it_kept(start_swarm):
    fault = '{at_s=15, kind="out_of_range", target="scouts", duration_s=75}'
    site = ("building.width_m=48", "building.depth_m=48", "building.floors=1", "radio.range_m=200")
    drones = ("swarm.drones=4", "swarm.speed_m_s=4", "swarm.memory_bytes=750000")
    sensor = ("sensor.width=32", "sensor.height=24")
    swarm = start_swarm(*site, *drones, *sensor, "duration_s=88", f"faults=[{fault}]")
    scout = swarm.get_node(swarm.scout_ids[0])
    swarm.run_for(89)
    before, tiles = count_samples(swarm), scout._evidence.pending
    kept_tiles = {tile for tile, pending in tiles.items() if pending.novelty_m2 >= 1}
    assert before["shed"] > 0
    assert scout.get_memory_bytes() > 0.75 * swarm.plan.memory_bytes
    swarm.drain()
    after, status = count_samples(swarm), scout.get_status()
    assert after["shed"] == before["shed"]
    assert after["applied"] - before["applied"] > 0.8 * before["buffered"]
    assert kept_tiles <= swarm.read_tablet_map().keys()
    assert status["backlog_bytes"] == 0
    assert not any(pending.is_backlog for pending in tiles.values())
    submits = {e.message for e in swarm.list_deliveries(Submit) if e.t > 89}
    assert 0 < status["backlog_sent_bytes"] <= sum(len(submit.payload) for submit in submits)


def test_duplicated_deltas_and_outcomes_change_nothing(start_swarm):
    swarm = start_swarm()
    swarm.drain()
    tiles, counts = swarm.read_tiles(), count_samples(swarm)
    envelopes = swarm.list_deliveries(Submit | OutcomeQuery | Outcome)
    for envelope in envelopes:
        is_request = envelope.source in swarm.scout_ids  # Its shard may have a new leader.
        for destination in swarm.replica_ids if is_request else [envelope.destination]:
            swarm.inject(envelope.source, destination, envelope.message)
    swarm.drain()
    suppressed_count = sum(
        swarm.get_node(n).get_status()["duplicates_suppressed"] for n in swarm.replica_ids
    )
    assert suppressed_count >= sum(version for version, _ in tiles.values())
    assert (swarm.read_tiles(), count_samples(swarm)) == (tiles, counts)


def test_stale_delta_is_fitted_again_on_a_newer_base(start_swarm):
    """One delta and its offers are withheld until other scouts have outdated its base."""
    swarm = start_swarm("duration_s=50", *HOT_TILES)
    swarm.wait_until(lambda: swarm.now >= 25)
    tiles = swarm.read_tiles()
    tile, withheld = max(tiles, key=tiles.get), []

    def withhold_delta(envelope):
        message = envelope.message
        if not withheld and isinstance(message, Submit) and message.tile == tile:
            withheld.append(message)
        return not (
            withheld
            and isinstance(message, Submit | OutcomeQuery)
            and message.delta_id == withheld[0].delta_id
        )

    swarm.accept_delivery = withhold_delta
    swarm.wait_until(
        lambda: withheld and swarm.read_tiles()[tile][0] > withheld[0].base_version + 2
    )
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()

    stale, outcomes = withheld[0], [e.message for e in swarm.list_deliveries(Outcome)]
    statuses = {o.status for o in outcomes if o.delta_id == stale.delta_id}
    assert statuses & {Status.APPLIED, Status.STALE_BASE} == {Status.STALE_BASE}
    (record,) = [r for r in swarm.read_history("submit") if str(stale.delta_id) in r["replaces"]]
    submits = {str(e.message.delta_id): e.message for e in swarm.list_deliveries(Submit)}
    rebased = submits[record["delta"]]
    assert rebased.base_version > stale.base_version + 2
    assert rebased.payload != stale.payload
    assert count_samples(swarm)["shed"] == 0
    assert record["base_digest"] in {
        read["view_digest"]
        for read in swarm.read_history("read")
        if (read["node"], read["tile"], read["version"], read["status"])
        == (record["node"], tile, rebased.base_version, "ok")
    }
    assert record["delta"] in {ack["delta"] for ack in swarm.read_history("ack")}


def test_writes_resume_after_every_replica_has_restarted(start_swarm):
    fault = '{at_s=22, kind="crash", target="replicas", count=3, duration_s=45}'
    swarm = start_swarm(f"faults=[{fault}]")
    swarm.drain()
    submitted = {record["delta"] for record in swarm.read_history("submit")}
    assert submitted == {
        r["delta"] for r in swarm.read_history("ack") + swarm.read_history("refuse")
    }
    assert max(record["t"] for record in swarm.read_history("ack")) > 67


def test_request_timeout_grows_on_a_slow_radio(start_swarm):
    """No read is answered. Retries at a fast radio's interval would fill a slow one."""
    intervals_s = []
    for bitrate_kbit_s in (250, 10):
        swarm = start_swarm(
            "swarm.drones=4", "radio.loss=0", f"radio.bitrate_kbit_s={bitrate_kbit_s}"
        )
        swarm.accept_delivery = lambda e, swarm=swarm: e.destination not in swarm.scout_ids
        swarm.run_for(90)
        requests = [e for e in swarm.list_deliveries(ReadRequest) if e.source in swarm.scout_ids]
        first, second, *_ = (e.t for e in requests if e.message == requests[0].message)
        intervals_s.append(second - first)
    assert intervals_s[1] > 2 * intervals_s[0]


def test_scout_requests_no_base_older_than_its_own_acknowledged_delta(start_swarm):
    swarm = start_swarm("duration_s=40", *HOT_TILES)
    swarm.drain()
    acks = {(r["node"], r["tile"]): [] for r in swarm.read_history("ack")}
    for record in swarm.read_history("ack"):
        acks[record["node"], record["tile"]].append(record)
    requests = {
        (swarm.plan.get_node_name(e.source), e.message.tile): e.message
        for e in swarm.list_deliveries(ReadRequest)
    }
    rewritten = [key for key, records in acks.items() if len(records) > 1]
    assert rewritten
    assert all(requests[key].min_version >= acks[key][-2]["version"] for key in rewritten)


def test_silent_shard_gets_one_probe_at_a_time_and_no_repeated_payload(start_swarm):
    swarm = start_swarm("swarm.drones=4", "radio.loss=0", "duration_s=90")
    swarm.accept_delivery = lambda e: not isinstance(e.message, Outcome | Redirect)
    swarm.wait_until(lambda: len(swarm.list_deliveries(Submit)) >= 4)
    swarm.accept_delivery = lambda envelope: envelope.destination not in swarm.scout_ids
    swarm.run_for(50)
    submits = [envelope.message for envelope in swarm.list_deliveries(Submit)]
    assert len(submits) == len(set(submits))
    probe_counts = Counter(
        swarm.placement.tile_shards[envelope.message.tile]
        for envelope in swarm.list_deliveries(ReadRequest | OutcomeQuery)
        if envelope.source in swarm.scout_ids and envelope.t > swarm.now - 30
    )
    assert 0 < max(probe_counts.values()) <= 30 / 2
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()


def test_redundant_writes_await_an_unresolved_backlog_for_180_s(start_swarm, monkeypatch):
    classes, start_write = {True: set(), False: set()}, Scout._start_write

    def record_class(scout, now, tile, write_class):
        classes[bool(scout._backlog.list_tiles())].add(write_class)
        start_write(scout, now, tile, write_class)

    monkeypatch.setattr(Scout, "_start_write", record_class)
    swarm = start_swarm("duration_s=250", *HOT_TILES, DROPOUT)
    swarm.run_for(45)
    scouts = {i: swarm.get_node(i) for i in swarm.scout_ids if not swarm.get_node(i)._is_attached}
    swarm.accept_delivery = lambda e: (
        not (
            e.source in scouts
            and isinstance(e.message, Submit | OutcomeQuery)
            and swarm.placement.tile_shards[e.message.tile] == 1
        )
    )
    swarm.run_for(22)
    assert [bool(scout._backlog.list_tiles()) for scout in scouts.values()] == [True, True]
    assert WriteClass.BACKLOG in classes[True]
    assert WriteClass.REDUNDANT in classes[False] - classes[True]

    swarm.wait_until(lambda: WriteClass.REDUNDANT in classes[True] or swarm.now > 245)
    assert 230 <= swarm.now <= 245


def test_returning_scout_resumes_redundant_writes_once_its_backlog_is_resolved(start_swarm):
    swarm = start_swarm("duration_s=120", *HOT_TILES, DROPOUT)
    scouts = [swarm.get_node(scout_id) for scout_id in swarm.scout_ids]
    swarm.wait_until(lambda: any(scout._backlog.list_tiles() for scout in scouts))
    scout = next(scout for scout in scouts if scout._backlog.list_tiles())
    swarm.wait_until(lambda: not scout._backlog.list_tiles())
    deadline_s = swarm.now + 10
    swarm.wait_until(lambda: scout._writer.count_active_writes(WriteClass.REDUNDANT))
    assert swarm.now < deadline_s


def test_connected_scouts_yield_to_a_backlog_and_then_resume(start_swarm):
    swarm = start_swarm("duration_s=150", *HOT_TILES, DROPOUT)
    scouts = {scout_id: swarm.get_node(scout_id) for scout_id in swarm.scout_ids}
    swarm.wait_until(lambda: any(scout._backlog.list_tiles() for scout in scouts.values()))
    returned_ids = {n for n, scout in scouts.items() if scout._backlog.list_tiles()}

    def count_connected_submits():
        """Count them from 15 to 30 s after this call."""
        swarm.run_for(15)
        start_s = swarm.now
        swarm.run_for(15)
        submits = swarm.list_deliveries(Submit)
        return sum(e.t > start_s and e.source not in returned_ids for e in submits)

    swarm.accept_delivery = lambda e: e.source not in returned_ids or type(e.message) is not Submit
    swarm.run_for(10)
    yielding_count = count_connected_submits()
    swarm.accept_delivery = lambda envelope: True
    swarm.wait_until(lambda: not any(scout._backlog.list_tiles() for scout in scouts.values()))
    swarm.run_for(10)
    assert 0 < 2 * yielding_count < count_connected_submits()


def test_queued_reply_after_a_timeout_lets_the_scout_start_other_writes(start_swarm):
    swarm = start_swarm(*HOT_TILES)
    scout_id = swarm.scout_ids[0]
    writer = swarm.get_node(scout_id)._writer
    swarm.run_for(25)
    swarm.accept_delivery = lambda envelope: envelope.destination != scout_id
    swarm.wait_until(lambda: any(w.request and w.timeout_count for w in writer._writes.values()))
    write = next(w for w in writer._writes.values() if w.request and w.timeout_count)
    route = writer._directory.get_tile_route(write.tile)
    assert route.timeout_count
    swarm.inject(write.target, scout_id, Unavailable(write.request.request_id, queued=True))
    assert not route.timeout_count


def test_queries_become_rarer_while_the_leader_stays_busy(start_swarm):
    swarm = start_swarm()
    writer = swarm.get_node(swarm.scout_ids[0])._writer
    swarm.wait_until(writer.list_deltas)
    submit, delays_s = writer.list_deltas()[0].submit, []
    write = writer._writes[submit.tile]
    for now in 100, 120, 400:
        writer.handle_message(now, write.target, Outcome(submit.delta_id, Status.BUSY, 0))
        delays_s.append(write.deadline_s - now)
    assert [delay_s - delays_s[0] for delay_s in delays_s] == pytest.approx([0, 5, 11])
