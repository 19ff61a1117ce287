"""Seeded missions whose faults come at the peak load, with several tablets."""

import random
import tomllib
from pathlib import Path

from testbed.independent.incident_scenarios import TABLET_FAULT_KINDS, create_fault
from testbed.independent.launch_scenarios import DISK_FAULT_KINDS, OUTAGE_KINDS

_DISK_FAULT_INTERVAL_S = 45
"""The promises allow for one lost disk of a shard at a time."""


def read_packaged_scenario(name, seed):
    (path,) = (Path(__file__).parents[2] / "src").rglob(f"{name}.toml")
    return tomllib.loads(path.read_text()) | {"seed": seed}


def create_peak_faults(rng, start_s, end_s, floor_count, tablet_count, node_count=1):
    """Return a lost disk, outages of `node_count` nodes and a tablet's fault in each interval."""
    faults = []
    for first_s in range(start_s, end_s, _DISK_FAULT_INTERVAL_S):

        def add_fault(kind, target, span_s=_DISK_FAULT_INTERVAL_S, first_s=first_s, **keys):
            at_s, duration_s = first_s + rng.uniform(0, span_s), rng.choice((1, 4, 12, 25))
            faults.append(create_fault(at_s, kind, target, duration_s=duration_s, **keys))

        add_fault(rng.choice(DISK_FAULT_KINDS), "hottest_leader", span_s=5)
        add_fault(rng.choice(("pause", "out_of_range")), "leaders", count=node_count)
        add_fault(rng.choice(OUTAGE_KINDS), "scouts", count=2 * node_count)
        add_fault(rng.choice(TABLET_FAULT_KINDS), "tablet", tablet=rng.randrange(tablet_count))
    keys = {"kind": "partition", "duration_s": 20, "one_way": rng.random() < 0.5}
    floors = list(range(rng.randrange(1, floor_count), floor_count)) if floor_count > 1 else []
    return faults + [keys | {"at_s": rng.randrange(start_s, end_s), "floors": floors}] * bool(
        floors
    )


def create_small_scenario(name, seed, floor_count, drone_count, replica_count):
    return read_packaged_scenario("field-demo", seed) | {
        "name": f"{name}-{seed}",
        "duration_s": 150,
        "drain_s": 240,
        "building": {"floors": floor_count, "width_m": 20, "depth_m": 16, "stairwells": 1}
        | {"collapse": 0.05},
        "swarm": {
            "drones": drone_count,
            "replicas": replica_count,
            "hotspot_drones": 0,
            "navigation": "explore",
        },
        "sensor": {"width": 24, "height": 18, "rate_hz": 1},
        "merge": {"send_redundant": True, "max_base_age": 4},
        "tablets": [{"start_s": seed % 3 * 20}],
    }


def create_hotspot_scenario(seed):
    """Scouts crowd one landing, and some return from an outage with stale bases."""
    rng, scenario = random.Random(f"hotspot {seed}"), create_small_scenario("hot", seed, 2, 15, 7)
    dropout = create_fault(20, "out_of_range", "hotspot_scouts", count=3, duration_s=70)
    return scenario | {
        "swarm": {"drones": 15, "replicas": 7, "hotspot_drones": 6, "hotspot_landings": 1},
        "radio": {"bitrate_kbit_s": 150, "duplicate": 0.1, "reorder": 0.1},
        "faults": [dropout, *create_peak_faults(rng, 45, 135, 2, 2)],
    }


def create_collapse_scenario(seed):
    """A floor falls and destroys its drones. A tablet is destroyed later."""
    rng = random.Random(f"collapse {seed}")
    floors, at_s = [rng.randrange(1, 3)], rng.randrange(25, 60)
    faults = [
        {"at_s": at_s, "kind": "collapse", "floors": floors},
        create_fault(at_s, "destroy", "drones", floors=floors, count=16),
        create_fault(rng.uniform(40, 70), rng.choice(TABLET_FAULT_KINDS), "tablet", duration_s=8),
        create_fault(rng.uniform(110, 140), "destroy", "tablet", tablet=1),
    ]
    return create_small_scenario("collapse", seed, 3, 16, 9) | {"faults": faults}


def create_one_floor_scenario(seed):
    """The only floor's collapse destroys every replica, or with an odd seed all but two."""
    rng = random.Random(f"one floor {seed}")
    faults = create_peak_faults(rng, 41, 42, 1, 2)
    count = 6 - seed % 2 * 2 - (faults[0]["kind"] == "destroy")
    faults.append(create_fault(rng.uniform(90, 110), "destroy", "replicas", count=count))
    return create_small_scenario("one-floor", seed, 1, 10, 6) | {
        "drain_s": seed % 2 * 300,
        "faults": faults,
    }


def create_field_scenario(seed):
    """`field`, with further faults while its load is highest."""
    scenario = read_packaged_scenario("field", seed)
    faults = create_peak_faults(random.Random(f"field {seed}"), 60, 195, 12, 1, node_count=4)
    return scenario | {"duration_s": 340, "drain_s": 0, "faults": scenario["faults"] + faults}


def create_site_scenario(seed):
    """Two sorties of `incident-demo` with a third tablet, a collapse and a lost tablet."""
    rng, scenario = random.Random(f"site {seed}"), read_packaged_scenario("incident-demo", seed)
    faults = [
        *create_peak_faults(rng, 25, 115, 3, 3),
        {"at_s": 1800, "kind": "collapse", "floors": [1]},
        create_fault(2000, "destroy", "tablet", tablet=2),
        *create_peak_faults(rng, 3630, 3720, 3, 2),
    ]
    return scenario | {
        "duration_s": 3600 + 255,
        "drain_s": 0,
        "swarm": scenario["swarm"] | {"replicas": 8, "radio_time_s": 240},
        "tablets": [{"entrance": 1}, {"entrance": 0}],
        "sorties": [{"at_s": 3600, "drones": 24, "replicas": 8, "entrance": rng.randrange(2)}],
        "faults": faults,
    }


def create_incident_scenario(seed):
    """Two short sorties of `incident`, with its five tablets, its collapse and its lost tablet."""
    rng, scenario = random.Random(f"incident {seed}"), read_packaged_scenario("incident", seed)
    *first_faults, tablet_loss = scenario["faults"]
    faults = [
        *first_faults,
        *create_peak_faults(rng, 60, 150, 12, 5, node_count=4),
        tablet_loss | {"at_s": 5000, "tablet": 4},
        *create_peak_faults(rng, 7260, 7350, 12, 4, node_count=4),
    ]
    return scenario | {
        "duration_s": 7200 + 255,
        "drain_s": 0,
        "swarm": scenario["swarm"] | {"radio_time_s": 240},
        "sorties": scenario["sorties"][:1],
        "faults": faults,
    }
