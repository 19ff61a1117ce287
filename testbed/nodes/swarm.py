"""Real nodes in the simulator, stepped by a test that can see, drop and inject their messages."""

from pathlib import Path
from typing import NamedTuple

import msgspec

from tilemesh.model.scene_model import SceneModel
from tilemesh.network.mesh import Delivery
from tilemesh.nodes.factory import create_node
from tilemesh.nodes.mesh_node import _DECODER
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.messages import Message, Quality
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.wire import encode_message
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import Simulator
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

SMALL_SCENARIO_PATH = Path(__file__).with_name("small.toml")


class Envelope(NamedTuple):
    t: float
    source: int
    destination: int
    message: Message


def build_small_world(*overrides):
    return build_world(load_scenario(SMALL_SCENARIO_PATH, overrides))


class Swarm:
    def __init__(self, output_directory, *overrides):
        self.deliveries = []
        self.accept_delivery = lambda envelope: True
        self.model = SceneModel()
        self._injections = []
        self._should_stop = lambda: False
        options = RunOptions(node_factory=self._create_node, monitor=self._monitor)
        self.world = build_small_world(*overrides)
        self.simulator = Simulator(self.world, output_directory, options)
        self.mission = self.simulator.mission
        self.plan = self.mission.plan
        self.placement = plan_shards(self.plan)
        self.replica_ids = range(1, self.plan.replica_count + 1)
        self.scout_ids = range(self.plan.replica_count + 1, self.plan.drone_count + 1)
        self.mission.create_directory()
        for node_id in self.mission.node_ids:
            self.simulator.start_node(node_id)

    @property
    def now(self):
        return self.simulator.now

    def get_node(self, node_id):
        return self.simulator.hosts[node_id].node

    def wait_until(self, predicate):
        self._should_stop = predicate
        self.simulator.control._drained_since_s = None
        end_reason = self.simulator._run_mission(0.0)
        assert end_reason == "stopped", f"the mission ended at {self.now} s: {end_reason}"

    def run_for(self, duration_s):
        end_s = self.now + duration_s
        self.wait_until(lambda: self.now >= end_s)

    def drain(self):
        """Finish the mission, which must drain and leave every tile on the tablet in full."""
        self._should_stop = lambda: False
        self.simulator.control._drained_since_s = None
        assert self.simulator._run_mission(0.0) == "drained"
        expected = {tile: (*name, Quality.FULL) for tile, name in self.read_tiles().items()}
        assert expected
        assert self.read_tablet_map() == expected

    def close(self):
        for host in self.simulator.hosts.values():
            host.close()
        self.simulator.control.injector.close()

    def inject(self, source, destination, message):
        """Deliver a message, or arbitrary bytes, now."""
        payload = message if isinstance(message, bytes) else encode_message(message)
        self._injections.append(Delivery(source, payload))
        node = self.get_node(destination)
        node.handle_radio_frame(self.now, b"", 0.0, 0.0)
        node.poll(self.now)

    def restart_node(self, node_id, *, wipes_disk=False):
        self.simulator.kill_node(node_id)
        if wipes_disk:
            path = self.mission.get_database_path(node_id)
            for file_path in path.parent.glob(f"{path.name}*"):
                file_path.unlink()
        self.simulator.start_node(node_id)

    def list_deliveries(self, message_type):
        return [e for e in self.deliveries if isinstance(e.message, message_type)]

    def read_tiles(self):
        """Return the newest version and digest of each mapped tile on any running replica."""
        tiles = {}
        for node_id in self.simulator.hosts.keys() & self.replica_ids:
            service = self.get_node(node_id)._service
            for tile in range(self.plan.grid.tile_count):
                version = service.get_tile_version(tile)
                if version and (state := service.load_state(tile)):
                    tiles[tile] = max(tiles.get(tile, (0, 0)), (version, state.digest))
        return tiles

    def read_tablet_views(self):
        return list(TabletStore(self.simulator.hosts[TABLET_ID]._disk.database).read_views())

    def read_tablet_map(self):
        return {v.tile: (v.version, v.digest, v.quality) for v in self.read_tablet_views()}

    def read_history(self, event):
        for host in self.simulator.hosts.values():
            host.history.flush()
        paths = map(self.mission.directory.get_history_path, self.mission.names)
        lines = [line for path in paths if path.exists() for line in path.read_bytes().splitlines()]
        return [record for record in map(msgspec.json.decode, lines) if record["event"] == event]

    def _monitor(self, now, telemetry):
        for host in self.simulator.hosts.values():
            assert host.violation is None, host.violation
        return self._should_stop()

    def _create_node(self, node_id, plan, platform, now):
        node = create_node(node_id, plan, platform, now)
        handle_frame = node._mesh.handle_frame

        def handle_and_filter(now, *reception):
            if self._injections:
                return [self._injections.pop()]
            return [
                d for d in handle_frame(now, *reception) if self._record_delivery(now, node_id, d)
            ]

        node._mesh.handle_frame = handle_and_filter
        return node

    def _record_delivery(self, now, destination, delivery):
        envelope = Envelope(now, delivery.source, destination, _DECODER.decode(delivery.payload))
        is_accepted = self.accept_delivery(envelope)
        if is_accepted:
            self.deliveries.append(envelope)
        return is_accepted
