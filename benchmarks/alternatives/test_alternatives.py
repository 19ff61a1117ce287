import json
from collections import Counter

import numpy as np
import pytest

from benchmarks.alternatives import comparison, voxel_codec
from benchmarks.alternatives.__main__ import main
from benchmarks.alternatives.endpoint import Kind
from benchmarks.alternatives.transport import Uplink
from benchmarks.alternatives.voxel_codec import OPTIONAL, REQUIRED, Occupancy, Stream
from benchmarks.alternatives.voxel_fusion import FusedTile
from benchmarks.alternatives.voxel_map import VoxelMap
from benchmarks.alternatives.voxel_settings import VoxelSettings
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, TileGrid
from tilemesh.protocol.hardware import SensorFrame, TrafficClass
from tilemesh.runtime.run_directory import RunDirectory

SCENARIO = """
duration_s = 100
drain_s = 0
[building]
floors = 2
width_m = 12
depth_m = 12
stairwells = 1
[swarm]
drones = 8
[[faults]]
at_s = 15
duration_s = 10
"""


@pytest.fixture
def create_arguments(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    paths = [str(tmp_path / "scenario.toml"), "--output", str(tmp_path / "run")]
    return lambda name, *options: [name, *paths, "--mode", "simulate", *options]


@pytest.mark.parametrize("name", ["voxel-streaming", "model-averaging"])
def test_alternative_maps_a_small_building_through_a_relay_crash(name, create_arguments, tmp_path):
    assert main(create_arguments(name, "--stop-when-usable")) == 0
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["time_to_usable_s"] >= report["flight_bound_s"]
    assert report["end_reason"] == "stopped"
    assert report["faults"][0]["nodes"][0].startswith("replica")
    (tablet,) = RunDirectory(tmp_path / "run").read_final_telemetry("tablet")
    assert report["tablet_bytes"] == sum(tablet.counters.received_bytes.values())
    assert 0 < report["tablet_bytes_at_usable"] < report["tablet_bytes"]


def test_exploring_voxel_scouts_keep_an_outage_beyond_their_memory(create_arguments, tmp_path):
    overrides = [
        'swarm.navigation="explore"',
        "swarm.memory_bytes=1200000",
        'faults=[{at_s=1, kind="out_of_range", target="tablet", duration_s=40}]',
    ]
    options = [item for override in overrides for item in ("--set", override)]
    assert main(create_arguments("voxel-streaming", "--stop-when-usable", *options)) == 0
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["counts"]["forced_messages"] > 0
    assert report["time_to_usable_s"] > max(41, report["explored_s"])
    assert report["final_recall"] >= 0.97


def test_comparison_flies_both_systems_through_the_same_faults(tmp_path, monkeypatch, capsys):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    mission = comparison.Mission(str(tmp_path / "scenario.toml"), 45, 5, scout_count=4)
    monkeypatch.setitem(comparison.MISSIONS, "small", mission)
    comparison.main([str(tmp_path), "--missions=small", "--faults=outage", "--seeds=1"])
    reports = [json.loads(path.read_text()) for path in tmp_path.glob("*/report.json")]
    first, second = ([fault["nodes"] for fault in report["faults"]] for report in reports)
    assert first == second
    assert list(map(len, first)) == [1, 2]
    rows = [line.split(" | ") for line in capsys.readouterr().out.splitlines()[2:]]
    assert [row[2] for row in rows] == ["tilemesh", "voxel-streaming"]


def test_model_averaging_refuses_exploring_flights(create_arguments, capsys):
    assert main(create_arguments("model-averaging", "--set", 'swarm.navigation="explore"')) == 2
    assert "swarm.navigation" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (("--tune", "window=0"), "window"),
        (("--tune", "unknown=1"), "unknown"),
        (("--set", 'faults=[{at_s=5, target="tablet"}]'), "restarts the tablet"),
    ],
)
def test_bad_input_exits_2_and_names_the_cause(options, expected, create_arguments, capsys):
    assert main(create_arguments("voxel-streaming", *options)) == 2
    assert expected in capsys.readouterr().err


@pytest.mark.parametrize("seed", range(5))
def test_decoder_tracks_encoder_over_successive_differences(seed):
    random, logits = np.random.default_rng(seed), voxel_codec.load_logits()
    shape = VoxelSettings().voxel_shape
    blank = sent = received = voxel_codec.create_blank(shape)
    for _ in range(3):
        voxels, cells = (
            random.choice([0, OPTIONAL, REQUIRED], size, p=[0.9, 0.05, 0.05]).astype(np.uint8)
            for size in (shape, TILE_CELLS)
        )
        encoder = Stream(logits)
        before, sent = sent, encoder.code_occupancy(Occupancy(voxels, cells), sent)
        received = Stream(logits, encoder.finish()).code_occupancy(blank, received)
        assert np.array_equal(received.voxels, sent.voxels)
        assert np.array_equal(received.cells, sent.cells)
        assert sent.voxels[voxels == REQUIRED].all()
        assert np.array_equal(sent.voxels[voxels == 0], before.voxels[voxels == 0])


