"""The tablet gives each part of a region to one scout, and to another if that one fails."""

import msgspec

from testbed.exploration.worlds import create_plan
from tilemesh.nodes.priority_region import RegionDispatcher, ScoutState, TaskState, TaskStatus
from tilemesh.protocol.mission import NavigationSpec

PLAN = msgspec.structs.replace(create_plan(), navigation=NavigationSpec("explore"))
SCOUTS = {node_id: ScoutState((2.0 * node_id - 10, 2.0, 1.0), 400) for node_id in range(5, 21)}


class Tablet:
    def __init__(self):
        self.regions = RegionDispatcher(PLAN, 0, lambda _, *sent: self._sent.append(sent))

    def poll_tasks(self, now):
        """Return the tasks that are sent, by scout."""
        self._sent = []
        self.regions.poll(now, lambda: SCOUTS)
        return {scout: region for scout, region in self._sent if region.task_id}


def test_tasks_cover_the_region_with_the_nearest_scouts_until_they_are_finished():
    tablet, tiles = Tablet(), [x + 8 * y for x in range(3) for y in range(3)]
    tablet.regions.mark_region(0, tiles)
    tasks = tablet.poll_tasks(0)
    assert len(tasks) == 2
    assert max(tasks) <= 9
    covered = [t for task in tasks.values() for t in range(192) if task.contains_tile(PLAN.grid, t)]
    assert sorted(covered) == sorted(tiles)
    assert tablet.poll_tasks(5) == tasks
    for scout, task in tasks.items():
        tablet.regions.handle_status(6, scout, TaskStatus(task.task_id, TaskState.FINISHED))
    assert not tablet.poll_tasks(10)


def test_task_passes_on_from_a_scout_that_declines_or_is_silent():
    tablet = Tablet()
    tablet.regions.mark_region(0, [0])
    ((first, task),) = tablet.poll_tasks(0).items()
    tablet.regions.handle_status(1, first, TaskStatus(task.task_id, TaskState.DECLINED))
    (second,) = tablet.poll_tasks(5)
    (third,) = tablet.poll_tasks(30)
    assert len({first, second, third}) == 3


def test_scout_that_gets_the_operators_task_is_no_longer_sent_its_earlier_one():
    tablet = Tablet()
    tablet.regions.add_tasks(0, [0])
    (scout,) = tablet.poll_tasks(0)
    tablet.regions.mark_region(1, [0])
    tasks = tablet.poll_tasks(1)
    assert tasks[scout].is_marked
    assert len(tasks) == 2


def test_large_region_leaves_half_of_the_scouts_to_the_rest_of_the_map():
    tablet = Tablet()
    tablet.regions.mark_region(0, range(128))
    assert len(tablet.poll_tasks(0)) == len(SCOUTS) // 2


def test_task_passes_on_from_an_active_scout_that_observes_nothing(monkeypatch):
    tablet = Tablet()
    tablet.regions.mark_region(0, [0])
    ((first, task),) = tablet.poll_tasks(0).items()
    for now in range(5, 70, 5):
        monkeypatch.setitem(SCOUTS, first, SCOUTS[first]._replace(is_observing=now <= 40))
        tablet.regions.handle_status(now, first, TaskStatus(task.task_id, TaskState.ACTIVE))
        (scout,) = tablet.poll_tasks(now)
        assert (scout == first) == (now < 65)
