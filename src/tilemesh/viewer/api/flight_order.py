"""The operator's order to all drones: to come home, or to land where they are."""

import asyncio
import math
import sqlite3
import threading
from typing import Annotated, Final, Literal

from fastapi import APIRouter, Depends, HTTPException, Request
from fastapi.concurrency import run_in_threadpool

from tilemesh.protocol.flight_order import NO_ORDER, FlightOrder, IssuedOrder, decode_order
from tilemesh.protocol.flight_report import decode_flight_report
from tilemesh.replication.registers.writes import Write
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.api.annotations import (
    CHECK_COMPLETENESS,
    PENDING_RESPONSES,
    Confirmation,
    ConfirmationDependency,
)
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    MapDependency,
    UnverifiedSnapshotDependency,
)
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.tablet_map import TabletMap

_RESPONSES: Final = PENDING_RESPONSES | {
    409: {"description": "The run has finished, or autopilots fly"},
    503: {"description": "The order is on the air, but the tablet could not store it"},
}
_STORAGE_TIMEOUT_S: Final = 10.0
"""An unanswered request holds one of a browser's six connections."""
_store_lock = threading.Lock()

router = APIRouter(tags=["flight order"])


class NewOrder(ApiModel):
    order: Literal["return", "land"]
    """`return`: fly to the entrance of the launch, the relays last. `land`: descend at once."""


class OrderProgress(ApiModel):
    """The counts follow each drone's last report, which takes up to `silence_timeout_s`."""

    order: Literal["none", "return", "land"]
    """`none` after a withdrawal."""
    issued_s: float
    drone_count: int
    """All drones of the sortie, destroyed ones included."""
    confirmed_count: int
    """The drones that have reported this order since it was issued."""
    unconfirmed_drones: list[str]
    """The names of the others. They may be destroyed, or may fly on out of contact."""
    flying_count: int
    """The drones that are in contact and in flight."""
    home_count: int
    """The drones that have landed within 3 m of the entrance of their launch, by their own pose."""


def _read_order(
    tablet_map: TabletMap, snapshot: Snapshot, clock: LiveClock | None, is_present: bool
) -> IssuedOrder:
    """The node has another tablet's order before the register does, and any before a full disk."""
    heard = decode_order(snapshot.status.flight_order) if snapshot.status else NO_ORDER
    order = max(heard, tablet_map.annotations.read_flight_order() if is_present else NO_ORDER)
    if clock and is_present:
        order = max(order, clock.heard_order, clock.sent_order)
    return order.select_sortie(tablet_map.select_layout(snapshot).sortie_launch_s)


def _measure_progress(
    tablet_map: TabletMap, snapshot: Snapshot, issued: IssuedOrder
) -> OrderProgress:
    layout = tablet_map.select_layout(snapshot)
    reports = snapshot.status.positions if snapshot.status else []
    confirmed = {r.name for r in reports if r.order is issued.order and r.t >= issued.issued_at}
    flying = [r for r in reports if decode_flight_report(r.flight_code or 0).is_flying]
    return OrderProgress.model_validate(
        {
            "order": issued.order.name.lower(),
            "issued_s": issued.issued_at,
            "drone_count": len(layout.drone_names),
            "confirmed_count": len(confirmed),
            "unconfirmed_drones": [name for name in layout.drone_names if name not in confirmed],
            "flying_count": sum(snapshot.t - r.t <= layout.silence_timeout_s for r in flying),
            "home_count": sum(report.is_home for report in reports),
        }
    )


@router.get("/flight-order", dependencies=[CHECK_COMPLETENESS])
def get_flight_order(
    request: Request,
    tablet_map: MapDependency,
    snapshot: UnverifiedSnapshotDependency,
    clock: ClockDependency,
) -> OrderProgress | None:
    """The latest order or withdrawal of this sortie, or null."""
    issued = _read_order(tablet_map, snapshot, clock, "at_s" not in request.query_params)
    return None if issued == NO_ORDER else _measure_progress(tablet_map, snapshot, issued)


OrderDependency = Annotated[OrderProgress | None, Depends(get_flight_order)]


async def _issue_order(
    order: FlightOrder, tablet_map: TabletMap, clock: LiveClock | None, confirmation: Confirmation
) -> OrderProgress:
    """The order goes to the node before this waits for a thread or for the disk.

    It takes the present time, whatever `at_s` the page has sent.
    """
    if clock is None or clock.has_ended:
        raise HTTPException(409, "the run has finished, so no drone can get an order")
    if not tablet_map.layout.is_exploring:
        raise HTTPException(409, "autopilots fly these drones, so they take no order by radio")
    now = max(clock.get_time(), tablet_map.layout.sortie_start_s)
    issued = max(clock.heard_order, clock.sent_order).create_successor(now, order)
    clock.send_order(issued)
    clock.sent_order, store = issued, tablet_map.annotations
    try:
        # The event loop's own threads, so that a disk that hangs takes none of the server's.
        storing = asyncio.shield(asyncio.to_thread(_store_order, store, issued))
        write = await asyncio.wait_for(storing, _STORAGE_TIMEOUT_S)
        await confirmation.wait_for_quorum(lambda: store.are_saved([write]))
        snapshot = await run_in_threadpool(tablet_map.archive.read_snapshot, math.inf)
    except (sqlite3.Error, OSError) as error:
        cause = str(error) or f"no answer in {_STORAGE_TIMEOUT_S:g} s"
        detail = f"the order is on the air, but the tablet's storage failed: {cause}"
        raise HTTPException(503, detail) from error
    return _measure_progress(tablet_map, snapshot, issued)


def _store_order(store: AnnotationStore, issued: IssuedOrder) -> Write:
    """A write supersedes those in the file, and a later order may have overtaken this one."""
    with _store_lock:
        return store.write_flight_order(max(issued, store.read_flight_order()))


@router.put("/flight-order", responses=_RESPONSES)
async def set_flight_order(
    tablet_map: MapDependency,
    clock: ClockDependency,
    confirmation: ConfirmationDependency,
    body: NewOrder,
) -> OrderProgress:
    """Give all drones of the sortie an order, which replaces the last one of any tablet.

    It is on the air even if the answer is 202 or 503.
    """
    return await _issue_order(FlightOrder[body.order.upper()], tablet_map, clock, confirmation)


@router.delete("/flight-order", status_code=204, responses=_RESPONSES)
async def withdraw_flight_order(
    tablet_map: MapDependency, clock: ClockDependency, confirmation: ConfirmationDependency
) -> None:
    """Let the drones take off again, and resume their work."""
    await _issue_order(FlightOrder.NONE, tablet_map, clock, confirmation)
