"""Measures the person detector alone, without a radio.

    python -m benchmarks.person_detection RUN_DIRECTORY --layouts 1 2 3 [--without CUE]

It replays the logged flights of an exploring run over new figures and decoys, one set for each
layout. Only the frames that face a warm object are rendered, and one in `BACKGROUND_PERIOD` of the
others. It then flies at solid people among rubble, which no scenario has.
"""

import argparse
from collections import Counter
from unittest import mock

import msgspec
import numpy as np

from testbed.findings import approach_boxes, sample_solid_person
from tilemesh.evaluation.scoring.frame_sources import LoggedFrames
from tilemesh.evaluation.scoring.people import find_seen_times, score_listings
from tilemesh.model.findings import tracks
from tilemesh.model.findings.detector import PersonDetector
from tilemesh.nodes.tablet.people import PersonTable
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import PersonListing
from tilemesh.world.parking import decals
from tilemesh.world.world import World, build_world

BACKGROUND_PERIOD = 50
SOLID_PERSON_COUNT = 200
DECOY_KINDS = "bonnet", "hot pipe", "puddle", "hot bonnet", "pipe", "hot puddle"
"""In the order of their placement, where a floor has room for each."""


def replay_flight(world, frames, node_id, sources, operation_counts):
    """Yield each report with its time."""
    detector = PersonDetector(world.grid, node_id, operation_counts.append)
    for index, t in enumerate(frames.times_s[node_id].tolist()):
        position, rotation = frames.get_pose(node_id, index)
        x, y, z = ((sources - position) @ rotation).T
        is_in_view = (np.abs(x) < z + 1.5) & (np.abs(y) < 3) & (z < 6.5)
        if is_in_view.any() or index % BACKGROUND_PERIOD == 0:
            detector.add_frame(t, frames.render_frame(node_id, index, noisy=True))
            operation_counts.append(None)
        yield from ((t, report) for report in detector.pop_reports(t, 0.0))


def measure_layout(base, directory, layout):
    with mock.patch.multiple(decals, _DECAL_STREAM=100 + layout, _HEAT_STREAM=200 + layout):
        world = World(base.scenario, base.building, base.flight_plan)
    frames, figures = LoggedFrames(world, directory), np.array(world.building.figures)
    frames.read_new_frames()
    transforms = world.building.heat_decals.transforms
    sources = np.linalg.solve(transforms[..., :3], [[0.5], [0.5], [0]] - transforms[..., 3:])[
        ..., 0
    ]
    table, listings, counts = PersonTable(), [], []
    flights = (replay_flight(world, frames, n, sources, counts) for n in frames.times_s)
    for t, report in sorted(item for flight in flights for item in flight):
        table.add_reports(t, [report])
        listings += ([] for _ in table.candidates[len(listings) :])
        for items, candidate in zip(listings, table.candidates, strict=True):
            items.append(PersonListing(t, candidate.position))
    seen_times_s = find_seen_times(world, frames, [], np.inf)
    scores = score_listings(figures, seen_times_s, world.building.floor_levels_m, [listings])
    kinds = Counter()
    for candidate in table.candidates:
        distances_m = np.linalg.norm(sources - candidate.position, axis=1)
        if distances_m.min() > 1.6:
            kinds["other"] += 1
        elif (index := distances_m.argmin() - len(figures)) >= 0:
            kinds[DECOY_KINDS[index % len(DECOY_KINDS)]] += 1
    mflop = sum(filter(None, counts)) / counts.count(None) / 1e6
    print(f"layout {layout}: {scores}, {dict(kinds)}, {mflop:.2f} Mflop a frame", flush=True)


def measure_solid_people():
    found = Counter()
    for seed in range(1000, 1000 + SOLID_PERSON_COUNT):
        posture, y_m, boxes, ambient_c = sample_solid_person(seed)
        reports, _ = approach_boxes(boxes, ambient_c=ambient_c, seed=seed)
        found[posture] += any(np.hypot(r.position[0] - 4, r.position[1] - y_m) < 1 for r in reports)
    print(f"solid people found in one pass, of {SOLID_PERSON_COUNT // 4} each: {dict(found)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=RunDirectory)
    parser.add_argument("--layouts", type=int, nargs="+", default=[1])
    parser.add_argument("--without", help="A factor of `tracks` to hold at 1, such as _HOT_C.")
    arguments = parser.parse_args()
    if arguments.without:
        zero, one = getattr(tracks, arguments.without)
        setattr(tracks, arguments.without, np.sign(zero - one) * np.array([1001, 1000]))
    scenario = arguments.run_directory.read_scenario()
    sensor = msgspec.structs.replace(scenario.sensor, thermal=True)
    base = build_world(msgspec.structs.replace(scenario, sensor=sensor))
    for layout in arguments.layouts:
        measure_layout(base, arguments.run_directory, layout)
    measure_solid_people()


if __name__ == "__main__":
    main()
