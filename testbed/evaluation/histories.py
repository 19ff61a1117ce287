"""Edits the histories of a run, and checks the violations that the audit reports."""

import msgspec
import pytest

from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.evaluation.history import read_history


def find_writer(directory):
    crashed_names = directory.read_run().faults[1].nodes
    return next(
        a.node for a in read_history(directory).acks.values() if a.node not in crashed_names
    )


def assert_violation(directory, promise, text):
    violations = audit_run(directory.path).violations
    prefix = f"promise {promise}: "
    assert any(line.startswith(prefix) and text in line for line in violations), violations


def edit_history(directory, is_target, edit):
    """Replace the first matching record with the records that `edit` returns."""
    for name in directory.list_clients():
        records = list(directory.read_history(name))
        for index, record in enumerate(records):
            if is_target(record):
                records[index : index + 1] = edit(record)
                lines = msgspec.json.Encoder().encode_lines(records)
                directory.get_history_path(name).write_bytes(lines)
                return
    pytest.fail("the mission has no matching history record")


def is_ack(record):
    return record["event"] == "ack"
