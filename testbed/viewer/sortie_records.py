"""A tablet's record of three sorties, spliced from flights through two states of one hall."""

import sqlite3
from contextlib import closing

from msgspec.structs import replace

from testbed.viewer.halls import fly_boxes, list_hall_boxes
from tilemesh.nodes.floor_times import StoreyTimes, list_numbers
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.tile_blocks import NO_SURFACE
from tilemesh.runtime.run_directory import RunDirectory

STARTS_S = (0, 7200, 14400)
HOLES = {1: (2, 1, 4, 3), 2: (9, 1, 11, 3.5)}
"""By the sortie that finds it, a hole in floor 1."""
STAIRS = (4, 6.4, 8.5, 8)
"""They rise along x, beside the wall."""
_BOUNDARY_M = 6.5
"""Sortie 1 sees the tiles up to this x. Sortie 2 sees the rest, and nothing of those."""


def _list_boxes(holes):
    x0, y0, x1, y1 = STAIRS
    boxes = list_hall_boxes(14, 8, 6)
    boxes += [(x0 + 0.28 * i, y0, 0, x0 + 0.28 * (i + 1), y1, 3 * (i + 1) / 16) for i in range(16)]
    openings = [*holes, (x0, y0 - 0.3, x1, y1)]
    xs = sorted({0, 14, *(x for opening in openings for x in opening[::2])})
    ys = sorted({0, 8, *(y for opening in openings for y in opening[1::2])})
    return boxes + [
        (xs[i], ys[j], 2.8, xs[i + 1], ys[j + 1], 3)
        for i in range(len(xs) - 1)
        for j in range(len(ys) - 1)
        if not any(a <= xs[i] < c and b <= ys[j] < d for a, b, c, d in openings)
    ]


def create_sortie_record(tmp_path_factory):
    """Return the run directory."""
    run, later_run = (
        fly_boxes(tmp_path_factory.mktemp("hall"), _list_boxes(holes), "floor_levels_m = [0, 3]\n")
        for holes in ((), HOLES.values())
    )
    with closing(RunDirectory(later_run).open_database("tablet")) as database:
        later_views = {view.tile: view for view in TabletStore(database).read_views()}
    with closing(sqlite3.connect(RunDirectory(run).get_database_path("tablet"))) as database:
        store = TabletStore(database)
        layout, status = store.read_layout(), store.read_status()
        times = TileTimes(layout.grid.tile_count, status)
        for number, start_s in list(enumerate(STARTS_S))[1:]:
            t = start_s + 60
            for tile, view in later_views.items():
                if (layout.grid.get_tile_origin(tile)[0] < _BOUNDARY_M) != (number == 1):
                    continue
                version = view.version + 1000 * number
                store.append_view(t, tile, version, view.digest, view.quality, view.data)
                storeys = (
                    StoreyTimes(NO_SURFACE if old_s == NO_SURFACE else t, ())
                    for old_s in times.compute_observation_times()[:, tile]
                )
                times.record_observation(t, tile, [n for s in storeys for n in list_numbers(s)])
            store.append_status(replace(status, t=t + 1, tile_times=times.encode()))
            later = replace(layout, sortie_start_s=start_s, sortie_number=number)
            layout = later.add_earlier_sorties(layout)
        store.initialize(layout)
        database.commit()
    return run
