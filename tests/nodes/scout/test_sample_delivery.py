"""What a scout saw reaches the map, and stays there."""

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR
from tilemesh.nodes.scout.evidence import MIN_NOVELTY_M2
from tilemesh.protocol.messages import Quality


def measure_tile_areas(swarm):
    areas_m2 = np.zeros(swarm.plan.grid.tile_count)
    for coded in swarm.read_tablet_views():
        areas_m2[coded.tile] = swarm.model.decode_view(coded.data, Quality(coded.quality)).evidence
    return areas_m2


def test_backlog_on_an_old_cached_base_erases_no_surface(start_swarm):
    """Rays that pass just over a deck free its cells, and the cached base lacks that deck."""
    fault = '{kind = "out_of_range", target = "scouts", count = 4, at_s = 30, duration_s = 150}'
    swarm = start_swarm(*FULL_SENSOR, "duration_s=175", f"faults=[{fault}]")
    swarm.run_for(175)
    areas_m2 = measure_tile_areas(swarm)
    swarm.drain()
    assert areas_m2.sum() > 500
    assert (areas_m2 - measure_tile_areas(swarm)).max() < 1


@pytest.mark.parametrize("wrong_motion_count", [1, 2])
def test_scout_sheds_no_samples_for_a_possibly_false_alarm(start_swarm, wrong_motion_count):
    swarm = start_swarm(*FULL_SENSOR)
    swarm.run_for(12)
    scout = swarm.get_node(swarm.scout_ids[0])
    localizer = scout._context.platform.localizer
    for _ in range(wrong_motion_count):
        localizer._handle_wrong_motion(swarm.now + 10, swarm.now)
    swarm.run_for(10)
    assert localizer.is_lost
    assert (scout.get_status()["samples"]["shed"] > 0) == (wrong_motion_count == 2)


def test_pose_shift_keeps_the_backlog_from_before_the_wrong_motion(start_swarm):
    fault = '{kind = "out_of_range", target = "scouts", count = 1, at_s = 1, duration_s = 100}'
    site = "building.width_m=48", "building.floors=1", "swarm.drones=4", "duration_s=100"
    swarm = start_swarm(*FULL_SENSOR, *site, f"faults=[{fault}]")
    swarm.run_for(50)
    scout = swarm.get_node(swarm.scout_ids[0])
    localizer, before = scout._context.platform.localizer, scout.get_status()["samples"]
    localizer._handle_wrong_motion(swarm.now, swarm.now)
    swarm.run_for(2)
    doubtful_count = scout.get_status()["samples"]["buffered"] - before["buffered"]
    localizer.shift_count += 1
    swarm.run_for(1)
    assert 0 < doubtful_count <= scout.get_status()["samples"]["shed"] < 0.9 * before["buffered"]


def test_scout_that_is_lost_at_its_last_frame_drains(start_swarm):
    fault = '{kind = "out_of_range", target = "scouts", count = 1, at_s = 1, duration_s = 19}'
    settings = "building.textures=true", "swarm.drones=4", "duration_s=20", f"faults=[{fault}]"
    swarm = start_swarm(*FULL_SENSOR, *settings)
    swarm.run_for(19)
    scout = swarm.get_node(swarm.scout_ids[0])
    localizer = scout._context.platform.localizer
    localizer._handle_wrong_motion(swarm.now + 10, swarm.now)
    swarm.run_for(2)
    swarm.wait_until(lambda: scout.get_status()["is_drained"])
    assert localizer.may_be_false_alarm
    assert any(map(scout._evidence._is_blocked, scout._evidence.pending.values()))
    assert scout.get_status()["samples"]["buffered"] > 0


@pytest.mark.parametrize("seed", [1, 2])
def test_samples_that_add_nothing_displace_no_frames_and_are_not_shed(start_swarm, seed):
    site = "building.width_m=32", "building.depth_m=32", "swarm.drones=5", "duration_s=150"
    swarm = start_swarm(*FULL_SENSOR, *site, f"seed={seed}")
    scout = swarm.get_node(swarm.scout_ids[0])
    pending = scout._evidence.pending

    def list_redundant_tiles():
        return {
            t for t, p in pending.items() if not p.novelty_m2 and p.last_seen_s < swarm.now - 20
        }

    swarm.wait_until(list_redundant_tiles)
    tiles, frames = list_redundant_tiles(), scout._evidence._store._recent_frames
    novel_tiles, frame_bytes = {t for t, p in pending.items() if p.novelty_m2}, frames.nbytes
    scout.get_memory_bytes = lambda: 10**7 * len(tiles & pending.keys())
    scout._enforce_memory_limit(swarm.now)
    counts = scout.get_status()["samples"]
    assert (counts["shed"], frames.nbytes) == (0, frame_bytes)
    assert counts.pop("observed") == sum(counts.values())
    assert novel_tiles <= pending.keys()


def test_drained_scout_holds_no_new_surface(start_swarm):
    swarm = start_swarm()
    swarm.drain()
    for scout in map(swarm.get_node, swarm.scout_ids):
        assert not any(pending.novelty_m2 for pending in scout._evidence.pending.values())


def test_flying_scout_writes_small_gains_of_tiles_that_it_has_left(start_swarm):
    swarm = start_swarm("swarm.drones=4", "duration_s=100")
    scout = swarm.get_node(swarm.scout_ids[0])
    pending = scout._evidence.pending

    def list_small_gains():
        return [p for p in pending.values() if 0 < p.novelty_m2 < MIN_NOVELTY_M2]

    swarm.run_for(30)
    gains = list_small_gains()
    assert gains
    assert not any(map(scout._evidence.exceeds_flush_threshold, gains))
    for gain in gains:
        gain.mean_seen_s -= 1000
    swarm.run_for(10)
    assert all(gain.mean_seen_s > 0 for gain in list_small_gains())