def create_frame(depth_m):
    """Return the view of a ceiling in tile 0."""
    depth = np.full((48, 64), depth_m, np.float32)
    color, position = np.zeros((48, 64, 3), np.uint8), np.array([2.0, 2.0, 0.05])
    return SensorFrame(depth, color, position, np.eye(3), (64, 64, 31.5, 23.5), 6.0)


def test_voxel_map_erases_a_surface_that_rays_have_crossed():
    voxel_map = VoxelMap(TileGrid((0, 0, 0), (1, 1, 1)), VoxelSettings(), lambda count: None)
    voxel_map.add_frame(create_frame(1.125), int)
    voxel_map.set_sent(0, Occupancy(*(item // REQUIRED for item in voxel_map.classify_tile(0))))
    assert voxel_map.carve_tile(0) == 0
    assert voxel_map.classify_tile(0).voxels[7, 7].nonzero()[0].tolist() == [4]
    voxel_map.add_frame(create_frame(2.625), int)
    assert voxel_map.carve_tile(0) > 0
    assert voxel_map.classify_tile(0).voxels[7, 7].nonzero()[0].tolist() == [10]


def test_tablet_erases_a_voxel_after_consecutive_reports_of_free_space():
    settings = VoxelSettings(carving_votes=2)
    fused = FusedTile(settings)
    blank, occupied, free = (voxel_codec.create_blank(settings.voxel_shape) for _ in range(3))
    occupied.voxels[0, 0, 0] = occupied.cells[0, 0, 0] = free.cells[0, 0, 0] = 1
    for report in (occupied, free, occupied, free):
        fused.add_votes(blank, report)
        assert fused.classify_cells()[0, 0, 0] == CELL_OCCUPIED
    fused.add_votes(blank, free)
    assert fused.classify_cells()[0, 0, 0] == CELL_FREE


class RecordingMesh:
    def __init__(self):
        self.messages = []

    def is_queued(self, destination, key):
        return False

    def send(self, now, destination, message, traffic_class, key, priority):
        self.messages.append(message)
        self.priority = priority
        return True


def test_upload_is_retransmitted_until_its_own_boot_is_acknowledged():
    mesh = RecordingMesh()
    uplink = Uplink(mesh, 0x0102, Counter(), window=1, min_timeout_s=6)
    uplink.send(0, b"body", [7], TrafficClass.FEED)
    uplink.transmit_due(1)
    assert len(mesh.messages) == 1
    uplink.handle_acknowledgement(2, bytes([Kind.ACKNOWLEDGEMENT, 9, 9, 0, 1, 255]))
    uplink.transmit_due(40)
    assert mesh.messages == [mesh.messages[0]] * 2
    assert uplink.busy_tiles == {7: 1}
    uplink.handle_acknowledgement(41, bytes([Kind.ACKNOWLEDGEMENT, 1, 2, 0, 1, 255]))
    uplink.transmit_due(200)
    assert len(mesh.messages) == 2
    assert not uplink.busy_tiles


def test_upload_waits_for_an_earlier_one_of_its_tile_and_for_the_window():
    mesh = RecordingMesh()
    uplink = Uplink(mesh, 0, Counter(), window=3, min_timeout_s=6)
    for body, tile in ((b"a", 7), (b"b", 7), (b"c", 8), (b"d", 9)):
        uplink.send(0, body, [tile], TrafficClass.FEED)
    assert bytes(message[-1] for message in mesh.messages) == b"ac"
    uplink.handle_acknowledgement(1, bytes([Kind.ACKNOWLEDGEMENT, 0, 0, 0, 1, 255]))
    uplink.transmit_due(1)
    assert bytes(message[-1] for message in mesh.messages) == b"acbd"


def test_scout_whose_uploads_are_redundant_gets_the_lowest_priority():
    mesh, priorities = RecordingMesh(), []
    uplink = Uplink(mesh, 0, Counter(), window=1, min_timeout_s=6)
    for sequence in range(1, 8):
        uplink.send(0, b"body", [7], TrafficClass.FEED)
        uplink.handle_acknowledgement(0, bytes([Kind.ACKNOWLEDGEMENT, 0, 0, 0, sequence, 0]))
        priorities.append(mesh.priority)
    assert priorities == [3, 3, 3, 2, 1, 0, 0]
