"""Lists the kernels that a warm-up misses. Each check needs a process that has loaded none.

python -m testbed.kernel_signatures {names | {nodes | driver | page} DIRECTORY}
"""

import ast
import importlib
import inspect
import pkgutil
import sys
import traceback
from contextlib import contextmanager
from itertools import cycle, product
from pathlib import Path
from unittest import mock

import numpy as np
from numba.core.dispatcher import Dispatcher

import tilemesh
from testbed.cli.drivers import FRAME, SITE, ScriptedDriver
from testbed.findings import THERMAL_OVERRIDES
from testbed.missions.incidents import SORTIE_OVERRIDES, list_sorties, load_incident
from testbed.runtime.fakes import create_hosts
from testbed.viewer.clients import create_client
from tilemesh.hardware import SensorFrame, run_node
from tilemesh.runtime.deployment.deployment import plan_deployment
from tilemesh.runtime.node_kernels import load_node_kernels
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.runtime.software_transceiver import load_transceiver_kernels
from tilemesh.scenario.loader import parse_scenario
from tilemesh.viewer.warm_up import load_page_kernels
from tilemesh.world.world import build_world

_HARNESS_PACKAGES = "tilemesh.evaluation", "tilemesh.training", "tilemesh.world"
_PLANNING_PACKAGES = ("tilemesh.exploration.resurvey",)
"""`tilemesh sortie` calls their kernels, and no node does."""
_OPTIONAL_PACKAGES = "tilemesh.mujoco_swarm", "tilemesh.cli"
_SORTIE_S = 600
_FLOOR_SCENARIO = parse_scenario(
    {
        "duration_s": 60,
        "drain_s": 0,
        "building": {"floors": 1, "width_m": 12, "depth_m": 12, "stairwells": 1},
        "swarm": {"drones": 7, "navigation": "explore"},
    }
)
"""Its scouts finish exploring, and then verify the floor."""
_POINT = {"x": 6, "y": 6}
_QUERIES = {
    "/api/comparison": [{"since_sortie": 0}],
    "/api/coordinates": [_POINT],
    "/api/exports/map.{extension}": [
        {"extension": extension}
        for extension in ("ply", "glb", "las", "pdf", "zip", "geojson", "kml", "tif.zip")
    ],
    "/api/floors/{floor}/photos": [{"floor": 0, "tile": range(9)}],
    "/api/floors/{floor}/plan": [{"floor": 0}, {"floor": 1}, {"floor": 0, "z": 1.5}],
    "/api/measurement": [
        {"first": (x, y, 0), "second": (y, x, 3), "floor": (0, 1)}
        for x in range(0, 12, 2)
        for y in range(0, 12, 2)
    ],
    "/api/picture": [{"position": (2, 2, 1.5), "look_at": (6, 6, 0), "width": 64, "height": 48}],
    "/api/route": [
        {"floor": floor, "x": x, "y": 6, "traveler": traveler, "width_m": width_m}
        for floor in (0, 1)
        for x in (2, 6, 10)
        for traveler in ("person", "drone")
        for width_m in (0.5, 1)
    ],
    "/api/surfaces": [{"tile": range(9)}],
    "/api/textures": [{"tile": range(9)}],
    "/api/tiles/{tile}": [{"tile": tile} for tile in range(9)],
}
"""The parameters of the routes that require any."""


def create_scenario():
    """It has people, drifting poses, a collapse, restarts, two tablets and two sorties."""
    return load_incident(
        *SORTIE_OVERRIDES,
        *THERMAL_OVERRIDES,
        "building.collapse=0",
        "sensor.rate_hz=2",
        "sensor.yaw_drift_deg_min=3",
        "sensor.pose_drift_m=0.02",
        "sensor.outliers=0.005",
        "swarm.radio_time_s=110",
        "site={origin=[48,2,80], heading_deg=30}",
        duration_s=_SORTIE_S + 50,
        tablets=[{"entrance": 1}],
        sorties=list_sorties([_SORTIE_S], [1]),
        faults=[
            {"at_s": 30, "kind": "crash", "target": "scouts", "count": 1, "duration_s": 5},
            {"at_s": 40, "kind": "crash", "target": "hottest_leader", "duration_s": 5},
            {"at_s": 50, "kind": "crash", "target": "tablet", "duration_s": 5},
            {"at_s": 300, "kind": "collapse"},
        ],
    )


@contextmanager
def record_new_signatures(is_relevant):
    """Yield a list of the calls from Python that load or compile a kernel inside the block.

    `is_relevant` gets the paths of the call's stack.
    """
    calls, compile_for_arguments = [], Dispatcher._compile_for_args

    def record_call(kernel, *arguments):
        stack = traceback.extract_stack()[:-1]
        if is_relevant([frame.filename for frame in stack]):
            types = ", ".join(str(kernel.typeof_pyval(argument))[:60] for argument in arguments)
            calls.append(f"{stack[-1].filename}:{stack[-1].lineno}: {kernel.__name__}({types})")
        return compile_for_arguments(kernel, *arguments)

    with mock.patch.object(Dispatcher, "_compile_for_args", record_call):
        yield calls


