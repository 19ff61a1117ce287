"""A scripted hardware driver, and a planned mission for it to fly."""

import numpy as np
import pytest

from testbed.runtime.fakes import create_hosts
from tilemesh.hardware import FlightPhase, FlightState, Hardware, SendResult, SensorFrame
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import build_world

SITE = {"search_bounds": [[0, 0, 0], [12, 8, 3]], "floor_levels_m": [0], "entrance": [1, 1, 1]}
FRAME = SensorFrame(
    np.full((12, 16), 3, np.float32),
    np.full((12, 16, 3), 128, np.uint8),
    np.array([1.0, 1.0, 1.0]),
    np.array([[0.0, 0, 1], [-1, 0, 0], [0, -1, 0]]),
    (8.0, 8.0, 7.5, 5.5),
    6.0,
)


class ScriptedDriver(Hardware):
    def __init__(self, t=0.0, received=(), frame=FRAME, position=(1.0, 1.0, 1.0), **state):
        self.t, self.received, self.frame, self.position = t, list(received), frame, position
        self.state = FlightState(FlightPhase.FLYING, 0.0, 100.0, False)._replace(**state)
        self.transmissions, self.landing_times_s = [], []

    def get_time(self):
        return self.t

    def read_sensor(self):
        return self.frame

    def get_position(self):
        return self.position

    def get_flight_state(self):
        return self.state

    def set_waypoint(self, position, yaw_rad):
        assert np.isfinite([*position, yaw_rad]).all()

    def land(self):
        self.landing_times_s.append(self.t)

    def tune_radio(self, channel, overhears):
        pass

    def send_frame(self, transmission):
        self.transmissions.append(transmission)
        return SendResult.SENT

    def receive_frame(self, timeout_s):
        if self.received and timeout_s:
            return self.received.pop(0)
        self.t += 0.25
        return None


@pytest.fixture
def directory(tmp_path):
    scenario = parse_scenario(
        {
            "duration_s": 6,
            "drain_s": 4,
            "building": {"kind": "site", **SITE},
            "swarm": {"drones": 4},
            "radio": {"shared_channel": True, "channels": 4},
        }
    )
    plan_deployment(build_world(scenario), create_hosts(1), tmp_path, 600)
    return RunDirectory(tmp_path)
