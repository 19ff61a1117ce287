"""The mission as the tablet saw it, as an MCAP recording for Foxglove."""

import json
import math
from pathlib import Path
from typing import Final

import foxglove

from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.meshes import encode_glb
from tilemesh.viewer.floor_warnings import list_record_warnings
from tilemesh.viewer.foxglove.scene import ScenePublisher
from tilemesh.viewer.roster import build_roster

_MAP_INTERVAL_S: Final = 5.0


def write_mcap(content: ExportContent, path: Path) -> None:
    """The last messages hold the whole scene, since Foxglove reads only those after a seek."""
    if content.is_single_floor:
        raise ValueError("floor does not apply to .mcap, in which each floor has a topic")
    tablet_map, end = content.map, content.snapshot
    context, models = foxglove.Context(), dict[int, tuple[int, bytes]]()
    publisher = ScenePublisher(context, tablet_map.grid, tablet_map.layout.floor_levels_m)

    def encode_new_tiles(snapshot: Snapshot) -> dict[int, bytes]:
        views = [v for n, v in snapshot.views.items() if models.get(n, (0,))[0] != v.sequence]
        for view in views:
            models[view.tile] = view.sequence, encode_glb(tablet_map.get_geometry(view).surface)
        return {view.tile: models[view.tile][1] for view in views}

    def publish_points(snapshot: Snapshot) -> None:
        t, markers = snapshot.t, tablet_map.annotations.read_markers()
        publisher.publish_frame(t)
        roster = build_roster(tablet_map.select_layout(snapshot), snapshot)
        publisher.publish_drones(t, roster.heard_drones)
        publisher.publish_markers(t, (m for m in markers if m.t <= t or snapshot is end))

    with foxglove.open_mcap(path, context=context) as writer:
        metadata = content.create_metadata()
        writer.write_metadata("tilemesh", {key: json.dumps(item) for key, item in metadata.items()})
        map_s = -math.inf
        for t in tablet_map.archive.list_status_times(end.t):
            snapshot = tablet_map.archive.read_snapshot(t)
            publish_points(snapshot)
            if t >= map_s + _MAP_INTERVAL_S:
                publisher.publish_tiles(map_s := t, encode_new_tiles(snapshot))
                publisher.publish_findings(t, tablet_map.list_findings(snapshot, "person"))
        publish_points(end)
        encode_new_tiles(end)
        publisher.publish_tiles(end.t, {tile: data for tile, (_, data) in models.items()})
        publisher.publish_findings(end.t, tablet_map.list_findings(end))
        for warning in list_record_warnings(end):
            publisher.publish_notice(end.t, warning)
