"""Flies incidents of three sorties in which one of two tablets fails in every way, and audits them.

    python -m testbed.faults.handovers FIRST_SEED SEED_COUNT

That tablet starts late, crashes, is cut off, wiped, rolled back or destroyed, and bits flip in its
archives and checkpoints, in flight and between sorties. Sorties from its entrance are prepared on
it. Shards lose all their members and are recovered, and no replica's disk may come home.
The other tablet is spared, so the last map must have every acknowledged delta once.

Every fourth seed has only one tablet. It keeps its archives, and only its checkpoints are damaged.
Its scouts write to every tile in every sortie, so that each record matters.
"""

import math
import random
import sys
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest import mock

from testbed.faults.incidents import search_seeds
from testbed.missions.incidents import (
    SORTIE_OVERRIDES,
    create_recovering_options,
    flip_bit,
    keep_destroyed_logs,
    list_sorties,
    patch_landings,
    simulate_incident,
)
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.nodes.tablet.delta_restorer import DeltaRestorer
from tilemesh.replication.checkpoint import lineage
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.manifest import Lineage
from tilemesh.runtime import sorties

START_TIMES_S = 0, 1000, 2000
RADIO_TIME_S = 160

MUTATIONS = {
    "records_are_not_rebuilt": (SiteHistory, "_rebuild_start", lambda *_: None),
    "manifest_is_ignored": (lineage, "find_lineage", lambda *_: Lineage()),
    "deltas_are_not_offered": (DeltaRestorer, "add_delta", lambda *_: None),
}
"""Errors that the search must find, as arguments of `mock.patch.object`."""


def draw_keys(generator):
    faults, on_s = [], generator.choice([0, 0, 500, 1020])
    tablets = [{"entrance": 1, "start_s": on_s}]
    for start_s in START_TIMES_S:
        kind = generator.choice(["crash", "wipe", "rollback", "out_of_range", "destroy"])
        is_disk_fault = kind not in ("crash", "out_of_range")
        at_s = start_s + generator.uniform(1, RADIO_TIME_S + 40 * is_disk_fault)
        if on_s < at_s and (start_s or kind != "destroy"):
            fault = {"kind": kind, "at_s": at_s, "target": "tablet", "tablet": 1}
            faults.append(fault | {"duration_s": generator.uniform(1, RADIO_TIME_S)})
            on_s = math.inf if kind == "destroy" else on_s
        if generator.random() < 0.5:
            at_s = start_s + generator.uniform(5, 20 if start_s == START_TIMES_S[-1] else 120)
            faults.append({"kind": "destroy", "target": "replicas", "count": 3, "at_s": at_s})
    entrances = [generator.randrange(2) for _ in START_TIMES_S[1:]]
    return {
        "duration_s": 3000,
        "faults": faults,
        "tablets": tablets,
        "sorties": list_sorties(START_TIMES_S[1:], entrances),
    }


def find_violations(seed, output_directory):
    generator = random.Random(seed)
    keys, faulty_name, pattern = draw_keys(generator), "tablet-1", "node.[ac]*"
    if seed % 4 == 3:
        faults = [fault for fault in keys["faults"] if fault["target"] != "tablet"]
        keys |= {"tablets": [], "faults": faults, "merge": {"send_redundant": True}}
        faulty_name, pattern = "tablet", "node.checkpoint-*"
    options, prepare_disks = create_recovering_options(output_directory), sorties._prepare_disks

    def flip_random_bit(probability):
        paths = sorted(Path(output_directory, "nodes", faulty_name).glob(pattern))
        if paths and generator.random() < probability:
            path = generator.choice(paths)
            flip_bit(path, generator.randrange(path.stat().st_size))

    def act_on_tablets(t, telemetry):
        options.monitor(t, telemetry)
        flip_random_bit(0.02)

    def damage_and_prepare_disks(*arguments):
        flip_random_bit(0.7)
        prepare_disks(*arguments)

    with ExitStack() as stack:
        stack.enter_context(keep_destroyed_logs())
        stack.enter_context(mock.patch.object(sorties, "_prepare_disks", damage_and_prepare_disks))
        if generator.random() < 0.7:
            stack.enter_context(patch_landings(None))
        overrides = *SORTIE_OVERRIDES, f"swarm.radio_time_s={RADIO_TIME_S}", f"seed={seed}"
        run_options = replace(options, monitor=act_on_tablets)
        simulate_incident(output_directory, *overrides, options=run_options, **keys)
    mismatches = replay_run(output_directory).mismatches
    mismatches = [text for text in mismatches if f"{faulty_name} has a damaged" not in text]
    return audit_run(output_directory).violations + mismatches


if __name__ == "__main__":
    sys.exit(search_seeds(find_violations, *map(int, sys.argv[1:])))
