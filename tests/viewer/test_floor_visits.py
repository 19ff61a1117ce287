"""With low storeys, two floors share a layer of tiles."""

from msgspec.structs import replace

from tests.nodes.conftest import start_swarm  # noqa: F401
from tests.viewer.test_missing_evidence import read_status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import AnnotationStore, PriorityRegion


def test_scout_on_the_floor_below_is_no_visit(start_swarm):  # noqa: F811
    swarm = start_swarm("building.floor_height_m=2.6", "duration_s=120")
    swarm.run_for(30)
    tablet = swarm.get_node(TABLET_ID)
    record_report = tablet._contacts.record_report

    def record_on_floor_0(now, source, report):
        positions = tuple((*entry[:4], 4, entry[5]) for entry in report.positions)
        record_report(now, source, replace(report, positions=positions))

    tablet._contacts.record_report = record_on_floor_0
    tablet.set_priority_tiles(tiles := list(range(swarm.plan.grid.tile_count)))
    swarm.run_for(60)
    tablet._contacts.record_observation(tiles, swarm.now)  # Each tile has new evidence.
    store = AnnotationStore(swarm.mission.directory.get_node_directory("tablet"))
    for floor in (0, 1):
        store.write_priority_region(PriorityRegion(floor, (0, 0), (99, 99), tiles, 30))
        status = read_status(swarm)
        assert (status["priority_visit_s"] > 31) == (floor == 0)
        assert (status["floor_observed_s"][floor] > 31) == (floor == 0)
    assert 0 < max(filter(None, status["tile_observed_s"])) <= 31
