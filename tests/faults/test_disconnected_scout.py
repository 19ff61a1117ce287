"""A scout cannot fly once its sensor has stopped, so it must be in contact by then."""

import pytest

from testbed.faults.cases import Case
from testbed.faults.field_cases import FieldLayout
from testbed.faults.verdict import check_case
from tilemesh.runtime.run_directory import RunDirectory


@pytest.mark.parametrize("seed", range(2, 12))
def test_no_scout_ends_out_of_contact_with_unsent_samples(tmp_path, seed):
    layout = FieldLayout(replica_count=3, scout_count=2, floor_count=10, seed=seed)
    check_case(Case(1, "floors", layout, duration_s=120, is_field=True), tmp_path)
    directory = RunDirectory(tmp_path)
    for name in {"scout-004", "scout-005"} - {c.node for c in directory.read_run().collisions}:
        status = directory.read_final_telemetry(name)[-1].status
        assert status["mesh"]["neighbour_count"] or not status["samples"]["buffered"]
