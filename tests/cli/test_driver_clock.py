"""A driver's clock that is corrected backwards during the mission."""

import pytest

from testbed.cli.drivers import ScriptedDriver, directory  # noqa: F401
from tilemesh.hardware import run_node


@pytest.mark.parametrize("name", ["tablet", "replica-001"])
@pytest.mark.parametrize("step_s", [0, 6])
def test_node_sends_beacons_after_its_clock_steps_back(directory, name, step_s):  # noqa: F811
    send_times_s = []

    class CorrectedDriver(ScriptedDriver):
        def get_time(self):
            return self.t + 6 - step_s * (self.t >= 0.5)

        def send_frame(self, transmission):
            send_times_s.append(self.t)
            return super().send_frame(transmission)

        def receive_frame(self, timeout_s):
            self.t += 0.02

    run_node(directory.path, name, CorrectedDriver())
    assert any(1 < t < 6 for t in send_times_s)
