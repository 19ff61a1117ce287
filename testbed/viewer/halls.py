"""Halls made of boxes, mapped in flight."""

from tilemesh import api

SCENARIO = """
duration_s = 80
drain_s = 20
[swarm]
drones = 8
hotspot_drones = 0
[building]
kind = "mesh"
path = "site.obj"
up_axis = "z"
scale = 1
entrance = [-2, 4, 1]
"""
BOX_QUADS = ((0, 1, 3, 2), (4, 6, 7, 5), (0, 4, 5, 1), (2, 3, 7, 6), (0, 2, 6, 4), (1, 5, 7, 3))


def list_hall_boxes(width, depth, height):
    return [
        (-4, -1, -0.3, width + 1, depth + 1, 0),
        (-0.2, -0.2, height, width + 0.2, depth + 0.2, height + 0.2),
        (-0.2, -0.2, 0, width + 0.2, 0, height),
        (-0.2, depth, 0, width + 0.2, depth + 0.2, height),
        (width, 0, 0, width + 0.2, depth, height),
        (-0.2, 0, 0, 0, 3, height),
        (-0.2, 5, 0, 0, depth, height),
        (-0.2, 3, 2.1, 0, 5, height),
    ]


def fly_boxes(directory, boxes, building_keys=""):
    """Return the run directory of a building of `boxes`, each (x0, y0, z0, x1, y1, z1)."""
    lines = []
    for index, (x0, y0, z0, x1, y1, z1) in enumerate(boxes):
        lines += [
            f"v {x:.4f} {y:.4f} {z:.4f}" for x in (x0, x1) for y in (y0, y1) for z in (z0, z1)
        ]
        for a, b, c, d in ([8 * index + k + 1 for k in quad] for quad in BOX_QUADS):
            lines += [f"f {a} {b} {c}", f"f {a} {c} {d}"]
    (directory / "site.obj").write_text("\n".join(lines) + "\n")
    (directory / "scenario.toml").write_text(SCENARIO + building_keys)
    api.run_mission(api.load_scenario(directory / "scenario.toml"), directory / "run", workers=1)
    return directory / "run"
