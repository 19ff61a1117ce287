import json
from collections import Counter

import numpy as np
import pytest

from benchmarks.alternatives import voxel_codec
from benchmarks.alternatives.__main__ import main
from benchmarks.alternatives.transport import Kind, Uplink
from benchmarks.alternatives.voxel_codec import OPTIONAL, REQUIRED, Occupancy, Stream
from benchmarks.alternatives.voxel_map import VoxelMap
from benchmarks.alternatives.voxel_settings import VoxelSettings
from tilemesh.protocol.geometry import TILE_CELLS, TileGrid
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


def test_full_voxel_map_evicts_and_reuses_a_cleared_block():
    open_tiles = {}

    def evict_oldest_tile():
        tile = next(iter(open_tiles))
        del open_tiles[tile]
        return tile

    grid = TileGrid((0, 0, 0), (10, 1, 1))
    voxel_map = VoxelMap(grid, VoxelSettings(), 30_000, evict_oldest_tile, lambda count: None)
    for tile in range(10):
        depth_m = 1.125 + tile / 8
        frame = SensorFrame(
            np.full((12, 16), depth_m, np.float32),
            np.zeros((12, 16, 3), np.uint8),
            np.array([4 * tile + 2.0, 2.0, 0.05]),
            np.eye(3),
            (32, 32, 7.5, 5.5),
            6.0,
        )
        voxel_map.add_frame(frame, open_tiles.setdefault)
        layers = voxel_map.classify_tile(tile).voxels.nonzero()[2]
        assert set(layers) == {int((depth_m + 0.05) / 0.25)}
    assert len(open_tiles) == 3
    assert voxel_map.nbytes <= 30_000


class RecordingMesh:
    def __init__(self):
        self.messages = []

    def is_queued(self, destination, key):
        return False

    def send(self, now, destination, message, traffic_class, key):
        self.messages.append(message)
        return True


def test_upload_is_retransmitted_until_its_own_boot_is_acknowledged():
    mesh = RecordingMesh()
    uplink = Uplink(mesh, 0x0102, Counter())
    uplink.send(0, b"body", [7], TrafficClass.FEED)
    uplink.transmit_due(1)
    assert len(mesh.messages) == 1
    uplink.handle_acknowledgement(2, bytes([Kind.ACKNOWLEDGEMENT, 9, 9, 0, 1]))
    uplink.transmit_due(40)
    assert mesh.messages == [mesh.messages[0]] * 2
    assert uplink.busy_tiles == {7}
    uplink.handle_acknowledgement(41, bytes([Kind.ACKNOWLEDGEMENT, 1, 2, 0, 1]))
    uplink.transmit_due(200)
    assert len(mesh.messages) == 2
    assert not uplink.busy_tiles
