import subprocess
import sys

SCRIPT = """
from numba.core.dispatcher import Dispatcher
from testbed.localization.flights import DRIFT
from testbed.localization.flights import build_flight_world, displace_scout, fly_scouts
from tilemesh.localization.warm_up import load_localization_kernels

world = build_flight_world(*DRIFT, "duration_s=40")
displace_scout(world, 4, 15, yaw_rad=0.7)
world.render_frame(4, 0)
load_localization_kernels()
Dispatcher._compile_for_args = None
assert fly_scouts(world).is_lost.any()
"""


def test_no_kernel_is_loaded_in_flight(pytestconfig):
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, cwd=pytestconfig.rootpath)
