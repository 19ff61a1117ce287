"""Fills Numba's cache on all cores. Within one process, Numba compiles one kernel at a time."""

import gc
import multiprocessing
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from typing import Final

import numpy as np

from tilemesh.evaluation.parallel import bind_to_parent, count_usable_cores, limit_workers
from tilemesh.exploration.warm_up import load_exploration_kernels
from tilemesh.kernels.cache import get_compilation_marker
from tilemesh.kernels.compiler import WORKER_NAME
from tilemesh.localization.warm_up import load_localization_kernels
from tilemesh.model.warm_up import (
    load_appearance_kernels,
    load_finding_kernels,
    load_geometry_kernels,
    load_surface_kernels,
    load_verification_kernels,
)
from tilemesh.runtime.software_transceiver import load_transceiver_kernels
from tilemesh.scenario.schema import BuildingSection, Scenario, SwarmSection
from tilemesh.world.motion.collisions import find_contact
from tilemesh.world.radio.air import Air
from tilemesh.world.radio.links import Links
from tilemesh.world.radio.site import create_site_parameters
from tilemesh.world.world import build_world

_NICENESS: Final = 5
_COLLECTION_THRESHOLD: Final = 500_000
"""At the default of 700 objects, collections take an eighth of the time to compile."""
_SCENARIO = Scenario(
    building=BuildingSection(floors=2, width_m=12, depth_m=12, stairwells=1, textures=True),
    swarm=SwarmSection(drones=8),
)


def precompile_kernels(*further_tasks: Callable[[], None]) -> None:
    """Compile the nodes' and the simulation's kernels in forked processes, unless they are cached.

    `further_tasks` load kernels of higher packages, such as the page's.
    """
    with compile_in_background(*further_tasks):
        pass


@contextmanager
def compile_in_background(*further_tasks: Callable[[], None]) -> Iterator[None]:
    """Run `precompile_kernels` beside the block, and wait for it unless the block raises."""
    marker = get_compilation_marker(*(task.__name__ for task in further_tasks))
    if count_usable_cores() == 1 or marker.exists():
        yield
        return
    longest_tasks = (load_appearance_kernels, load_geometry_kernels)
    # The last two reuse kernels that the others and the block compile. The scorer's are not
    # needed at the launch.
    other_tasks = (
        load_exploration_kernels,
        load_verification_kernels,
        load_finding_kernels,
        load_localization_kernels,
        _load_radio_kernels,
        load_transceiver_kernels,
        *further_tasks,
        load_surface_kernels,
        _load_world_kernels,
    )
    worker_count = min(len(longest_tasks + other_tasks), count_usable_cores())
    context, other_children = multiprocessing.get_context("fork"), multiprocessing.active_children()
    with ProcessPoolExecutor(worker_count, context, _prepare_worker) as executor:
        with limit_workers(1):
            futures = [executor.submit(task) for task in longest_tasks]
            futures += [executor.submit(_run_at_low_priority, task) for task in other_tasks]
        try:
            yield
            for future in futures:
                future.result()
        except BaseException:
            for worker in set(multiprocessing.active_children()).difference(other_children):
                worker.kill()
            raise
    marker.touch()


def _prepare_worker() -> None:
    multiprocessing.current_process().name = WORKER_NAME
    bind_to_parent()
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)


def _run_at_low_priority(task: Callable[[], None]) -> None:
    os.nice(_NICENESS)
    task()


def _load_radio_kernels() -> None:
    site = create_site_parameters(_SCENARIO, (0.0,))
    Air(_SCENARIO.radio, Links(_SCENARIO.radio, site, lambda t: np.zeros((2, 3))), 0).load_kernels()


def _load_world_kernels() -> None:
    world = build_world(_SCENARIO)
    world.render_frame(len(world.flight_plan.flights), 0)
    find_contact(world.get_triangle_tree(0), (1.0, 1.0, 1.0), (1.0, 1.0, 0.0), 0.1)
