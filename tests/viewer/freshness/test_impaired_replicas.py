"""A replica whose flash is full stays impaired, although nobody sends it anything."""

from testbed.localization.flights import FULL_SENSOR


def test_full_flash_counts_as_failing_without_a_new_write(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, f"swarm.flash_bytes={2**18}", "building.width_m=48")
    swarm.run_for(50)
    services = [swarm.get_node(node_id)._service for node_id in swarm.replica_ids]
    assert sum(not service.is_disk_failing(swarm.now + 600) for service in services) < 2
