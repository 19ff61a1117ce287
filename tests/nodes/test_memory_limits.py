"""No node of an accepted scenario is stopped for its memory. `Swarm` asserts that at every step."""

import pytest

EXPLORE = "swarm.navigation=explore"
LARGE_BOX = "building.search_bounds=[[-104, -104, -1], [116, 116, 59]]"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the margin omits the sensor frame")
def test_scout_leaves_room_for_a_large_sensor_frame(start_swarm):
    sensor = ("sensor.width=200", "sensor.height=150", "sensor.rate_hz=10")
    start_swarm(*sensor, "swarm.drones=4", "swarm.memory_bytes=1000000").run_for(20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no cache shrinks for the localizer")
def test_restarted_replica_leaves_room_for_its_localizer(start_swarm):
    swarm = start_swarm("swarm.memory_bytes=900000", "building.width_m=24", "building.depth_m=24")
    swarm.run_for(35)
    frame = swarm.world.render_frame(swarm.scout_ids[0], 0)
    for replica in map(swarm.get_node, swarm.replica_ids):
        replica.handle_sensor_frame(swarm.now, frame)
        assert replica.get_memory_bytes() <= swarm.plan.memory_bytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the estimate omits flight memory")
def test_exploring_replicas_fit_into_an_accepted_memory_limit(start_swarm):
    start_swarm(EXPLORE, "swarm.memory_bytes=1000000").run_for(5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a feed has a row for unmapped tiles")
def test_leader_of_every_shard_fits_into_its_memory_in_a_large_box(start_swarm):
    crash = '{at_s=130, kind="crash", target="leaders", duration_s=20}'
    drones = ("swarm.drones=5", "sensor.rate_hz=1", "merge.send_redundant=true")
    start_swarm(LARGE_BOX, *drones, "duration_s=200", f"faults=[{crash}]").run_for(190)
