"""People and voids, and the operator's decisions on them."""

from typing import Annotated, Final

from fastapi import APIRouter, HTTPException, Path, Query, Response
from fastapi.concurrency import run_in_threadpool

from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.api.annotations import (
    PARTIAL_HEADER,
    PENDING_RESPONSES,
    Author,
    ConfirmationDependency,
    get_author,
    may_lack_markers,
)
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    MapDependency,
    UnverifiedSnapshotDependency,
)
from tilemesh.viewer.api.receipts import add_receipt
from tilemesh.viewer.api.region_guard import RegionGuardDependency
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.findings.records import STATE_LABELS, Finding, FindingKind, FindingState
from tilemesh.viewer.findings.searched_floor import has_searched_floor
from tilemesh.viewer.floors import list_region_tiles
from tilemesh.viewer.tablet_map import TabletMap

_SEARCHED_HEADER: Final = "Tilemesh-Has-Searched-Floor"
_REGION_RADIUS_M: Final = 1.5
_REQUEST_LIFETIME_S: Final = 180.0
"""A request for another look keeps the earlier ones of this time in the priority region."""

router = APIRouter(tags=["findings"])


class DecisionRequest(ApiModel):
    state: FindingState
    author: Author = ""
    """A person or a team. Default: the tablet's name."""
    replaced_state: FindingState | None = None
    """The state that the author has seen. Default: replace any."""


@router.get("/findings")
def list_findings(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    response: Response,
    kind: Annotated[
        FindingKind | None, Query(description="People alone need no floor plan, and are quick.")
    ] = None,
    state: FindingState | None = None,
) -> list[Finding]:
    """The findings by rank. See the header `Tilemesh-May-Be-Partial`.

    `Tilemesh-Has-Searched-Floor` is false while no drone has searched any floor for people.
    """
    response.headers[_SEARCHED_HEADER] = str(has_searched_floor(snapshot)).lower()
    is_partial = may_lack_markers(tablet_map, snapshot) or snapshot.is_fetching_tiles
    response.headers[PARTIAL_HEADER] = str(is_partial).lower()
    return tablet_map.list_findings(snapshot, kind, state)


@router.put(
    "/findings/{finding_id}",
    responses=PENDING_RESPONSES
    | {
        404: {"description": "The tablet lists no such finding"},
        409: {"description": "It would replace a state or a region that it does not name"},
    },
)
async def decide_finding(
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
    confirmation: ConfirmationDependency,
    guard: RegionGuardDependency,
    response: Response,
    finding_id: Annotated[str, Path(max_length=64)],
    request: DecisionRequest,
) -> Finding:
    """Set a finding's state. In a live mission, `look_again` also replaces the priority region.

    `look_again` leaves a confirmed finding confirmed.
    """
    entry = await run_in_threadpool(tablet_map.find_finding, snapshot, finding_id)
    if entry is None:
        raise HTTPException(404, f"the tablet lists no finding {finding_id!r} now")
    if request.replaced_state and entry.finding.state not in (
        request.replaced_state,
        request.state,
    ):
        label = STATE_LABELS[entry.finding.state]
        raise HTTPException(409, f'{entry.finding.author or "someone"} has set it to "{label}"')
    region_writes = []
    if request.state == "look_again" and clock:
        region = await run_in_threadpool(_create_region, tablet_map, snapshot, entry.finding)
        region_writes.append((await run_in_threadpool(guard.write_region, region))[1])
    annotations, t = tablet_map.annotations, round(snapshot.t, 1)
    author = get_author(tablet_map, request.author)
    writes = await run_in_threadpool(annotations.write_decision, entry, request.state, t, author)
    writes += region_writes
    add_receipt(response, tablet_map, writes)
    await confirmation.wait_for_quorum(lambda: annotations.are_saved(writes))
    decided = await run_in_threadpool(tablet_map.find_finding, snapshot, entry.finding.id)
    return (decided or entry).finding


def _create_region(tablet_map: TabletMap, snapshot: Snapshot, finding: Finding) -> PriorityRegion:
    def get_corners(x_m: float, y_m: float) -> list[tuple[float, float]]:
        return [
            (x_m + offset_m, y_m + offset_m) for offset_m in (-_REGION_RADIUS_M, _REGION_RADIUS_M)
        ]

    targets = [(finding.floor, finding.position)] + [
        (value.floor, value.position)
        for _, value, _ in tablet_map.annotations.read_decisions()
        if value.look_s is not None and snapshot.t - value.look_s < _REQUEST_LIFETIME_S
    ]
    tiles = {
        tile
        for floor, position in targets
        for tile in list_region_tiles(
            tablet_map.grid, tablet_map.get_floor(floor), *get_corners(*position[:2])
        )
    }
    minimum, maximum = get_corners(*finding.position[:2])
    is_close = tablet_map.layout.is_exploring  # A survey may look from too far for a detector.
    return PriorityRegion(finding.floor, minimum, maximum, sorted(tiles), snapshot.t, is_close)
