"""Runs every check on the observations of one run."""

from testbed.independent import (
    fault_checks,
    incident_checks,
    progress_checks,
    read_checks,
    write_checks,
)


def collect_checks(*modules):
    return {
        name: function
        for module in modules
        for name, function in vars(module).items()
        if name.startswith("check_")
    }


CHECKS = collect_checks(write_checks, read_checks, progress_checks, fault_checks)
_SINGLE_FLIGHT_CHECKS = {
    "check_acknowledged_survives",
    "check_two_live_copies",
    "check_applied_once",
    "check_versions_consecutive",
    "check_reads_match_log",
    "check_every_delta_resolved",
    "check_reads_resume",
    "check_three_copies",
    "check_tablet_current",
}
"""They need the replicas' disks, one log for each tile, or shards that never close."""
INCIDENT_CHECKS = collect_checks(incident_checks) | {
    name: check for name, check in CHECKS.items() if name not in _SINGLE_FLIGHT_CHECKS
}


def select_checks(observations):
    return INCIDENT_CHECKS if observations.sorties else CHECKS


def run_checks(checks, observations):
    """Return the messages of each check that fails, by its name."""
    results = {name: list(check(observations)) for name, check in checks.items()}
    return {name: messages for name, messages in results.items() if messages}


def find_violations(observations):
    return run_checks(select_checks(observations), observations)
