"""Runs every check on the observations of one run."""

from testbed.independent import fault_checks, progress_checks, read_checks, write_checks

CHECKS = {
    name: function
    for module in (write_checks, read_checks, progress_checks, fault_checks)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def find_violations(observations):
    """Return the messages of each check that fails, by its name."""
    results = {name: list(check(observations)) for name, check in CHECKS.items()}
    return {name: messages for name, messages in results.items() if messages}
