"""What all nodes of one run share, and the preparation of the run directory."""

import sqlite3
from collections.abc import Iterable, Sequence
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from tilemesh.nodes.factory import create_node, initialize_node_disk
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.node_files import open_node_disk
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.radio_models import load_radio_model
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.motion.positions import SwarmPositions
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.links import Links
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World


class Mission:
    def __init__(
        self, world: World, plan: MissionPlan, output_directory: str | Path, options: RunOptions
    ) -> None:
        """`plan` has every sortie that joins that of `world`; see `get_node_plan`."""
        self.world = world
        numbers = (item.sortie.number for item in plan.joined)
        self._joined_worlds = {number: world.select_sortie(number) for number in numbers}
        self.scenario = world.scenario
        self.plan = plan
        self.options = options
        self.directory = RunDirectory(output_directory)
        self.node_factory = options.node_factory or create_node
        self.node_ids = plan.node_ids
        self.names = [plan.get_node_name(node_id) for node_id in self.node_ids]
        self.positions = SwarmPositions(world)
        self.site = RadioSite(world)
        radio_model = load_radio_model(self.scenario.radio.model)(self.scenario, self.site)
        radio = self.scenario.radio
        self.links = Links(radio, self.site.parameters, self.positions.get_positions, radio_model)
        self.host_interval_s = radio.host_interval_ms / 1000
        self.start_s = plan.sortie.start_s
        self.destroyed_names: set[str] = set()
        """The nodes that earlier sorties have lost."""
        end_s = self.scenario.duration_s + self.scenario.drain_s
        self.air = Air(
            radio, self.links, min(end_s, world.launch.idle_s) - self.start_s, self.start_s
        )

    def get_node_plan(self, node_id: int, now: float) -> MissionPlan:
        """A drone keeps the plan of its launch. A tablet gets a new one with each sortie."""
        joined, _ = self.plan.locate_node(node_id)
        launch_s = (joined.sortie if joined else self.plan.sortie).launch_s
        return self.plan.select_launched(now if node_id in self.plan.tablet_ids else launch_s)

    def locate_drone(self, node_id: int) -> tuple[World, int]:
        """Return the world of the drone's own sortie, and its id there."""
        joined, own_id = self.plan.locate_node(node_id)
        return self._joined_worlds[joined.sortie.number] if joined else self.world, own_id

    def record_joined_sortie(self, number: int) -> None:
        """Store its plan. That is replaced if its own logs begin."""
        plan = self._joined_worlds[number].create_mission_plan(self.plan.key)
        self.directory.write_plan(replace(plan, sortie=replace(plan.sortie, has_logs=False)))

    def create_directory(self) -> None:
        """Create the run directory with every node's initialized disk."""
        self.directory.create(self.scenario, self.plan)
        self.create_node_disks(self.node_ids)

    def create_node_disks(self, node_ids: Sequence[int]) -> None:
        initialize_disk = self.options.disk_initializer or initialize_node_disk
        for node_id in node_ids:
            self.directory.get_node_directory(self.names[node_id]).mkdir(exist_ok=True)
        for node_id in self.filter_disk_owners(node_ids):
            path = self.get_database_path(node_id)
            try:
                with closing(SqliteDisk(path, flash_bytes=None, use_fsync=False)) as disk:
                    initialize_disk(node_id, self.plan, disk)
                    disk.sync()
            except sqlite3.OperationalError as error:
                raise ScenarioError(f"cannot write {path}: {error}") from error

    def filter_disk_owners(self, node_ids: Iterable[int]) -> list[int]:
        return [node_id for node_id in node_ids if self.plan.get_role(node_id) != "scout"]

    def get_database_path(self, node_id: int) -> Path:
        return self.directory.get_database_path(self.names[node_id])

    def is_handed_over(self, node_id: int, now: float) -> bool:
        """Return whether a drone that ends at `now` restarts with its own sortie's logs."""
        joined, _ = self.plan.locate_node(node_id)
        has_next_logs = self.world.launch.next_start_s < self.scenario.duration_s
        return (
            bool(joined and joined.replica_count) and has_next_logs and now >= self.plan.radio_end_s
        )

    def get_handover_path(self, node_id: int) -> Path:
        return self.directory.get_node_directory(self.names[node_id]) / "handover.msgpack"

    def open_disk(self, node_id: int, use_fsync: bool) -> SqliteDisk | None:
        return open_node_disk(self.directory, self.plan, node_id, use_fsync)
