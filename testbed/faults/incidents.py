"""Flies small incidents of three sorties and three tablets under random faults, and audits them.

    python -m testbed.faults.incidents FIRST_SEED SEED_COUNT

Tablet 2 is spared, and the drones' faults end before each closing time or leave a quorum, so
nothing may be lost.
"""

import random
import sys
import tempfile

from testbed.missions.incidents import SORTIE_OVERRIDES, list_sorties, simulate_incident
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run

START_TIMES_S = 0, 1000, 2000


def draw_keys(seed):
    generator, faults = random.Random(seed), []
    for start_s in START_TIMES_S:
        for target in "tablet", "replicas":
            kinds = ["crash", "wipe", "rollback", "pause", "out_of_range"]
            kinds += ["destroy"] * (target == "replicas" or start_s == START_TIMES_S[1])
            is_last = start_s == START_TIMES_S[-1]
            is_long = target == "tablet" and not is_last
            fault = {
                "kind": generator.choice(kinds),
                "target": target,
                "at_s": start_s + generator.uniform(1, 120 if is_long else 40),
                "duration_s": generator.uniform(1, 100 if is_long else 15),
            }
            if target == "tablet":
                is_destroy = fault["kind"] == "destroy"
                fault["tablet"] = 0 if is_destroy else 1 if is_last else generator.randrange(2)
            faults.append(fault)
    entrances = [generator.randrange(2) for _ in START_TIMES_S[1:]]
    return {
        "seed": seed,
        "duration_s": 3000,
        "faults": faults,
        "tablets": [{"entrance": 1}, {"entrance": generator.randrange(2)}],
        "sorties": list_sorties(START_TIMES_S[1:], entrances),
    }


def find_violations(seed, output_directory):
    directory = simulate_incident(output_directory, *SORTIE_OVERRIDES, **draw_keys(seed))
    return audit_run(directory.path).violations + replay_run(directory.path).mismatches


def search_seeds(find_violations, first_seed, seed_count):
    failure_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        with tempfile.TemporaryDirectory() as path:
            violations = find_violations(seed, path)
        failure_count += bool(violations)
        print(f"seed {seed}: {len(violations)} violations", *violations[:3], sep="\n  ", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(search_seeds(find_violations, *map(int, sys.argv[1:])))
