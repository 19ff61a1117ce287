"""The report's base ages count deltas, also across a recovery."""

from msgspec.structs import replace

from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.reports.dropouts import summarize_dropout
from tilemesh.evaluation.reports.node_series import read_node_series
from tilemesh.protocol.versions import replace_epoch
from tilemesh.runtime.run_directory import RunDirectory


def test_base_age_omits_the_epoch(mission):
    directory = RunDirectory(mission.directory)
    plan, history = directory.read_plan(), read_history(directory)
    for delta, refusal in history.refusals.items():
        history.refusals[delta] = replace(refusal, version=replace_epoch(refusal.version, 1))
    nodes = read_node_series(directory, plan)
    summary = summarize_dropout(plan, history, [], nodes, mission.report.faults, [])
    assert summary.oldest_base_age == mission.report.dropout.oldest_base_age
