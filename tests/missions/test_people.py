"""People stay one numbered candidate each across sorties and the loss of a tablet."""

import json
import math

from testbed.findings import THERMAL_OVERRIDES
from testbed.missions.incidents import SORTIE_OVERRIDES, list_sorties, simulate_incident
from tilemesh.evaluation.run_evaluation import evaluate_run
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap

SORTIE_S = 3600


def test_second_tablet_keeps_the_numbers_of_a_destroyed_one_into_the_next_sortie(tmp_path):
    directory = simulate_incident(
        tmp_path / "run",
        *SORTIE_OVERRIDES,
        *THERMAL_OVERRIDES,
        "sensor.rate_hz=2",
        duration_s=SORTIE_S + 50,
        tablets=[{"entrance": 1}],
        sorties=list_sorties([SORTIE_S], [1]),
        faults=[{"at_s": 1000, "kind": "destroy", "target": "tablet", "tablet": 0}],
    )
    report = evaluate_run(directory.path)
    tablet_map = TabletMap(find_tablet_directory(directory.path))
    before, after = (
        {f.id: f for f in tablet_map.list_findings(tablet_map.archive.read_snapshot(t), "person")}
        for t in (SORTIE_S - 1, math.inf)
    )
    assert report.is_clean, report.violations
    assert sorted(finding.number for finding in before.values()) == list(range(1, len(before) + 1))
    assert all(after[key].number == finding.number for key, finding in before.items())
    assert all(after[key].number > 1000 for key in after.keys() - before.keys())
    figures = json.loads((directory.path / "people.json").read_text())
    counts = [
        sum(math.dist(f.position, figure) < 1.5 for f in after.values()) for figure in figures
    ]
    assert counts == [1] * 4
    assert any(f.evidence.first_seen_s < SORTIE_S < f.evidence.last_seen_s for f in after.values())
