"""When drones flew, and what the tablet's record lacks of the site's history."""

import math
from typing import Final

from fastapi import APIRouter

from tilemesh.viewer.api.dependencies import ApiModel, MapDependency
from tilemesh.viewer.sorties import list_sorties
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.tablet_stores import find_next_sortie, list_longer_histories

_RADIO_END_MARGIN_S: Final = 120.0
"""The drones' radios stop in the order of their launches."""

router = APIRouter(tags=["status"])


class Timeline(ApiModel):
    flights_s: list[tuple[float, float]]
    """The start and the end of each span of mission time in which the tablet recorded drones."""
    next_sortie: int | None
    """The number of a planned sortie for which the tablet will start again."""
    is_site_open: bool
    """The server has no node, and the incident has gone on since the tablet's last record."""
    longer_histories: list[int]
    """The numbers of this directory's tablets whose records begin earlier than this one's."""


@router.get("/timeline")
def get_timeline(tablet_map: MapDependency) -> Timeline:
    """The sorties' times, without the gaps between them."""
    directory = tablet_map.annotations.directory
    return Timeline(
        flights_s=_list_flights(tablet_map),
        next_sortie=find_next_sortie(directory, tablet_map.layout),
        is_site_open=tablet_map.is_site_open,
        longer_histories=list_longer_histories(directory),
    )


def _list_flights(tablet_map: TabletMap) -> list[tuple[float, float]]:
    archive = tablet_map.archive
    end_s = archive.read_snapshot().t
    starts_s = [sortie.start_s for sortie in list_sorties(tablet_map.layout, end_s)] or [0.0]
    flights_s = []
    for start_s, next_start_s in zip(starts_s, [*starts_s[1:], math.inf], strict=True):
        last_s = min(archive.read_status_time(next_start_s) or start_s, end_s)
        status = archive.read_snapshot(last_s).status
        if status and status.archive:
            last_s = min(last_s, status.archive.radio_end_s + _RADIO_END_MARGIN_S)
        flights_s.append((start_s, max(start_s, last_s)))
    return flights_s
