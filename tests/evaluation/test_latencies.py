"""No latency figure improves because a delta got no answer or no view."""

import math

from tilemesh.evaluation.history import AckEvent, History, RefuseEvent, SubmitEvent
from tilemesh.evaluation.reports.latencies import list_ack_latencies, list_stage_times
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.protocol.messages import Quality


def add_delta(history, name, t, node="a", boot=2, sample_count=1, ack_s=None, version=1):
    fields = {"node": node, "boot": boot, "tile": 0, "delta": name}
    history.submits[name] = SubmitEvent(
        t=t, base_version=0, sample_count=sample_count, replaces=(), **fields
    )
    if ack_s is not None:
        history.acks[name] = AckEvent(t=ack_s, version=version, **fields)


def test_unanswered_delta_counts_with_its_age_unless_its_writer_was_lost():
    history = History()
    add_delta(history, "acknowledged", 1, ack_s=3)
    add_delta(history, "acknowledged before a crash", 1, boot=1, ack_s=4)
    add_delta(history, "unanswered", 10)
    add_delta(history, "lost in a crash", 2, boot=1)
    add_delta(history, "lost with its drone", 2, node="b")
    add_delta(history, "refused", 2)
    history.refusals["refused"] = RefuseEvent(
        t=3, node="a", boot=2, tile=0, delta="refused", reason="stale_base", version=40
    )
    latencies = {submit.delta: s for submit, s in list_ack_latencies(history, 100, {"a": 2})}
    assert latencies == {"acknowledged": 2, "acknowledged before a crash": 3, "unanswered": 90}


def test_geometry_is_on_the_tablet_with_the_first_view_that_has_its_surface():
    history = History()
    add_delta(history, "shown", 1, ack_s=2, version=1)
    add_delta(history, "appearance", 3, sample_count=0, ack_s=4, version=2)
    add_delta(history, "never shown", 5, ack_s=6, version=3)
    views = [
        StoredView(1, 7.0, 0, 1, 0, Quality.EVIDENCE, b""),
        StoredView(2, 9.0, 0, 2, 0, Quality.GEOMETRY, b""),
    ]
    assert list_stage_times(history, views).tolist() == [[1, 1, 2, 9], [5, 5, 6, math.inf]]
