"""A small house as a mesh file and as a world."""

import DracoPy
import numpy as np

from testbed.world.mesh_sites import create_boxes
from tilemesh.scenario.loader import load_scenario
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.mesh_import.loader import load_mesh_building
from tilemesh.world.world import build_world

TO_FILE_AXES = {"z": np.eye(3), "y": [[1, 0, 0], [0, 0, -1], [0, 1, 0]]}
TO_FILE_AXES["x"] = [[0, -1, 0], [0, 0, -1], [1, 0, 0]]


def create_house(has_door=True, has_roof_hole=False):
    """Return two storeys with floors at z = 0 and 3, a shaft between them and a door at y = 0."""
    return create_boxes(
        (0, 0, -0.2, 10, 8, 0),
        (0, 0, 2.8, 8, 8, 3),
        (2 if has_roof_hole else 0, 0, 5.8, 10, 8, 6),
        (0, 0, 0, 0.2, 8, 6),
        (9.8, 0, 0, 10, 8, 6),
        (0, 7.8, 0, 10, 8, 6),
        (0, 0, 0, 4, 0.2, 6),
        (5.2, 0, 0, 10, 0.2, 6),
        (4, 0, 2.1 if has_door else 0, 5.2, 0.2, 6),
    )


def write_mesh(path, mesh, unit_m=1.0, up_axis="z"):
    mesh = mesh.copy()
    mesh.vertices = mesh.vertices @ np.array(TO_FILE_AXES[up_axis]) / unit_m
    if path.suffix == ".drc":
        path.write_bytes(DracoPy.encode(np.array(mesh.vertices), np.array(mesh.faces), 20))
    else:
        mesh.export(path)
    return path


def load_declared_mesh(path, **keys):
    return load_mesh_building(BuildingSection(kind="mesh", path=str(path), **keys))


def list_default_keys(path):
    """Return the keys of `write_mesh`'s defaults, unless the format declares its own."""
    is_declared = path.suffix.lower() in (".dae", ".glb", ".gltf")
    return {} if is_declared else {"up_axis": "z", "scale": 1}


def load_mesh(path, **keys):
    return load_declared_mesh(path, **list_default_keys(path) | keys)


def create_world(path, *overrides):
    keys = {"kind": "mesh", "path": str(path), **list_default_keys(path)}
    defaults = [f"building.{key}={value!r}" for key, value in keys.items()]
    return build_world(load_scenario("demo", [*defaults, *overrides]))


def get_corners(building):
    return np.array([building.vertices.min(axis=0), building.vertices.max(axis=0)])
