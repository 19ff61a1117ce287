"""The driver loop on simulated devices, under the limits of memory and compute.

Node processes and the simulator use it. A node that exceeds a limit, raises or collides is never
called again.
"""

import math
import traceback
from collections.abc import Callable
from contextlib import suppress

import msgspec

from tilemesh.nodes.mesh_node import SENSOR_PIXEL_BYTES
from tilemesh.nodes.navigation.roles import ExploringScout
from tilemesh.nodes.scout.handover import RetainedTile
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.flight_log import LegPublisher, resume_drone
from tilemesh.runtime.json_files import replace_file
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_loop import NodeLoop
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.radio_port import LimitError, RadioPort
from tilemesh.runtime.simulated_devices import SimulatedDrone


class NodeHost(NodeLoop):
    def __init__(
        self,
        mission: Mission,
        node_id: int,
        now: float,
        *,
        seed: str,
        disk: SqliteDisk | None,
        publish: Callable[[bytes], None] = lambda line: None,
        publish_leg: LegPublisher | None = None,
        are_records_durable: bool = False,
        waited_s: float = 0.0,
        follows_unmeasured_outage: bool = False,
    ) -> None:
        """`publish` gets each telemetry line, and `publish_leg` replaces `positions.set_leg`.

        `are_records_durable` fsyncs the line files; the last two are those of `Platform`.
        """
        plan, scenario = mission.get_node_plan(node_id, now), mission.scenario
        name = mission.names[node_id]
        self._mission, self._publish = mission, publish
        self._has_limits = plan.get_role(node_id) != "tablet"
        self._sensor_bytes = scenario.sensor.width * scenario.sensor.height * SENSOR_PIXEL_BYTES
        operation_time_s = 1e-6 / plan.compute_mflop_s if self._has_limits else 0.0
        platform = NodePlatform(
            name, seed, disk, plan.get_start_position(node_id), operation_time_s, plan.mission_id
        )
        platform.now, platform.waited_s = now, waited_s
        platform.follows_unmeasured_outage = follows_unmeasured_outage
        launch_s = plan.get_launch_time_s(node_id) if self._has_limits else 0.0
        platform.is_launch_boot = now <= launch_s
        self._drone, devices, self._collision_s = None, None, math.inf
        if self._has_limits:
            self._drone = resume_drone(mission, node_id, now, are_records_durable, publish_leg)
            platform.flight = devices = SimulatedDrone(self._drone, platform)
        super().__init__(
            mission.directory,
            plan,
            node_id,
            mission.node_factory,
            platform,
            devices,
            RadioPort(mission.plan, scenario.radio, seed),
            disk,
            are_records_durable,
        )
        self._handle_device_change()
        try:
            self._create_node(now)
            self._import_evidence(now)
        except Exception as error:
            self._stop(now, error)

    def run_tablet_hook(self, get_time: Callable[[], float]) -> None:
        if (hook := self._mission.options.tablet_hook) and not self._has_limits:
            self.start_hook(hook, get_time)

    def run_until(self, until_s: float) -> None:
        """Do the work that is due before `until_s`."""
        while self.wake_s < until_s:
            self.advance(self.wake_s)

    def advance(self, now: float) -> None:
        if now >= self._collision_s:  # The fault injector removes the node and its disk.
            self.history.flush()
            self.wake_s = math.inf
            return
        try:
            NodeLoop.advance(self, now)
        except Exception as error:
            self._stop(now, error)

    def suspend(self, until_s: float) -> None:
        """Do nothing before `until_s`, as a stopped process would."""
        self.blocked_until = max(self.blocked_until, until_s)
        self.wake_s = max(self.wake_s, until_s)

    def shut_down(self, now: float, has_mission_ended: bool = True) -> None:
        """End this boot in order."""
        if self.violation is None:
            try:
                self._export_evidence(now)
                self.write_last_telemetry(now)
            except Exception as error:
                self._stop(now, error)
        self.close(has_mission_ended)

    def _export_evidence(self, now: float) -> None:
        """The drone stays on through a handover, so a file stands for its memory until then."""
        mission = self._mission
        if mission.is_handed_over(self.node_id, now) and isinstance(self.node, ExploringScout):
            data = msgspec.msgpack.encode(self.node.export_evidence())
            with suppress(OSError):
                (path := mission.get_handover_path(self.node_id)).parent.mkdir(exist_ok=True)
                replace_file(path, data)

    def _import_evidence(self, now: float) -> None:
        """Without a readable file, the boot has no samples, as after a crash."""
        if not isinstance(self.node, ExploringScout):
            return
        path = self._mission.get_handover_path(self.node_id)
        try:
            data = path.read_bytes()
            path.unlink()
        except OSError:
            return
        self.node.import_evidence(now, msgspec.msgpack.decode(data, type=list[RetainedTile]))
        self._finish_call(now)

    def _check_memory(self, now: float) -> None:
        if not self._has_limits:
            return
        memory_bytes = self.node.get_memory_bytes() + self._port.waiting_bytes
        if self.sensor_s <= now:
            memory_bytes += self._sensor_bytes
        if memory_bytes > self.counters.peak_memory_bytes:
            self.counters.peak_memory_bytes = int(memory_bytes)
            if memory_bytes > (limit := self._plan.memory_bytes):
                raise LimitError(
                    f"used {memory_bytes} bytes of memory; swarm.memory_bytes is {limit}"
                )

    def _handle_device_change(self) -> None:
        if (drone := self._drone) is not None:
            self.sensor_s, self._collision_s = drone.next_frame_s, drone.collision_s
            self.counters.sensor_frames_shed = drone.shed_frame_count

    def _publish_telemetry(self, line: bytes) -> None:
        self._publish(line)

    def _stop(self, now: float, error: Exception) -> None:
        reason = str(error)
        if not isinstance(error, LimitError):
            reason = f"raised {error!r}\n{''.join(traceback.format_exception(error))}"
        self.violation = f"{self._name} was stopped at {now:.3f} s: it {reason}"
        self._write_telemetry(now, {}, is_running=False)
        self.close()
