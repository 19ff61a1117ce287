"""Scenario overrides of small missions."""

SMALL_BUILDING = [
    "building.floors=3",
    "building.width_m=20",
    "building.depth_m=16",
    "building.collapse=0.4",
    "swarm.drones=14",
    "sensor.width=32",
    "sensor.height=24",
]
TINY_MISSION = [
    "duration_s=70",
    "drain_s=60",
    "building.floors=2",
    "building.width_m=12",
    "building.depth_m=12",
    "building.stairwells=1",
    "swarm.drones=8",
    "swarm.replicas=3",
    "swarm.hotspot_drones=3",
    "swarm.hotspot_landings=1",
    "sensor.width=24",
    "sensor.height=18",
]
EXPLORING = ["swarm.navigation=explore", "swarm.hotspot_drones=0", "radio.shared_channel=true"]
DROPOUT = [
    "merge.max_base_age=2",
    "merge.send_redundant=true",
    "faults=[{at_s=25, kind='out_of_range', target='hotspot_scouts', duration_s=30,"
    " backlog_bytes=40000}, {at_s=40, kind='crash', target='scouts', floors=[0], duration_s=5}]",
]
