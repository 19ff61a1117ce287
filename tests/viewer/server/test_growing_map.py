"""Cached and shared answers equal those that a new server computes for the same views."""

import asyncio
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import httpx
import numpy as np
import pytest
from scipy import ndimage

from testbed.viewer.clients import ORIGIN, create_client
from tilemesh.model.verification.layer import Verdict, mark_verified
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.raster_filters import filter_maximum, filter_minimum
from tilemesh.viewer.routing import DEFAULT_PERSON
from tilemesh.viewer.shared_cache import SharedCache
from tilemesh.viewer.verification import limit_verdicts

PATHS = [
    "floors/0/plan",
    "floors/1/plan",
    "progress",
    "changes",
    "route?floor=0&x=10&y=4",
    "route?floor=1&x=10&y=4",
    "route?floor=1&x=10&y=4&traveler=drone",
]


@pytest.fixture
def database(run_directory):
    with closing(sqlite3.connect(RunDirectory(run_directory).get_database_path("tablet"))) as file:
        yield file


def withhold_views(database):
    views = list(TabletStore(database).read_views())
    database.execute("DELETE FROM views")
    database.commit()
    return views


def append_views(database, views):
    for view in views:
        TabletStore(database).append_view(*view[1:], view.sequence)
    database.commit()


@pytest.mark.parametrize("seed", range(2))
def test_answers_on_a_growing_map_equal_those_of_a_new_server(run_directory, database, seed):
    generator, views = np.random.default_rng(seed), withhold_views(database)
    stops = np.sort(generator.choice(len(views), 4, replace=False))
    stops = sorted([*stops, *(stops + 1), len(views)])  # Some steps change a single tile.
    app = create_client(run_directory).app

    async def compare_answers():
        client = httpx.AsyncClient(transport=httpx.ASGITransport(app), base_url=ORIGIN)
        for first, stop in zip([0, *stops], stops, strict=False):
            append_views(database, views[first:stop])
            past_s = generator.uniform(0, views[-1].t)
            paths = [*PATHS, f"progress?at_s={past_s}", f"floors/0/plan?at_s={past_s}"]
            paths = [f"/api/{path}" for path in generator.permutation(paths)]
            answers = await asyncio.gather(*map(client.get, paths))
            new_client = create_client(run_directory)
            expected = [new_client.get(path).raise_for_status().json() for path in paths]
            assert [answer.json() for answer in answers] == expected

    asyncio.run(compare_answers())


def test_routes_that_wait_for_a_graph_share_the_next_one(run_directory, database):
    views = withhold_views(database)
    tablet_map, snapshots = create_client(run_directory).app.state.tablet_map, []
    for view in views[:5]:
        append_views(database, [view])
        snapshots.append(tablet_map.archive.read_snapshot())
    shared = [tablet_map.planners.share_snapshot(s, DEFAULT_PERSON) for s in snapshots]
    assert all(snapshot.views is snapshots[-1].views for snapshot in shared)
    append_views(database, views[5:6])
    newest = tablet_map.archive.read_snapshot()
    assert tablet_map.planners.share_snapshot(newest, DEFAULT_PERSON).views is newest.views


def test_route_follows_a_new_view_of_one_of_its_tiles(run_directory, database):
    client, path = create_client(run_directory), "/api/route?floor=0&x=10&y=4"
    route = client.get(path).json()
    views = {view.tile: view for view in TabletStore(database).read_views()}
    assert set(route["tiles"]) < set(route["nearby_tiles"]) < views.keys()
    assert route["nearby_versions"] == [views[tile].version for tile in route["nearby_tiles"]]
    tile, sparsest = route["tiles"][-1], min(views.values(), key=lambda view: len(view.data))
    version = views[tile].version + 1
    append_views(database, [sparsest._replace(sequence=None, t=1000, tile=tile, version=version)])
    current = client.get(path).json()
    assert current == create_client(run_directory).get(path).json()
    assert current["points"] != route["points"]


def test_computation_is_shared_by_its_key_and_delays_no_other():
    cache, has_started, may_end = SharedCache(2), threading.Event(), threading.Event()

    def compute_slowly():
        has_started.set()
        may_end.wait()
        return "first"

    with ThreadPoolExecutor(2) as executor:
        first = executor.submit(cache.get_value, 0, "a", compute_slowly)
        has_started.wait()
        second = executor.submit(cache.get_value, 0, "a", lambda: "second")
        other = cache.get_value(0, "b", lambda: "other")
        may_end.set()
    assert (first.result(), second.result(), other) == ("first", "first", "other")


def test_failed_computation_is_not_cached():
    cache = SharedCache(2)
    with pytest.raises(ZeroDivisionError):
        cache.get_value(0, "a", lambda: 1 / 0)
    assert cache.get_value(0, "a", lambda: 1) == 1


@pytest.mark.parametrize("size", [3, 7])
def test_raster_filters_equal_those_of_scipy(size):
    generator = np.random.default_rng(size)
    raster = generator.choice(np.float32([-np.inf, np.inf, *range(200)]), (20, 5))
    assert np.array_equal(filter_maximum(raster, size), ndimage.maximum_filter(raster, size))
    assert np.array_equal(filter_minimum(raster, size), ndimage.minimum_filter(raster, size))


def test_verdicts_are_limited_as_by_whole_array_filters():
    generator = np.random.default_rng(0)
    verdicts = generator.choice(7, (32, 48, 6), p=[0.2, 0.6, 0.1, 0.08, 0.01, 0.008, 0.002])
    verdicts, margins = verdicts.astype(np.uint8), generator.integers(3, size=(2, 3, 6), dtype="u1")
    is_verified = mark_verified(verdicts)
    is_doubtful = ndimage.maximum_filter(verdicts == Verdict.DROP, (5, 5, 3))
    is_near = ndimage.maximum_filter(is_verified, (1, 1, 3))
    for margin in (1, 2):
        is_inner = ndimage.minimum_filter(is_near, 2 * margin + 1, mode="constant", axes=(0, 1))
        is_doubtful |= (margins.repeat(16, 0).repeat(16, 1) == margin) & ~is_inner
    expected = np.where(is_verified & is_doubtful, 0, verdicts)
    assert np.array_equal(limit_verdicts(verdicts, margins), expected)
