"""Each node's real `Navigation`, airframe and sensor, on an ideal mesh and without mapping.

A link exists wherever the scenario's radio is in range. It loses nothing, and nodes notice it
at the next beacon. Of the faults, only `destroy` applies.
"""

import math
import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import numpy as np
from scipy.sparse.csgraph import connected_components, shortest_path

from tilemesh.network.link.link_context import LinkContext
from tilemesh.network.mesh import Neighbour
from tilemesh.nodes.feed_messages import Announcement, Credit
from tilemesh.nodes.navigation.messages import Passages, Swath
from tilemesh.nodes.navigation.navigation import Navigation
from tilemesh.nodes.priority_region import RegionDispatcher, ScoutState, TaskStatus
from tilemesh.protocol.flight_order import decode_order
from tilemesh.protocol.hardware import FlightPhase, FlightState
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.radio import HOME_CHANNEL_COUNT
from tilemesh.replication.wire import encode_message
from tilemesh.world.motion.drone import Capture, Drone
from tilemesh.world.radio.site import RadioSite

_BEACON_INTERVAL_S = 2.0
_BROADCAST_OVERHEAD_BYTES = 28
_BROADCAST_DECODER = msgspec.msgpack.Decoder(Passages | Swath)
_TABLET_STATE = FlightState(FlightPhase.LANDED, 0.0, 0.0, has_autopilot=True)


class Node:
    """The platform and the mesh of one `Navigation`."""

    localizer, is_launch_boot = None, False
    max_broadcast_bytes = 238

    def __init__(self, swarm, node_id):
        self.swarm, self.node_id, self.t = swarm, node_id, 0.0
        self.random = random.Random(swarm.random.random())
        self.drone = Drone(swarm.world, node_id, emit=self._record) if node_id else None
        self.is_relay = swarm.plan.get_role(node_id) != "scout"
        self.neighbours, self.attached_ids, self.captures = [], [], []
        self.routed_ids, self.is_search_blocked = set(), False
        self.shared_value = b""
        self.start_navigation()

    def start_navigation(self):
        """Called again, this is a restart that takes no time."""
        self.navigation = Navigation(
            SimpleNamespace(
                node_id=self.node_id,
                plan=self.swarm.plan,
                team_plan=self.swarm.plan,
                platform=self,
                mesh=self,
                reporter=self,
                is_order_confirmed=True,
                send_message=self.send_message,
            )
        )

    def _record(self, record):
        if isinstance(record, Capture):
            self.captures.append(record)

    def run_step(self, t):
        if self.drone and (frame_s := self.drone.next_frame_s) <= t:
            self.t = max(self.t, frame_s)
            self.navigation.handle_sensor_frame(self.t, self.drone.pop_frame(self.t))
        self.t = t
        self.navigation.poll(t, is_memory_low=False)

    def get_activity(self):
        return self.navigation.get_status().get("activity")

    def charge_operations(self, operation_count):
        self.swarm.operation_count += operation_count

    def get_position(self):
        return self.drone.estimate_position(self.t) if self.drone else self.swarm.plan.entrance

    def get_flight_state(self):
        return self.drone.get_flight_state(self.t) if self.drone else _TABLET_STATE

    def set_waypoint(self, position, yaw_rad):
        self.drone.set_waypoint(self.t, position, yaw_rad)

    def land(self):
        self.drone.land(self.t)

    def list_neighbours(self):
        return self.neighbours

    def has_route(self, relay):
        return relay in self.routed_ids

    def count_attached_scouts(self):
        return len(self.attached_ids)

    def locate_mobile_scouts(self):
        return [self.swarm.launched_nodes[n].get_position() for n in self.attached_ids]

    def get_announcement(self, tablet_id):
        return Announcement(0, Credit(1, 1, True, self.swarm.has_permit, 1)).encode()

    def get_shared_value(self):
        return self.shared_value

    def report_to_gateway(self, now):
        pass

    def get_uplink(self):
        connected = [item for item in self.neighbours if item.tablet_cost < math.inf]
        return min(connected, key=lambda item: (item.tablet_cost, item.distance_m), default=None)

    def get_gateway(self):
        nearest = min(self.neighbours, key=lambda item: item.distance_m, default=None)
        return nearest.node_id if nearest and not self.is_relay else None

    def get_load(self):
        return 0.0

    def get_saturation(self):
        return 0.0

    def set_relaying(self, now, is_relay):
        self.is_relay = is_relay

    def set_search_blocked(self, is_blocked):
        self.is_search_blocked = is_blocked

    def broadcast(self, now, payload, receivers):
        self.swarm.broadcasts.append((self.node_id, payload, receivers))
        return True

    def send_message(self, now, destination, message, traffic_class=None, **options):
        self.swarm.messages.append((self.node_id, destination, message))
        self.swarm.message_sizes.append(len(encode_message(message)))
        return True


