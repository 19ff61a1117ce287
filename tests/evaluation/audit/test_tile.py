"""The audit of one tile, on logs that are built by hand."""

import pytest

from testbed.replication.clients import create_submit
from testbed.replication.fakes import FakeModel, create_plan
from tilemesh.evaluation.audit.replay import TileReplay, TileReplays
from tilemesh.evaluation.audit.replica_logs import TileLog
from tilemesh.evaluation.audit.tile_audit import TileAudit
from tilemesh.evaluation.history import AckEvent, SubmitEvent

FIRST, SECOND = create_submit(4, 1), create_submit(4, 2)


def list_violations(current, superseded, version):
    """Audit the acknowledgement of `SECOND`. A recovery has committed the entries of `current`."""
    model, plan = FakeModel(), create_plan()
    log = TileLog(current, len(current), epoch_starts={0: 0, 1: len(current)})
    fields = {"t": 1, "node": "scout-004", "boot": 1, "tile": 0, "delta": str(SECOND.delta_id)}
    submit = SubmitEvent(**fields, base_version=0, sample_count=1, replaces=())
    ack = AckEvent(**fields, version=version)
    audit = TileAudit(
        TileReplays(model, plan, 0, {"replica-001": log, "replica-002": log}),
        [TileReplay(model, plan.max_base_age, superseded)],
        TileReplay(model, plan.max_base_age, ()),
        [submit, ack],
        plan.max_base_age,
        lambda t: set(),
        {},
    )
    return [text for _, text in (*audit._check_copies(ack), *audit._check_ack(ack))]


@pytest.mark.parametrize(("superseded", "count"), [([FIRST, SECOND], 0), ([SECOND, FIRST], 1)])
def test_acknowledged_version_may_be_that_of_the_superseded_log(superseded, count):
    assert len(list_violations([SECOND], superseded, version=2)) == count


def test_delta_that_only_a_superseded_log_applies_is_reported_as_such():
    first_text, second_text = list_violations([FIRST], [FIRST, SECOND], version=2)
    assert "is only in a superseded log" in first_text
    assert "the log does not apply it" in second_text
