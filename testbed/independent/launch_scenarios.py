"""Seeded missions whose replicas fail during the take-off, and again while a shard is repaired."""

import random

from testbed.independent.incident_scenarios import create_fault

DISK_FAULT_KINDS = ("wipe", "rollback", "destroy")
OUTAGE_KINDS = ("crash", "pause", "out_of_range")


def create_launch_scenario(seed):
    """One disk is lost at a time, each beside outages of other nodes."""
    rng = random.Random(f"launch {seed}")
    faults = []
    for start_s in (rng.uniform(1, 12), rng.uniform(65, 75)):
        target = "replicas" if start_s < 20 else "hottest_leader"
        kind, duration_s = rng.choice(DISK_FAULT_KINDS), rng.choice((1, 4, 12))
        faults.append(create_fault(start_s, kind, target, duration_s=duration_s))
        for target in ("replicas", "replicas", "tablet"):
            at_s, duration_s = start_s + rng.uniform(0, 12), rng.choice((2, 8, 20))
            faults.append(
                create_fault(at_s, rng.choice(OUTAGE_KINDS), target, duration_s=duration_s)
            )
    one_way = rng.random() < 0.5
    partition = {"kind": "partition", "floors": [rng.randrange(3)], "one_way": one_way}
    faults.append({"at_s": rng.randrange(10, 40), "duration_s": 15, **partition})
    replica_count = rng.choice((5, 7, 9))
    return {
        "name": f"launch-{seed}",
        "seed": seed,
        "duration_s": 110,
        "drain_s": 240,
        "building": {"floors": 3, "width_m": 16, "depth_m": 16, "stairwells": 1},
        "swarm": {
            "drones": replica_count + 4,
            "replicas": replica_count,
            "hotspot_drones": 0,
            "navigation": "explore",
        },
        "sensor": {"width": 16, "height": 12, "rate_hz": 1},
        "merge": {"send_redundant": True},
        "faults": faults,
    }
