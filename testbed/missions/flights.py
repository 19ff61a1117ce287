"""Simulates a mission with a chosen fault target, and taps the scouts' messages."""

from pathlib import Path
from unittest import mock

from testbed.independent.observations import load_observations
from testbed.independent.violations import find_violations
from tilemesh.nodes.factory import create_node
from tilemesh.nodes.mesh_node import _DECODER
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world


class MessageTap:
    """Sees what every scout sends and receives. The default changes nothing."""

    def record_sent(self, now, scout_id, message):
        pass

    def accept_delivery(self, now, scout_id, source_id, message):
        return True

    def create_node(self, node_id, plan, platform, now):
        node = create_node(node_id, plan, platform, now)
        if plan.get_role(node_id) == "scout":
            self._intercept_mesh(node_id, node._mesh)
        return node

    def _intercept_mesh(self, scout_id, mesh):
        send, handle_frame = mesh.send, mesh.handle_frame

        def record_and_send(now, destination, payload, *arguments, **keywords):
            self.record_sent(now, scout_id, _DECODER.decode(payload))
            return send(now, destination, payload, *arguments, **keywords)

        def handle_and_filter(now, *reception):
            return [
                delivery
                for delivery in handle_frame(now, *reception)
                if self.accept_delivery(now, scout_id, delivery[0], _DECODER.decode(delivery[1]))
            ]

        mesh.send, mesh.handle_frame = record_and_send, handle_and_filter


def build_small_world(*overrides):
    return build_world(load_scenario(Path(__file__).with_name("small.toml"), overrides))


def simulate_fault(world, output_directory, target_ids, tap, monitor=None):
    """Simulate `world` with every fault aimed at `target_ids`, and return the observations."""
    options = RunOptions(node_factory=tap.create_node, monitor=monitor)
    with mock.patch("tilemesh.runtime.faults.injector.select_targets", return_value=target_ids):
        simulate(world, output_directory, options)
    return load_observations(output_directory)


def list_violations(observations):
    """Return the first message of each independent check that fails."""
    return [f"{name}: {messages[0]}" for name, messages in find_violations(observations).items()]
