"""The frames of a mission: those of the flight plan, or those that steered drones logged."""

from typing import Final

import msgspec
import numpy as np

from tilemesh.graphics.pinhole import compute_rotation
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.runtime.line_files import LineTail
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.arrays import FloatArray
from tilemesh.world.motion.drone import Capture, FlightRecord
from tilemesh.world.world import World

_decode_record: Final = msgspec.json.Decoder(FlightRecord).decode


class PlannedFrames:
    def __init__(self, world: World) -> None:
        self._world = world
        self.times_s: dict[int, FloatArray] = {
            node_id: world.get_frame_times(node_id) for node_id in world.flight_plan.flights
        }
        """By node id, ascending. `render_frame` takes an index into these."""

    def read_new_frames(self) -> None:
        """Extend `times_s`. Planned frames are all known before the launch."""

    def render_frame(self, node_id: int, index: int, noisy: bool) -> SensorFrame:
        return self._world.render_frame(node_id, index, noisy)

    def get_pose(self, node_id: int, index: int) -> tuple[FloatArray, FloatArray]:
        """Return the true position and rotation of a frame."""
        return self._world.flight_plan.flights[node_id].get_pose(self.times_s[node_id][index])


class LoggedFrames(PlannedFrames):
    """Follows the flight logs of a run. A drone with an autopilot keeps its planned frames.

    Node ids are those of `protocol.site_plan`.
    """

    def __init__(self, world: World, directory: RunDirectory) -> None:
        super().__init__(world)
        get_name = world.create_site_plan().get_node_name
        worlds = map(world.select_sortie, range(len(world.launches)))
        self._sources = {
            item.launch.sortie.drone_offset + node_id: (item, node_id)
            for item in worlds
            for node_id in filter(item.is_steered, item.flight_plan.flights)
        }
        node_ids = list(self._sources)
        self._tails = {n: LineTail(directory.get_flight_log_path(get_name(n))) for n in node_ids}
        self._captures: dict[int, list[Capture]] = {node_id: [] for node_id in node_ids}
        self.times_s |= dict.fromkeys(node_ids, np.empty(0))

    def read_new_frames(self) -> None:
        for node_id, tail in self._tails.items():
            records = map(_decode_record, tail.read_new_lines())
            if captures := [record for record in records if isinstance(record, Capture)]:
                self._captures[node_id] += captures
                self.times_s[node_id] = np.append(self.times_s[node_id], [c.t for c in captures])

    def render_frame(self, node_id: int, index: int, noisy: bool) -> SensorFrame:
        if node_id not in self._captures:
            return super().render_frame(node_id, index, noisy)
        return self._captures[node_id][index].render_frame(*self._sources[node_id], noisy)

    def get_pose(self, node_id: int, index: int) -> tuple[FloatArray, FloatArray]:
        if node_id not in self._captures:
            return super().get_pose(node_id, index)
        capture = self._captures[node_id][index]
        return np.array(capture.position), compute_rotation(capture.yaw_rad)
