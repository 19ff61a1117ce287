"""Hosts of simulated nodes across a reboot, and across the sorties of a site."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from testbed.missions.incidents import SORTIE_OVERRIDES, list_sorties, load_incident
from testbed.runtime.clocks import advance_system_clock, are_ports_free
from testbed.runtime.collection import append_boot, write_result
from testbed.runtime.fakes import create_hosts, create_options, create_world, wait_until
from testbed.runtime.hosts import POSITIONS, Hosts, Talker
from tilemesh.hardware import UdpRadio
from tilemesh.runtime.deployment.collection import collect_run
from tilemesh.runtime.deployment.deployment import plan_deployment, write_configs
from tilemesh.runtime.deployment.host_time import HOST_TIME_NAME, read_host_record
from tilemesh.runtime.deployment.node_config import list_addresses
from tilemesh.runtime.deployment.time_query import query_mission_time
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import build_world

OUTAGE_S = 240


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_nodes_learn_that_the_time_lacks_an_outage_of_all_hosts(
    tmp_path, monkeypatch, has_rebooted
):
    create_talker = Talker.__init__

    def record_outage(self, node_id, plan, platform, now):
        platform.record_event("outage", int(platform.follows_unmeasured_outage))
        create_talker(self, node_id, plan, platform, now)

    monkeypatch.setattr(Talker, "__init__", record_outage)
    with closing(Hosts(tmp_path)) as hosts:
        for index in range(3):
            hosts.start_host(index)
        hosts.wait_for_frames(range(7), 5)
        hosts.close()
        wait_until(lambda: are_ports_free(hosts.config))
        for index in range(3):
            advance_system_clock(hosts.run.path / "configs" / f"host-{index}.json", OUTAGE_S)
        record_path = hosts.run.path / HOST_TIME_NAME
        for index in range(3):  # They share the directory, and so the record.
            if has_rebooted:
                record_path.unlink()
            hosts.start_host(index)
            node_id = hosts.config.node_hosts.index(index)
            wait_until(lambda n=node_id: len(hosts.run.list_events(n, "process")) > 1)
            wait_until(record_path.exists)
        wait_until(lambda: all(len(hosts.run.list_events(n, "outage")) > 1 for n in range(7)))
    for node_id in range(7):
        flags = [event["tile"] for event in hosts.run.list_events(node_id, "outage")]
        assert flags == [False, has_rebooted]
    assert (read_host_record(hosts.run).outage_at_s is not None) == has_rebooted


def test_hosts_of_two_sorties_do_not_share_an_air(tmp_path):
    with closing(Hosts(tmp_path)) as hosts:
        hosts.start_host(0)
        addresses, plan = list_addresses(hosts.config), hosts.run.read_plan()
        wait_until(lambda: query_mission_time(addresses, plan.key) is not None)
        plan = replace(plan, drone_count=9, sortie=replace(plan.sortie, number=1))
        later = RunDirectory(tmp_path / "later")
        later.create(hosts.run.read_scenario(), hosts.run.read_plan())
        later.write_plan(plan)
        write_configs(later, plan, replace(hosts.config, node_hosts=(0, *[1] * 9)))
        with closing(UdpRadio(later.path / "configs" / f"{plan.get_node_name(9)}.json")) as radio:
            end_s = radio.get_time() + 2
            while radio.get_time() < end_s:
                radio.exchange([], POSITIONS[0])
                assert radio._air._remote is None
        assert query_mission_time(addresses, hosts.config.key) is not None


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a UdpRadio that starts alone takes the mission time from its system clock",
)
def test_radio_that_starts_alone_with_a_fast_clock_skips_no_time(tmp_path):
    world = create_world(6000, positions=POSITIONS)
    plan_deployment(world, create_hosts(1), tmp_path, 0, create_options({}))
    advance_system_clock(path := tmp_path / "configs" / "tablet.json", OUTAGE_S)
    with closing(UdpRadio(path)) as radio:
        assert radio.get_time() < OUTAGE_S


def test_death_of_all_hosts_in_the_last_sortie_makes_the_run_invalid(tmp_path):
    sorties = list_sorties([200], [0])
    world = build_world(load_incident(*SORTIE_OVERRIDES, "duration_s=3600", sorties=sorties))
    plans = [world.select_sortie(number).create_mission_plan(b"key") for number in (0, 1)]
    (host := RunDirectory(tmp_path / "host")).create(world.scenario, plans[0])
    host.write_plan(plans[1])
    for boot, (plan, times_s) in enumerate(zip(plans, (range(100), range(200, 231)), strict=True)):
        for name in plan.list_names(plan.node_ids):
            append_boot(host, boot, times_s, name)
    write_result(host, "host-0", end_s=100, end_reason="stopped")
    record = collect_run([host.path], tmp_path / "run")
    assert (record.valid, record.end_reason, record.end_s) == (False, "interrupted", 230)
