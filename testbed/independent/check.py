"""Check a finished run against the promises in promises.md.

    python -m testbed.independent.check RUN_DIRECTORY

The exit code is 0 if all hold, 1 for a violation, 2 if the directory cannot be read, and 3 if the
run is too short to show progress.
"""

import argparse
import sys
from collections import Counter
from pathlib import Path

from testbed.independent.observations import load_observations
from testbed.independent.violations import find_violations, select_checks

PRINTED_VIOLATIONS_PER_CHECK = 5


def count_records(observations):
    """Return how much there was to check, since an empty run passes every check."""
    counts = Counter(record["event"] for record in observations.history)
    counts["unavailable"] = counts["read"] - len(observations.successful_reads)
    counts["rebased"] = sum(len(submit["replaces"]) for submit in observations.submissions.values())
    resolved = {record["delta"] for record in observations.select_events("ack", "refuse")}
    counts["unresolved"] = len(observations.submissions.keys() - resolved)
    counts["log_entries"] = len(observations.log)
    return dict(counts)


def print_violations(violations):
    for name, messages in violations.items():
        print(f"FAILED {name}: {len(messages)} violations")
        for message in messages[:PRINTED_VIOLATIONS_PER_CHECK]:
            print(f"  {message}")


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("run_directory", type=Path)
    run_directory = parser.parse_args(arguments).run_directory
    try:
        observations = load_observations(run_directory)
    except (OSError, ValueError) as error:
        parser.error(f"cannot read {run_directory}: {error}")
    violations = find_violations(observations)
    print_violations(violations)
    print(f"Records: {count_records(observations)}")
    is_too_short = not observations.sorties and observations.settled_s <= 0
    if is_too_short:
        print("Progress was not checked: the run did not drain, and had no 120 s without a fault")
    print(f"{len(violations)} of {len(select_checks(observations))} checks failed")
    if violations:
        return 1
    return 3 if is_too_short else 0


if __name__ == "__main__":
    sys.exit(main())
