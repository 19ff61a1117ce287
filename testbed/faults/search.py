"""The seeded fault search. Run it from the repository's root:

python -m testbed.faults.search --seeds 0:10000 --workers 16
python -m testbed.faults.search --seeds 4711 --output runs/seed-4711
python -m testbed.faults.search --field --seeds 0:700
python -m testbed.faults.search --tall --seeds 0:100
python -m testbed.faults.search --recoveries --seeds 0:700
python -m testbed.faults.search --compound --seeds 0:700
python -m testbed.faults.search --field --thermal --seeds 0:100
"""

import argparse
import os
import pprint
import signal
import sys
import time
import traceback
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest

from testbed.faults.cases import create_case
from testbed.faults.compound_cases import create_compound_case
from testbed.faults.field_cases import create_field_case, create_tall_case
from testbed.faults.mutations import MUTATIONS
from testbed.faults.recovery_cases import create_recovery_case
from testbed.faults.verdict import Verdict, check_case
from tilemesh.evaluation.parallel import map_in_workers

_SEED_TIMEOUT_S = 300
_SHOWN_VIOLATION_COUNT = 3


def parse_seeds(text):
    """Parse `SEED`, `START:STOP` or `START:STOP:STEP`."""
    numbers = [int(part) for part in text.split(":")]
    return range(*numbers) if len(numbers) > 1 else numbers


def raise_timeout(*_):
    raise TimeoutError(f"the seed has used {_SEED_TIMEOUT_S} s of processor time")


def run_case(case, output_directory):
    """A hang or an exception outside the nodes fails its seed, and the search continues."""
    signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, _SEED_TIMEOUT_S)
    try:
        return check_case(case, output_directory)
    except Exception:
        return Verdict(case.seed, [traceback.format_exc()], Counter())
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)


def create_thermal_case(create, seed):
    return replace(create(seed), has_thermal=True)


def parse_arguments():
    parser = argparse.ArgumentParser(description="Search for faults that break a promise.")
    parser.add_argument("--seeds", type=parse_seeds, required=True, help=parse_seeds.__doc__)
    parser.add_argument("--field", action="store_true", help="Fly under field conditions.")
    parser.add_argument("--tall", action="store_true", help="The same, beyond the routes' scope.")
    parser.add_argument("--recoveries", action="store_true", help="Recover during a partition.")
    parser.add_argument("--compound", action="store_true", help="Fail disks, and overlap faults.")
    parser.add_argument("--thermal", action="store_true", help="Add reports of people to any mix.")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--output", help="Keep the run directory of a single seed here.")
    parser.add_argument(
        "--mutation", choices=MUTATIONS, help="Inject a bug, to see how often it shows."
    )
    arguments = parser.parse_args()
    if not arguments.seeds or (arguments.output and len(arguments.seeds) > 1):
        parser.error("--seeds must name at least one seed, and exactly one with --output")
    return arguments


def main():
    arguments = parse_arguments()
    seeds = arguments.seeds
    create, option = (create_field_case, " --field") if arguments.field else (create_case, "")
    if arguments.tall:
        create, option = create_tall_case, " --tall"
    if arguments.recoveries:
        create, option = create_recovery_case, " --recoveries"
    if arguments.compound:
        create, option = create_compound_case, " --compound"
    if arguments.thermal:
        create, option = partial(create_thermal_case, create), f"{option} --thermal"
    if arguments.mutation:
        MUTATIONS[arguments.mutation](pytest.MonkeyPatch())
    if len(seeds) == 1:
        pprint.pp(create(seeds[0]), width=100)
    start_s, counts, failed_seeds = time.monotonic(), Counter(), []
    verdicts = map_in_workers(
        lambda seed: run_case(create(seed), arguments.output), seeds, worker_limit=arguments.workers
    )
    for done_count, (seed, violations, seed_counts) in enumerate(verdicts, 1):
        counts += seed_counts
        if shard_count := seed_counts["approved_recoveries"]:
            print(f"Seed {seed}: the operator recovered {shard_count} shards", flush=True)
        if violations:
            failed_seeds.append(seed)
            print(
                f"FAILED {create(seed).mix}: python -m testbed.faults.search{option} --seeds {seed}"
            )
            for violation in violations[: None if len(seeds) == 1 else _SHOWN_VIOLATION_COUNT]:
                print(f"    {violation}", flush=True)
        if done_count % 100 == 0:
            print(f"{done_count} of {len(seeds)} seeds, {len(failed_seeds)} failed", flush=True)
    print(", ".join(f"{name} {count:,}" for name, count in sorted(counts.items())))
    duration_s = time.monotonic() - start_s
    print(f"{len(seeds)} seeds in {duration_s:.0f} s, {len(failed_seeds)} failed: {failed_seeds}")
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
