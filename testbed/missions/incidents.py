"""Flies variants of a small incident."""

from contextlib import closing
from pathlib import Path
from unittest import mock

import msgspec

from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.faults.injector import FaultInjector
from tilemesh.runtime.options import DEFAULT_OPTIONS, RunOptions
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario, parse_scenario
from tilemesh.world.world import build_world

SORTIE_OVERRIDES = (
    "building.entrances=2",
    "swarm.navigation=explore",
    "swarm.drones=7",
    "swarm.hotspot_drones=0",
    "swarm.radio_time_s=80",
    "merge.send_redundant=false",
)


def list_sorties(start_times_s, entrances):
    """Their sizes differ, and so do their shards and the ids of further tablets."""
    return [
        {"at_s": at_s, "entrance": entrance, "drones": 8 - index % 2, "replicas": 6 - index % 2}
        for index, (at_s, entrance) in enumerate(zip(start_times_s, entrances, strict=True))
    ]


def load_incident(*overrides, **keys):
    """`keys` replace top-level keys, such as `faults`."""
    scenario = load_scenario(Path(__file__).with_name("incident.toml"), overrides)
    return parse_scenario(msgspec.to_builtins(scenario) | keys)


def simulate_incident(output_directory, *overrides, options=DEFAULT_OPTIONS, **keys):
    run = simulate(build_world(load_incident(*overrides, **keys)), output_directory, options)
    assert run.valid, run.invalid_reasons
    assert not run.violations
    return RunDirectory(output_directory)


def patch_landings(entrance):
    """Every drone counts as landed at `entrance`. With None, every disk ends with its radio."""
    target = "tilemesh.runtime.faults.injector.find_landing_entrance"
    return mock.patch(target, return_value=entrance)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        (value,) = file.read(1)
        file.seek(offset)
        file.write(bytes([value ^ 0x10]))


def keep_destroyed_logs():
    """Let the audit verify reads of deltas that were destroyed before their acknowledgement.

    The saved logs count as no copy of an acknowledged delta.
    """
    damage_disk = FaultInjector._damage_disk

    def save_and_damage_disk(injector, index, node_id):
        if injector._events[index].fault.kind == "destroy":
            injector._lost_logs.save_logs(injector._mission.names[node_id])
        damage_disk(injector, index, node_id)

    return mock.patch.object(FaultInjector, "_damage_disk", save_and_damage_disk)


def create_recovering_options(output_directory):
    """The operator of tablet 0 approves every recovery that it offers."""
    tablets = []

    def record_tablet(node, *_):
        if node._context.node_id == TABLET_ID:
            tablets.append(node)

    def approve_recoveries(t, telemetry):
        with closing(RunDirectory(output_directory).open_database("tablet")) as database:
            stalls = TabletStore(database).read_status().stalls
        tablets[-1].approve_recoveries([stall.recovery_id for stall in stalls])

    return RunOptions(monitor=approve_recoveries, tablet_hook=record_tablet)


def read_last_status(directory, name):
    return directory.read_final_telemetry(name)[-1].status


def list_acknowledgement_times(directory):
    records = (r for name in directory.list_clients() for r in directory.read_history(name))
    return sorted(record["t"] for record in records if record["event"] == "ack")
