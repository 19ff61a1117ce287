"""Measures a mission that loses drones at random times."""

from typing import NamedTuple

from testbed.independent.observations import load_observations
from testbed.missions.flights import list_violations
from tilemesh.evaluation.reports.diagnosis import list_stalled_shards
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate


class AttritionResult(NamedTuple):
    lost_replica_count: int
    acknowledged: int
    stalled_shards: list[str]
    violations: list[str]

    def list_failures(self):
        return self.stalled_shards + self.violations


def measure_attrition(world, output_directory):
    simulate(world, output_directory)
    directory, observations = RunDirectory(output_directory), load_observations(output_directory)
    nodes = read_node_series(directory, directory.read_plan())
    return AttritionResult(
        len(observations.list_replica_faults({"destroy"})),
        len(observations.select_events("ack")),
        list(map(str, list_stalled_shards(directory, directory.read_run(), nodes, ()))),
        list_violations(observations),
    )
