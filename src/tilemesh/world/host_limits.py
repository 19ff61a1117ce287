"""Refuses a building that the planner's and the scorer's dense grids cannot hold on this host."""

import math
import os
import resource
from collections.abc import Iterable
from typing import Final

from tilemesh.scenario.errors import ScenarioError

MAX_VOLUME_M3: Final = 5_000_000
_GRID_BYTES_PER_M3: Final = 1200
_GENERATED_BYTES_PER_M3: Final = 4000
"""A generated building is full of surface, whose points add to the grids."""
_MESH_BYTES_PER_FACE: Final = 1000
_BASE_BYTES: Final = 700_000_000
"""The address space of a process that has loaded a small mesh."""
_ADDRESS_BYTES_PER_CORE: Final = 72_000_000
"""Embree starts a thread on each core, whose stack and heap count against an address limit."""


def check_mesh_memory(face_count: int) -> None:
    required_bytes = _BASE_BYTES + face_count * _MESH_BYTES_PER_FACE
    remedy = "decimate the mesh"
    if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
        required_bytes += len(os.sched_getaffinity(0)) * _ADDRESS_BYTES_PER_CORE
        remedy += ", raise the address limit or run on fewer cores"
    if required_bytes > (limit_bytes := _get_memory_limit()):
        raise ScenarioError(
            f"building.path: {face_count:,} faces need about {required_bytes / 1e9:.1f} GB of "
            f"memory, and this process can use {limit_bytes / 1e9:.1f} GB; {remedy}"
        )


def check_host_limits(size_m: Iterable[float], is_generated: bool) -> None:
    volume_m3 = math.prod(size_m)
    remedy = "reduce its size" if is_generated else "check building.scale or set building.bounds"
    if volume_m3 > MAX_VOLUME_M3:
        raise ScenarioError(
            f"building: its volume is {volume_m3:,.0f} m³, and the limit is {MAX_VOLUME_M3:,}; "
            f"{remedy}"
        )
    required_bytes = volume_m3 * (_GENERATED_BYTES_PER_M3 if is_generated else _GRID_BYTES_PER_M3)
    if required_bytes > (limit_bytes := _get_memory_limit()):
        raise ScenarioError(
            f"building: planning and scoring {volume_m3:,.0f} m³ needs about "
            f"{required_bytes / 1e9:.1f} GB of memory, and this process can use "
            f"{limit_bytes / 1e9:.1f} GB; {remedy}"
        )


def _get_memory_limit() -> int:
    physical_bytes = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    address_bytes, _ = resource.getrlimit(resource.RLIMIT_AS)
    if address_bytes == resource.RLIM_INFINITY:
        return physical_bytes
    return min(physical_bytes, address_bytes)