def list_unloaded_kernels():
    """Return each place where Python code names a kernel of which no signature is loaded."""
    load_node_kernels(build_world(create_scenario()).create_mission_plan(b""))
    load_transceiver_kernels()
    load_page_kernels()
    excluded = _HARNESS_PACKAGES + _PLANNING_PACKAGES + _OPTIONAL_PACKAGES
    modules = [
        importlib.import_module(module.name)
        for module in pkgutil.walk_packages(tilemesh.__path__, "tilemesh.")
        if not module.name.startswith(excluded)
    ]
    return [
        f"{module.__file__}:{line_number}: {kernel.__name__}"
        for module in modules
        for kernel, line_number in _find_kernels(ast.parse(inspect.getsource(module)), vars(module))
        if not kernel.signatures
    ]


def _find_kernels(node, namespace):
    """Yield each kernel that `node` names outside the body of a kernel, with the line number."""
    decorators = getattr(node, "decorator_list", ())
    if not any(ast.unparse(decorator).startswith("compile_") for decorator in decorators):
        if isinstance(value := _resolve_name(node, namespace), Dispatcher):
            yield value, node.lineno
        for child in ast.iter_child_nodes(node):
            yield from _find_kernels(child, namespace)


def _resolve_name(node, namespace):
    if isinstance(node, ast.Attribute):
        return getattr(_resolve_name(node.value, namespace), node.attr, None)
    return namespace.get(node.id) if isinstance(node, ast.Name) else None


def list_late_node_kernels(output_directory):
    """Fly both scenarios in this process, and return the signatures that their nodes needed."""

    def is_in_node(paths):
        is_in = {
            name: any(f"/tilemesh/{name}" in path for path in paths)
            for name in ("nodes/", "world/", "runtime/sortie_preparation")
        }
        return is_in["nodes/"] and sum(is_in.values()) == 1

    worlds = {"floor": build_world(_FLOOR_SCENARIO), "incident": build_world(create_scenario())}
    load_node_kernels(worlds["incident"].create_mission_plan(b""))
    with record_new_signatures(is_in_node) as calls:
        for name, world in worlds.items():
            run = simulate(world, output_directory / name)
            assert run.valid, run.invalid_reasons
    return calls


def list_late_driver_kernels(output_directory):
    """Run a scout on a driver whose arrays are read-only, column-major or of other dtypes."""

    def convert_array(array, dtype, order, is_writeable):
        array = np.array(array, dtype, order=order)
        array.flags.writeable = is_writeable
        return array

    class Driver(ScriptedDriver):
        def read_sensor(self):
            layout = next(layouts)
            arrays = FRAME.depth, FRAME.position, FRAME.rotation, np.full((24, 32), 20)
            depth, position, rotation, thermal = (convert_array(a, *layout) for a in arrays)
            color = convert_array(FRAME.color, np.uint8, *layout[1:])
            return SensorFrame(depth, color, position, rotation, [8, 8, 7, 5], 6, thermal)

    layouts = cycle(product((np.float32, np.float64, ">f4"), "CF", (False, True)))
    keys = {"duration_s": 15, "building": {"kind": "site", **SITE}, "swarm": {"drones": 4}}
    plan_deployment(build_world(parse_scenario(keys)), create_hosts(1), output_directory, 600)
    with record_new_signatures(lambda paths: any("/node_loop.py" in p for p in paths)) as calls:
        run_node(output_directory, "scout-004", Driver())
    assert (
        RunDirectory(output_directory).read_final_telemetry("scout-004")[-1].counters.sensor_frames
        > 12
    )
    return calls


def list_late_page_kernels(run_directory):
    """Call every GET route of the page, and return the signatures that the answers needed."""
    load_page_kernels()
    with record_new_signatures(lambda _: True) as calls:
        client = create_client(run_directory)
        for path, methods in client.app.openapi()["paths"].items():
            for query in _QUERIES.get(path, [{}]) if "get" in methods else ():
                parameters = {k: list(v) if type(v) is range else v for k, v in query.items()}
                response = client.get(path.format(**query), params=parameters)
                assert response.status_code not in (400, 422, 500), (path, query, response.text)
    return calls


if __name__ == "__main__":
    checks = {
        "names": list_unloaded_kernels,
        "nodes": list_late_node_kernels,
        "driver": list_late_driver_kernels,
        "page": list_late_page_kernels,
    }
    sys.exit("\n".join(checks[sys.argv[1]](*map(Path, sys.argv[2:]))) or 0)
