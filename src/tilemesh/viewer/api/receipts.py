"""Lets a client return a pending decision or origin to a tablet that has lost it.

A receipt holds the writes themselves. Merging them again supersedes only what their author had
seen, and changes nothing on a tablet that has them or a later write. A repeated request would
replace whatever is in force by then.
"""

import base64
import hashlib
import zlib
from collections.abc import Sequence
from typing import Annotated, Final

import msgspec
from fastapi import APIRouter, Response
from fastapi.concurrency import run_in_threadpool
from pydantic import Field

from tilemesh.replication.registers.writes import Namespace, Registers, Write
from tilemesh.viewer.api.annotations import PENDING_RESPONSES, ConfirmationDependency
from tilemesh.viewer.api.dependencies import ApiModel, MapDependency
from tilemesh.viewer.priority_register import decode_regions
from tilemesh.viewer.site_register import list_georeferences
from tilemesh.viewer.tablet_map import TabletMap

RECEIPT_HEADER: Final = "Tilemesh-Receipt"
_NAMESPACES: Final = (Namespace.SITE, Namespace.FINDING_STATE, Namespace.PRIORITY_REGION)
_DIGEST_BYTES: Final = 8

router = APIRouter(tags=["annotations"])


class Receipt(ApiModel):
    receipt: Annotated[str, Field(max_length=65536)]
    """The header `Tilemesh-Receipt` of the answer to a decision or an origin."""


def add_receipt(response: Response, tablet_map: TabletMap, writes: Sequence[Write]) -> None:
    data = msgspec.msgpack.encode(writes)
    response.headers[RECEIPT_HEADER] = base64.b64encode(_sign(tablet_map, data) + data).decode()


@router.post("/receipts", status_code=204, responses=PENDING_RESPONSES)
async def return_receipt(
    tablet_map: MapDependency, confirmation: ConfirmationDependency, body: Receipt
) -> None:
    """Store the receipt's writes if the tablet lacks them, and say whether they are saved."""
    writes, annotations = _decode_receipt(tablet_map, body.receipt), tablet_map.annotations
    await run_in_threadpool(annotations.restore_writes, writes)
    await confirmation.wait_for_quorum(lambda: annotations.are_saved(writes))


def _sign(tablet_map: TabletMap, data: bytes) -> bytes:
    """It detects damage and other missions, and is no secret."""
    mission_id = tablet_map.layout.mission_id.encode()
    return hashlib.blake2s(mission_id + data, digest_size=_DIGEST_BYTES).digest()


def _decode_receipt(tablet_map: TabletMap, receipt: str) -> list[Write]:
    signed = base64.b64decode(receipt)
    if signed[:_DIGEST_BYTES] != _sign(tablet_map, data := signed[_DIGEST_BYTES:]):
        raise ValueError("the receipt is damaged, or of another mission")
    try:
        writes = msgspec.msgpack.decode(data, type=list[Write])
        list_georeferences(Registers(writes))
        decode_regions(Registers(writes))
    except (msgspec.DecodeError, zlib.error) as error:
        raise ValueError(f"the receipt has an invalid write: {error}") from error
    if any(write.key[0] not in _NAMESPACES for write in writes):
        raise ValueError("a receipt holds only decisions, their priority regions and origins")
    return writes
