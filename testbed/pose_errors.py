"""Compares the tablet's position uncertainty with the true error, in a finished run.

A delta's error is that of its scout's corrected position when the scout first saw its surface.
"""

from collections import defaultdict

import msgspec
import numpy as np

from tilemesh.evaluation.reports.diagnosis import measure_frame_error
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.evaluation.scoring.frame_sources import LoggedFrames
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.uncertainty import get_tile_uncertainty
from tilemesh.world.world import build_world


def measure_delta_errors(directory):
    """Return the errors of each tile's deltas."""
    frames = LoggedFrames(build_world(directory.read_scenario()), directory)
    frames.read_new_frames()
    errors_m = defaultdict(list)
    for node_id, node in enumerate(read_node_series(directory, directory.read_plan())):
        path = directory.get_history_path(node.name)
        lines = path.read_bytes().splitlines() if path.exists() else []
        for record in map(msgspec.json.decode, lines):
            if record["event"] == "submit" and record["sample_count"]:
                row = np.searchsorted(node.times_s[:-1], record["first_seen_s"] + 0.01)
                index = np.searchsorted(frames.times_s[node_id], node.times_s[row]) - 1
                error_m = measure_frame_error(frames, node_id, int(index), node.corrections_m[row])
                errors_m[record["tile"]].append(error_m)
    return errors_m


def measure_coverage(path):
    """Return the radius that each tile shows, and whether it covers each of the tile's deltas."""
    errors_m = measure_delta_errors(RunDirectory(path))
    snapshot = TabletMap(find_tablet_directory(path)).archive.read_snapshot()
    shown_m = {t: get_tile_uncertainty(snapshot, t) for t in errors_m.keys() & snapshot.views}
    return list(shown_m.values()), [np.array(errors_m[t]) <= shown_m[t] for t in shown_m]
