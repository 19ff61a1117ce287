"""Reads the views that the tablet decoded from its radio."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Final, NamedTuple

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.store import StoredView, TabletStore
from tilemesh.protocol.geometry import Vector
from tilemesh.replication.storage.formats import LaterFormatError, UnknownFormatError
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

TABLET_NAME: Final = "tablet"


class TabletViews(NamedTuple):
    views: list[StoredView]
    complete_s: float
    """Every view that arrived before this time is committed."""


class PersonListing(NamedTuple):
    """From mission time `t` on, the tablet listed a candidate at `position`."""

    t: float
    position: Vector


def read_person_listings(directory: RunDirectory, name: str) -> list[list[PersonListing]]:
    """Return each candidate's successive positions."""
    candidates: list[list[PersonListing]] = []
    with _open_store(directory, name) as store:
        last_status = store.read_status() if store else None
        for status in store.read_statuses() if store and last_status and last_status.people else ():
            candidates += ([] for _ in status.people[len(candidates) :])
            for listings, position in zip(
                candidates, (p.position for p in status.people), strict=False
            ):
                if not listings or listings[-1].position != position:
                    listings.append(PersonListing(status.t, position))
    return candidates


def read_tablet_views(
    directory: RunDirectory, after_sequence: int = 0, name: str = TABLET_NAME
) -> TabletViews:
    """Raises `sqlite3.DatabaseError` for a damaged file."""
    with _open_store(directory, name) as store:
        if store is None:
            return TabletViews([], 0.0)
        status = store.read_status()
        return TabletViews(list(store.read_views(after_sequence)), status.t if status else 0.0)


def select_tablet(directory: RunDirectory, number: int | None = None) -> str:
    """Return the name of tablet `number`, or else of the lowest one that has its disk."""
    plan = directory.read_plan()
    names = plan.list_names(plan.tablet_ids)
    if number is None:
        return next(
            (name for name in names if directory.get_database_path(name).exists()), names[0]
        )
    if not 0 <= number < len(names):
        raise ScenarioError(f"tablet is {number}; {directory.path} has 0 to {len(names) - 1}")
    return names[number]


def group_views_by_tile(views: Iterable[StoredView]) -> dict[int, list[StoredView]]:
    """Each tile's views keep their order."""
    tile_views: dict[int, list[StoredView]] = {}
    for view in views:
        tile_views.setdefault(view.tile, []).append(view)
    return tile_views


def check_model(directory: RunDirectory, model: SceneModel) -> None:
    """Raise `ScenarioError` if the run used another model, whose data `model` would misread."""
    plan = directory.read_plan()
    for name in plan.list_names(plan.tablet_ids):
        with suppress(sqlite3.DatabaseError), _open_store(directory, name) as store:
            if store:
                check_model_hashes(directory, model, {store.read_layout().model_hash})
    if plan.model_hash is not None:
        check_model_hashes(directory, model, {plan.model_hash})


def check_model_hashes(directory: RunDirectory, model: SceneModel, hashes: set[int]) -> None:
    """Raise `ScenarioError` if the run names `hashes`, and `model` accepts none of them."""
    if hashes and hashes.isdisjoint(model.accepted_hashes):
        raise ScenarioError(
            f"{directory.path} was flown with model {min(hashes):08x}, but this installation "
            f"has model {model.model_hash:08x}; use the release that flew it"
        )


@contextmanager
def _open_store(directory: RunDirectory, name: str) -> Iterator[TabletStore | None]:
    """Yield None if a fault removed or emptied the tablet's disk."""
    if not directory.get_database_path(name).exists():
        yield None
        return
    with closing(directory.open_database(name)) as database:
        is_empty = database.execute("PRAGMA user_version").fetchone() == (0,)
        try:
            store = None if is_empty else TabletStore(database)
        except (LaterFormatError, UnknownFormatError) as error:
            raise ScenarioError(f"{directory.get_database_path(name)}: {error}") from error
        yield store
