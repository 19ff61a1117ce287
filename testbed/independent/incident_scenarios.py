"""Seeded incidents with several sorties and tablets, whose tablets and replicas fail under load."""

import json
import random

RADIO_TIME_S = 100
SORTIE_INTERVAL_S = 3600
TABLET_FAULT_KINDS = ("crash", "wipe", "rollback", "out_of_range", "pause")


def create_fault(at_s, kind, target, **keys):
    return {"at_s": round(at_s, 1), "kind": kind, "target": target, **keys}


def create_flight_faults(rng, start_s, tablet_number):
    """Return one sortie's faults. Of the tablets, only `tablet_number` fails."""
    kind, at_s = rng.choice(TABLET_FAULT_KINDS), rng.uniform(15, 95)
    duration_s = rng.choice((2, 10, RADIO_TIME_S + 5 - at_s))
    faults = [
        create_fault(start_s + at_s, kind, "tablet", tablet=tablet_number, duration_s=duration_s),
        create_fault(start_s + rng.uniform(10, 60), "crash", "scouts", duration_s=3),
    ]
    kind = rng.choice(("crash", "wipe", "rollback", "destroy", "pause", "out_of_range"))
    at_s, duration_s = start_s + rng.uniform(15, 70), rng.choice((2, 15))
    faults.append(create_fault(at_s, kind, "hottest_leader", duration_s=duration_s))
    if rng.random() < 0.3:
        at_s = start_s + rng.uniform(20, 60)
        faults.append({"at_s": round(at_s), "kind": "partition", "floors": [1], "duration_s": 15})
    return faults


def create_scenario(seed):
    """Each sortie, with the interval after it, has one tablet that fails."""
    rng = random.Random(seed)
    sortie_count, tablet_count = rng.choice((2, 3, 3)), rng.choice((2, 2, 3))
    running_numbers, faults = list(range(tablet_count)), []
    for number in range(sortie_count):
        start_s, tablet_number = number * SORTIE_INTERVAL_S, rng.choice(running_numbers)
        faults += create_flight_faults(rng, start_s, tablet_number)
        kind = rng.choice(("wipe", "destroy", "rollback", None, None))
        if kind and number + 1 < sortie_count and len(running_numbers) > 1:
            at_s = start_s + SORTIE_INTERVAL_S / 2
            keys = {"rollback_s": at_s - start_s - 60} if kind == "rollback" else {}
            faults.append(create_fault(at_s, kind, "tablet", tablet=tablet_number, **keys))
            if kind == "destroy":
                running_numbers.remove(tablet_number)
        if len(running_numbers) == 1:  # A further loss would take the only archive.
            break
    return {
        "name": f"incident-{seed}",
        "seed": seed,
        "duration_s": (sortie_count - 1) * SORTIE_INTERVAL_S + RADIO_TIME_S + 15,
        "drain_s": 0,
        "building": {"floors": 2, "width_m": 24, "depth_m": 20, "stairwells": 1, "entrances": 2},
        "swarm": {
            "drones": 7,
            "replicas": 5,
            "hotspot_drones": 0,
            "navigation": "explore",
            "radio_time_s": RADIO_TIME_S,
        },
        "sensor": {"width": 16, "height": 12, "rate_hz": 1},
        "merge": {"send_redundant": rng.random() < 0.5},
        "tablets": [{"entrance": number % 2} for number in range(1, tablet_count)],
        "sorties": [
            {
                "at_s": number * SORTIE_INTERVAL_S,
                "entrance": rng.randrange(2),
                "drones": (replica_count := rng.choice((4, 5, 6))) + 2,
                "replicas": replica_count,
            }
            for number in range(1, sortie_count)
        ],
        "faults": faults,
    }


def create_stranded_scenario(seed):
    """No replica's disk comes home, so the tablets' archives are the only copies."""
    scenario = create_scenario(seed)
    starts_s = 0, *(sortie["at_s"] for sortie in scenario["sorties"])
    losses = [create_fault(t + RADIO_TIME_S - 1, "destroy", "replicas", count=6) for t in starts_s]
    return scenario | {"name": f"stranded-{seed}", "faults": scenario["faults"] + losses}


def create_handover_scenario(seed):
    """One tablet misses the end of sortie 0, and the other the start of sortie 1."""
    rng, scenario = random.Random(f"handover {seed}"), create_scenario(seed)
    first_number, at_s = rng.randrange(2), rng.uniform(30, 70)
    outages = [
        (at_s, first_number, RADIO_TIME_S + 5 - at_s),
        (SORTIE_INTERVAL_S, 1 - first_number, rng.uniform(20, 35)),
    ]
    faults = [
        create_fault(t, rng.choice(("crash", "out_of_range")), "tablet", tablet=n, duration_s=span)
        for t, n, span in outages
    ]
    return scenario | {
        "name": f"handover-{seed}",
        "duration_s": SORTIE_INTERVAL_S + RADIO_TIME_S + 15,
        "tablets": scenario["tablets"][:1],
        "sorties": [scenario["sorties"][0] | {"entrance": 0}],
        "faults": faults,
    }


def create_overlapping_scenario(seed):
    """Sortie 1 only joins sortie 0. Sortie 2 joins it too, and has its own logs by 265 s."""
    rng, scenario = random.Random(f"overlap {seed}"), create_scenario(seed)
    tablet_count, replica_count = len(scenario["tablets"]) + 1, rng.choice((4, 5, 6))
    sorties = [
        {"at_s": rng.randrange(10, 40), "drones": rng.choice((2, 3)), "replicas": 0},
        {"at_s": rng.randrange(160, 200), "drones": replica_count + 3, "replicas": replica_count},
    ]
    errors = rng.choice(({}, {"placement_error_m": 0.5, "placement_error_deg": 5}))
    first_number, last_number = rng.randrange(tablet_count), rng.randrange(tablet_count)
    faults = [
        fault
        for start_s, number in ((0, first_number), (100, first_number), (265, last_number))
        for fault in create_flight_faults(rng, start_s, number)
    ]
    return scenario | {
        "name": f"overlap-{seed}",
        "duration_s": 420,
        "swarm": scenario["swarm"] | {"radio_time_s": 2 * RADIO_TIME_S},
        "sensor": {"width": 32, "height": 24, "rate_hz": 1},
        "sorties": [sortie | errors | {"entrance": rng.randrange(2)} for sortie in sorties],
        "faults": faults,
    }


def format_toml(value):
    """Return a scenario's lines. JSON and TOML agree on scalars."""
    return "".join(f"{key} = {_format_value(item)}\n" for key, item in value.items())


def _format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {_format_value(v)}" for k, v in value.items()) + "}"
    if isinstance(value, list):
        return "[\n" + "".join(f"  {_format_value(item)},\n" for item in value) + "]"
    return json.dumps(value)
