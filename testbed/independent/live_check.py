"""Fly missions with faults on real processes, with operators on each tablet, and check them.

    python -m testbed.independent.live_check FIRST_SEED SEED_COUNT [--family NAME]... [--output DIR]

It exits with 1 if any check fails. Each scenario, its run and its HTTP record stay in the output
directory, and a run that is there already is only checked again.
"""

import argparse
import json
import secrets
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from testbed.independent import hosts, incident_scenarios, load_scenarios, operator_checks
from testbed.independent.check import count_records, print_violations
from testbed.independent.collapsed_logs import list_first_epoch_entries, list_unacknowledged_reads
from testbed.independent.incident_checks import list_logged_digests
from testbed.independent.launch_scenarios import create_launch_scenario
from testbed.independent.observations import (
    TILEMESH_EXECUTABLE,
    load_observations,
    parse_json_lines,
)
from testbed.independent.operators import Operator
from testbed.independent.violations import collect_checks, find_violations, run_checks

FAMILIES = {
    "launch": create_launch_scenario,
    "hotspot": load_scenarios.create_hotspot_scenario,
    "collapse": load_scenarios.create_collapse_scenario,
    "one-floor": load_scenarios.create_one_floor_scenario,
    "sorties": incident_scenarios.create_scenario,
    "stranded": incident_scenarios.create_stranded_scenario,
    "handover": incident_scenarios.create_handover_scenario,
    "overlap": incident_scenarios.create_overlapping_scenario,
    "hosts": hosts.create_hosts_scenario,
}
LARGE_FAMILIES = {
    "site": load_scenarios.create_site_scenario,
    "field": load_scenarios.create_field_scenario,
    "incident": load_scenarios.create_incident_scenario,
}
"""At `--speed 1`, `site` needs about 3 cores, and the others 32."""
_PORT_COUNT = hosts.PORTS_PER_HOST * (1 + hosts.HOST_COUNT)
_FIRST_PORTS = range(12_000, 19_000, _PORT_COUNT)
"""Below the ephemeral ports, so that no connection takes one while its tablet is down."""
_READ_INTERVAL_S, _WRITE_INTERVAL_S = 0.7, 1.5
_VIEW_TIMEOUT_S = 120


def find_free_ports(port_count):
    """Return the first of `port_count` consecutive ports."""
    while True:
        first_port = secrets.choice(_FIRST_PORTS)
        with ExitStack() as stack:
            try:
                for port in range(first_port, first_port + port_count):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
        return first_port


def repeat_during(flight, action, interval_s):
    while not flight.done():
        action()
        time.sleep(interval_s)


def fly_mission(keys, run_directory, port, speed):
    scenario_path = run_directory.with_suffix(".toml")
    scenario_path.write_text(incident_scenarios.format_toml(keys))
    with run_directory.with_suffix(".log").open("w") as log:
        if keys["name"].startswith("hosts"):
            hosts.Hosts(run_directory, log, port).fly_incident(scenario_path, keys["seed"])
            return
        options = ["--output", run_directory, "--speed", str(speed), "--port", str(port)]
        command = [TILEMESH_EXECUTABLE, "run", scenario_path, *options]
        exit_code = subprocess.run(command, stdout=log, stderr=log).returncode
    if exit_code not in (0, 1):  # 1 also means that the host did not hold the speed.
        raise ValueError(f"tilemesh run exited with {exit_code}; see {log.name}")


def record_mission(keys, run_directory, speed):
    """Return the records of a reader and a writer on each tablet, and of its final status."""
    port, numbers = find_free_ports(_PORT_COUNT), range(1 + len(keys.get("tablets", ())))
    readers = [Operator(n, port + n, f"{keys['seed']} reader") for n in numbers]
    writers = [Operator(n, port + n, f"{keys['seed']} writer") for n in numbers]
    actions = [(reader.read_map, _READ_INTERVAL_S) for reader in readers]
    actions += [(writer.change_annotations, _WRITE_INTERVAL_S) for writer in writers]
    with ThreadPoolExecutor(1 + len(actions)) as pool:
        flight = pool.submit(fly_mission, keys, run_directory, port, speed)
        list(pool.map(lambda action: repeat_during(flight, *action), actions))
        flight.result()
    records = [record for operator in readers + writers for record in operator.records]
    return records + [record for n in numbers for record in record_finished_run(run_directory, n)]