class Swarm:
    """Deleting an entry of `nodes` destroys that drone, or turns the tablet off."""

    def __init__(self, world, seed=0, plan=None):
        self.world, self.plan, self.t = world, plan or world.create_mission_plan(b""), 0.0
        self.random = random.Random(f"{world.scenario.seed}/{seed}")
        self.has_permit = False
        self.operation_count, self.messages, self.message_sizes = 0, [], []
        self.collision_times_s, self.broadcasts, self.broadcast_air_bytes = {}, [], Counter()
        self.launched_nodes = [Node(self, index) for index in range(self.plan.drone_count + 1)]
        self.nodes = dict(enumerate(self.launched_nodes))
        self._site, self.beacon_s = RadioSite(world), 0.0
        self.regions = RegionDispatcher(self.plan, 0.0, self.nodes[TABLET_ID].send_message)
        drone_ids = range(1, self.plan.drone_count + 1)
        self._destruction_times_s = {
            node_id: fault.at_s + self.random.uniform(0, fault.spread_s)
            for fault in world.scenario.faults
            if fault.kind == "destroy"
            for node_id in self.random.sample(drone_ids, min(fault.count, len(drone_ids)))
        }

    def issue_order(self, order):
        tablet = self.nodes[TABLET_ID]
        issued = decode_order(tablet.shared_value).create_successor(self.t, order)
        tablet.shared_value = issued.encode()

    def list_drones(self):
        return [node for node in self.nodes.values() if node.drone]

    def is_at_rest(self):
        """Autopilots never rest, and do not count."""
        states = (node.get_flight_state() for node in self.list_drones())
        return all(state.phase > FlightPhase.FLYING or state.has_autopilot for state in states)

    def run_until(self, condition, timeout_s):
        """Return whether `condition()` became true within `timeout_s`."""
        end_s = self.t + timeout_s
        while self.t < end_s:
            self._run_step()
            if condition():
                return True
        return False

    def _run_step(self):
        self.t = t = self.t + 1 / self.world.scenario.sensor.rate_hz
        if t >= self.beacon_s:
            self.beacon_s = t + _BEACON_INTERVAL_S
            self._update_links()
        self.regions.poll(t, self._locate_scouts)
        self._deliver_broadcasts()
        messages, self.messages = self.messages, []
        for source, destination, message in messages:
            if isinstance(message, TaskStatus):
                self.regions.handle_status(t, source, message)
            elif destination in self.nodes:
                self.nodes[destination].navigation.handle_message(t, source, message)
        for node_id, node in list(self.nodes.items()):
            node.run_step(t)
            if node.drone and node.drone.collision_s <= t:
                self.collision_times_s[node_id] = node.drone.collision_s
            if node_id in self.collision_times_s or t >= self._destruction_times_s.get(
                node_id, math.inf
            ):
                del self.nodes[node_id]

    def _deliver_broadcasts(self):
        """A broadcast has no retries, so it is lost at the scenario's rate."""
        radio, broadcasts, self.broadcasts = self.world.scenario.radio, self.broadcasts, []
        if not broadcasts:
            return
        positions = np.array([node.get_position() for node in self.launched_nodes])
        link = SimpleNamespace(
            channel_count=min(radio.channels, HOME_CHANNEL_COUNT),
            tablet_ids=self.plan.tablet_ids,
            scout_ids=self.plan.scout_ids,
        )
        channels = np.array([LinkContext.get_channel(link, n) for n in range(len(positions))])
        for source, payload, receivers in broadcasts:
            message = _BROADCAST_DECODER.decode(payload)
            used_channels = np.unique(channels[list(receivers)])
            air_bytes = len(used_channels) * (len(payload) + _BROADCAST_OVERHEAD_BYTES)
            self.broadcast_air_bytes[type(message).__name__] += air_bytes
            is_heard = self._measure_distances(positions, source) <= radio.range_m
            for node_id in np.flatnonzero(is_heard & np.isin(channels, used_channels)).tolist():
                if node_id in self.nodes and self.random.random() >= radio.loss:
                    self.nodes[node_id].navigation.handle_message(self.t, source, message)

    def _measure_distances(self, positions, source):
        """Return the radio distance of each node, and inf for `source`."""
        radio = self.world.scenario.radio
        distances_m = self._site.compute_radio_distances(np.array(positions), source)
        for other in np.flatnonzero(distances_m <= radio.range_m) if radio.model == "walls" else ():
            wall_count = self._site.count_walls(tuple(positions[source]), tuple(positions[other]))
            distances_m[other] += radio.wall_penalty_m * wall_count
        distances_m[source] = np.inf
        return distances_m

    def _locate_scouts(self):
        scouts = (node for node in self.list_drones() if node.get_uplink() and not node.is_relay)
        return {
            node.node_id: ScoutState(node.get_position(), node.get_flight_state().remaining_s)
            for node in scouts
        }

    def _update_links(self):
        nodes, radio = self.launched_nodes, self.world.scenario.radio
        positions = [node.get_position() for node in nodes]
        phases = [node.get_flight_state().phase for node in nodes]
        distances_m = np.full((len(nodes), len(nodes)), np.inf)
        for relay in (node_id for node_id, node in self.nodes.items() if node.is_relay):
            distances_m[relay] = self._measure_distances(positions, relay)
        is_heard = distances_m <= radio.range_m
        costs = shortest_path(is_heard, indices=TABLET_ID, unweighted=True)
        is_relayed = is_heard & is_heard.T
        is_relayed[TABLET_ID] = is_relayed[:, TABLET_ID] = False
        _, components = connected_components(is_relayed)
        for node_id, node in self.nodes.items():
            node.routed_ids = set(np.flatnonzero(components == components[node_id]).tolist())
            node.attached_ids, node.neighbours = (
                [],
                [
                    Neighbour(
                        node_id=relay,
                        position=positions[relay],
                        is_landed=phases[relay] > FlightPhase.FLYING,
                        distance_m=distances_m[relay, node_id],
                        cost=1.0,
                        received_at=self.t,
                        tablet_cost=costs[relay],
                        is_search_blocked=nodes[relay].is_search_blocked,
                    )
                    for relay in np.flatnonzero(is_heard[:, node_id]).tolist()
                ],
            )
        for node_id, node in self.nodes.items():
            heard_values = (nodes[item.node_id].shared_value for item in node.neighbours)
            node.shared_value = max(node.shared_value, *heard_values, b"")
            if (gateway := node.get_gateway()) is not None:
                self.nodes[gateway].attached_ids.append(node_id)
