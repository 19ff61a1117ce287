"""What all nodes of one run share, and the preparation of the run directory."""

import sqlite3
from collections.abc import Iterable, Sequence
from contextlib import closing
from pathlib import Path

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
        self.world = world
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
        """The nodes that earlier sorties' faults have destroyed."""
        end_s = self.scenario.duration_s + self.scenario.drain_s
        self.air = Air(
            radio, self.links, min(end_s, world.launch.idle_s) - self.start_s, self.start_s
        )

    def create_directory(self) -> None:
        """Create the run directory with every node's initialized disk."""
        self.directory.create(self.scenario, self.plan)
        self.create_node_disks(self.node_ids)

    def create_node_disks(self, node_ids: Sequence[int]) -> None:
        initialize_disk = self.options.disk_initializer or initialize_node_disk
        for node_id in node_ids:
            self.directory.get_node_directory(self.names[node_id]).mkdir()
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

    def open_disk(self, node_id: int, use_fsync: bool) -> SqliteDisk | None:
        return open_node_disk(self.directory, self.plan, node_id, use_fsync)