def record_finished_run(run_directory, tablet_number):
    """Return the records of `tilemesh view`, which has no answer if that tablet has no disk."""
    port, deadline_s = find_free_ports(1), time.monotonic() + _VIEW_TIMEOUT_S
    operator = Operator(tablet_number, port, "viewer")
    arguments = ["view", run_directory, "--tablet", str(tablet_number), "--port", str(port)]
    output = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([TILEMESH_EXECUTABLE, *arguments], **output) as process:
        while process.poll() is None and not operator.read_status()["status"]:
            if time.monotonic() > deadline_s:
                break
            time.sleep(_READ_INTERVAL_S)
        process.terminate()
    return [record | {"is_final": True} for record in operator.records if record["status"]]


def find_operator_violations(records, observations):
    digests = defaultdict(set)
    reads = [(r["tile"], r["version"], r["digest"]) for r in observations.successful_reads]
    for tile, version, digest in list_logged_digests(observations) + reads:
        digests[tile, version].add(digest)
    return run_checks(collect_checks(operator_checks), operator_checks.Requests(records, digests))


def count_requests(records):
    counts = Counter(f"{record['method']} {record['status'] or 'unanswered'}" for record in records)
    lists = operator_checks.Requests(records, {}).marker_lists
    counts.update("complete lists" if is_complete else "partial lists" for *_, is_complete in lists)
    return dict(sorted(counts.items()))


def check_mission(keys, run_directory, speed):
    """Return the violations by check, and the counts of what was checked."""
    records_path = run_directory.with_suffix(".jsonl")
    if not records_path.exists():
        records = record_mission(keys, run_directory, speed)
        records_path.write_text("".join(f"{json.dumps(record)}\n" for record in records))
    records = parse_json_lines(records_path.read_text())
    observations, excepted_reads = load_observations(run_directory), []
    if not observations.sorties:
        if len(observations.epochs) > 1:
            observations.destroyed_entries = list_first_epoch_entries(run_directory)
        excepted_reads = list_unacknowledged_reads(observations)
        observations.destroyed_entries += excepted_reads
    violations = find_violations(observations) | find_operator_violations(records, observations)
    texts = [f"read tile {r['tile']} at version {r['version']}, which no" for r in excepted_reads]
    report = json.loads((run_directory / "report.json").read_text())
    for message in report["violations"] if report["is_audited"] else ["the run was not audited"]:
        if not any(text in message for text in texts):
            violations.setdefault("audit", []).append(message)
    counts = Counter(count_records(observations) | count_requests(records))
    counts["reads of destroyed, unacknowledged versions"] = len(excepted_reads)
    for fault in observations.run["faults"]:
        counts[f"fault {fault['kind']}"] += len(fault["nodes"]) or fault["kind"] == "collapse"
    return violations, counts


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    families = FAMILIES | LARGE_FAMILIES
    parser.add_argument("--family", action="append", choices=families, help="Default: all small.")
    parser.add_argument("--speed", type=float, default=3)
    parser.add_argument("--output", type=Path)
    options = parser.parse_args()
    output_directory = options.output or Path(tempfile.mkdtemp(prefix="tilemesh-check-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    failed_names, total_counts = [], Counter()
    for seed in range(options.first_seed, options.first_seed + options.seed_count):
        for family in options.family or FAMILIES:
            run_directory = output_directory / f"{family}-{seed}"
            print(f"Checking {run_directory}", flush=True)
            violations, counts = check_mission(families[family](seed), run_directory, options.speed)
            print_violations(violations)
            print(f"Records: {dict(counts)}", flush=True)
            failed_names += [run_directory.name] * bool(violations)
            total_counts += counts
    print(f"Total: {dict(sorted(total_counts.items()))}\nFailed: {failed_names}")
    return int(bool(failed_names))


if __name__ == "__main__":
    sys.exit(main())
