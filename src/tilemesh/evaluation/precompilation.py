"""Fills Numba's cache on all cores. Within one process, Numba compiles one kernel at a time."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from tilemesh.evaluation.parallel import bind_to_parent, count_usable_cores, limit_workers
from tilemesh.evaluation.scoring.ground_truth import GroundTruth
from tilemesh.evaluation.scoring.scoring_process import load_scoring_kernels
from tilemesh.exploration.warm_up import load_exploration_kernels
from tilemesh.kernels.cache import mark_kernels_compiled
from tilemesh.localization.warm_up import load_localization_kernels
from tilemesh.model.warm_up import load_coding_kernels, load_kernels
from tilemesh.scenario.schema import BuildingSection, Scenario, SwarmSection
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.links import Links
from tilemesh.world.radio.site import create_site_parameters
from tilemesh.world.sensor.camera import Sensor
from tilemesh.world.world import build_world, load_building

_SCENARIO = Scenario(
    building=BuildingSection(floors=2, width_m=12, depth_m=12, stairwells=1, textures=True),
    swarm=SwarmSection(drones=8),
)


def precompile_kernels() -> None:
    """Compile a mission's kernels in forked processes, unless they are cached."""
    if count_usable_cores() == 1 or mark_kernels_compiled():
        return
    tasks = (
        _load_radio_kernels,
        load_coding_kernels,
        load_kernels,
        _load_world_kernels,
        load_exploration_kernels,
        load_localization_kernels,
        _load_sensor_kernels,
    )
    worker_count = min(len(tasks), count_usable_cores())
    context = multiprocessing.get_context("fork")
    with limit_workers(1), ProcessPoolExecutor(worker_count, context, bind_to_parent) as executor:
        for future in [executor.submit(task) for task in tasks]:
            future.result()


def _load_radio_kernels() -> None:
    site = create_site_parameters(_SCENARIO, (0.0,))
    Air(_SCENARIO.radio, Links(_SCENARIO.radio, site, lambda t: np.zeros((2, 3))), 0).load_kernels()


def _load_world_kernels() -> None:
    load_scoring_kernels(GroundTruth(build_world(_SCENARIO)))


def _load_sensor_kernels() -> None:
    Sensor(load_building(_SCENARIO), _SCENARIO.sensor).render_frame(np.ones(3), np.eye(3))
