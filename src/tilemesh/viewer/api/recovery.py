"""Regions whose shard has stopped, and the operator's recovery of one."""

from collections.abc import Collection
from typing import Annotated, Literal

import msgspec
import numpy as np
from fastapi import APIRouter, HTTPException, Path
from pydantic import Field

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.api.dependencies import (
    ApiModel,
    ClockDependency,
    MapDependency,
    UnverifiedSnapshotDependency,
)
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.tablet_map import TabletMap

router = APIRouter(tags=["recovery"])


class StalledRegion(ApiModel):
    """The tiles of a shard that takes no writes, although some of its replicas answer."""

    shard: int
    tiles: list[int]
    """The box of `minimum` and `maximum` can also contain tiles of other shards."""
    floors: list[int]
    minimum: Vector
    maximum: Vector
    since_s: float
    cause: Literal["no_leader", "single_copy", "no_commit", "failing_disks"]
    """Only `no_leader` calls for a recovery. With `single_copy`, the leader reaches no second
    replica. With `no_commit`, a stalled region has not yet reported that it saves again."""
    silent_members: list[str] = Field(default_factory=list)
    """Destroyed or cut off. If they are only cut off, their deltas are restored on their return."""
    survivor: str | None = None
    """The replica from whose `entry_count` log entries a recovery continues."""
    entry_count: int = 0
    is_survivor_current: bool = False
    """It had every acknowledged delta when the shard stopped. Otherwise some may be lost."""
    lost_entry_count: int = 0
    """Log entries that the tablet knows to be missing on the survivor."""
    recovery_id: int | None = None
    """Names exactly this recovery, and changes with the survivor's state. It is null, like
    `survivor`, unless `cause` is `no_leader`."""
    is_approved: bool


def list_shard_floors(
    tablet_map: TabletMap, snapshot: Snapshot, shards: Collection[int]
) -> list[int]:
    tile_shards = tablet_map.select_layout(snapshot).tile_shards
    tiles = np.flatnonzero(np.isin(tile_shards, list(shards))).tolist()
    layers = {tablet_map.grid.get_tile_index(tile)[2] for tile in tiles}
    return [floor.index for floor in tablet_map.floors if layers.intersection(floor.layers)]


@router.get("/stalled-regions")
def list_stalled_regions(
    tablet_map: MapDependency, snapshot: UnverifiedSnapshotDependency
) -> list[StalledRegion]:
    """The regions that need the operator, with what a recovery may lose."""
    grid, regions = tablet_map.grid, []
    if (status := snapshot.status) is None:
        return []
    tile_shards = tablet_map.select_layout(snapshot).tile_shards
    stalls = {stall.shard: msgspec.structs.asdict(stall) for stall in status.stalls}
    if tablet_map.get_trust(snapshot).has_failing_disks:
        for shard in set(tile_shards) - stalls.keys():
            since_s = status.shard_contact_s[shard] or status.t
            stalls[shard] = {"shard": shard, "since_s": since_s, "cause": "failing_disks"}
    for shard, stall in sorted(stalls.items()):
        tiles = [t for t, owner in enumerate(tile_shards) if owner == shard]
        origins = np.array([grid.get_tile_origin(tile) for tile in tiles])
        regions.append(
            StalledRegion(
                tiles=tiles,
                floors=list_shard_floors(tablet_map, snapshot, [shard]),
                minimum=origins.min(axis=0).tolist(),
                maximum=(origins.max(axis=0) + grid.tile_size_m).tolist(),
                is_approved=stall.get("recovery_id") in tablet_map.annotations.read_recovery_ids(),
                **stall,
            )
        )
    return regions


@router.put(
    "/recoveries/{recovery_id}",
    status_code=202,
    responses={409: {"description": "The run has finished, or the region's state has changed"}},
)
def approve_recovery(
    tablet_map: MapDependency,
    clock: ClockDependency,
    recovery_id: Annotated[int, Path(ge=0, lt=2**32)],
) -> None:
    """Accept the possible loss, and restart a region's shard or replace the markers' holders."""
    if clock is None:
        raise HTTPException(409, "the run has finished; use `tilemesh recover` on its directory")
    status = tablet_map.archive.read_snapshot().status
    offered_ids = (
        [status.marker_recovery_id, *(s.recovery_id for s in status.stalls)] if status else []
    )
    if recovery_id not in offered_ids:
        raise HTTPException(409, f"no stalled region has recovery_id {recovery_id} any more")
    replaces_holders = status is not None and recovery_id == status.marker_recovery_id
    tablet_map.annotations.add_recovery_id(recovery_id, replaces_holders=replaces_holders)


@router.delete("/missing-marker-sorties/{number}", status_code=204)
def accept_missing_sortie(tablet_map: MapDependency, number: Annotated[int, Path(ge=0)]) -> None:
    """Accept that markers of that sortie may be missing, which ends the warning on all tablets."""
    if number in tablet_map.annotations.read_marker_list().missing_sorties:
        tablet_map.annotations.accept_missing_sortie(number)
