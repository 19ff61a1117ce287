"""Turns a seed into a case under field conditions: exploration, the shared channel and attrition.

No fault is held back: whatever state the swarm is in, it must lose nothing and recover. Each case
ends by wiping the tablet, which gets its map back only from shards that can commit.
"""

import functools
import random
from typing import NamedTuple

from testbed.faults.cases import AppendOutage, Case, CaseBuilder, PowerCut
from tilemesh.network.discovery.destinations import SCOPE_SIZE
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.world import build_world

DURATION_S = 70
DRAIN_S = 220
REPAIR_S = 30
FIELD_MIXES = (
    "attrition",
    "double_loss",
    "slow_member",
    "launch",
    "restarts",
    "floors",
    "partition",
    "pack",
    "new_member",
)
"""The mix of each seed, as a cycle."""
TALL_MIXES = ("attrition", "double_loss", "floors", "partition", "pack", "restarts")


class FieldLayout(NamedTuple):
    replica_count: int
    scout_count: int
    floor_count: int
    seed: int

    @functools.cache  # noqa: B019
    def build_template(self):
        settings = {
            "duration_s": DURATION_S,
            "drain_s": DRAIN_S,
            "building.floors": self.floor_count,
            "building.width_m": 16,
            "building.depth_m": 16,
            "building.stairwells": 1,
            "swarm.drones": self.replica_count + self.scout_count,
            "swarm.replicas": self.replica_count,
            "sensor.width": 24,
            "sensor.height": 18,
            "faults": [],
        }
        overrides = [f"{key}={value}" for key, value in settings.items()]
        return build_world(load_scenario("field-demo", overrides, self.seed))


def create_field_case(seed):
    return _FieldCaseBuilder(seed).build_case()


def create_tall_case(seed):
    """Return a field case with so many replicas that none has a route to every other."""
    builder = _FieldCaseBuilder(seed)
    layout = FieldLayout(SCOPE_SIZE + 8, 6, 10, seed=builder.case.layout.seed)
    mix = TALL_MIXES[seed % len(TALL_MIXES)]
    builder.case = Case(seed, mix, layout, duration_s=DURATION_S + 60, is_field=True)
    return builder.build_case()


class _FieldCaseBuilder(CaseBuilder):
    def __init__(self, seed):
        self.random = random.Random(f"field/{seed}")
        mix = FIELD_MIXES[seed % len(FIELD_MIXES)]
        sizes = {
            "attrition": ((5, 5, 2), (5, 5, 3), (7, 5, 3)),
            "double_loss": ((5, 5, 2), (5, 5, 3), (7, 5, 3)),
            "slow_member": ((5, 5, 2),),
            "launch": ((3, 4, 2), (5, 4, 2), (12, 4, 3)),
            "restarts": ((12, 3, 4), (20, 3, 8)),
            "floors": ((10, 6, 6),),
            "partition": ((5, 6, 3),),
            "pack": ((10, 6, 6),),
            "new_member": ((16, 3, 4),),
        }
        layout = FieldLayout(*self.random.choice(sizes[mix]), seed=self.random.randint(1, 4))
        self.case = Case(seed, mix, layout, duration_s=DURATION_S, is_field=True)

    def build_case(self):
        case, choose = self.case, self.random.choice
        case.radio = {
            "channels": choose((16, 16, 4)),
            "loss": choose((0.1, 0.3, 0.3, 0.4)),
            "burst_frames": choose((1, 1, 4)),
            "frame_bytes": choose((250, 250, 127)),
        }
        case.merge = {"max_base_age": choose((4, 16))}
        getattr(self, f"add_{case.mix}")()
        self.repeat(1, lambda: self.add_fault("destroy", "scouts", self.random.uniform(20, 60)))
        # The tablet is a voter in small swarms, so its disk must outlast a repair.
        wipe_s = max(fault["at_s"] + REPAIR_S for fault in case.faults)
        self.add_fault("wipe", "tablet", max(wipe_s, case.duration_s), 1)
        return case

    def add_attrition(self):
        """Two replicas are destroyed one after the other, and then a third one restarts."""
        uniform = self.random.uniform
        at_s = uniform(5, 30)
        self.add_fault("destroy", "replicas", at_s)
        self.add_fault("destroy", "replicas", at_s := at_s + uniform(0, 15))
        target = self.random.choice(("hottest_leader", "replicas"))
        self.add_fault("crash", target, at_s + uniform(0, 20), uniform(1, 20), count=1)

    def add_double_loss(self):
        """Two replicas are destroyed at once, or one is destroyed while another restarts."""
        choose, uniform = self.random.choice, self.random.uniform
        self.case.merge["send_redundant"] = choose((False, True))
        at_s, destroyed_count = uniform(2, 60), choose((1, 2, 2))
        self.add_fault("destroy", choose(("replicas", "leaders")), at_s, count=destroyed_count)
        if destroyed_count == 1:
            self.add_fault("crash", choose(("replicas", "leaders")), at_s, uniform(0, 5), count=1)

    def add_slow_member(self):
        """One replica is alive and in range, but gets no entries until two are destroyed."""
        uniform = self.random.uniform
        self.case.merge["send_redundant"] = True
        at_s, slow_id = uniform(20, 45), self.random.randint(1, self.case.layout.replica_count)
        self.case.append_outages.append(AppendOutage(slow_id, at_s - uniform(6, 12), at_s))
        self.add_fault("destroy", "replicas", at_s, count=2)

    def add_launch(self):
        """A minority is destroyed before the first election."""
        count = min(3, (self.case.layout.replica_count - 1) // 2)
        self.add_fault("destroy", "replicas", self.random.uniform(0, 0.3), count=count)

    def add_restarts(self):
        """All replicas lose power at once, while they spread out and shards move."""
        case, choose, uniform = self.case, self.random.choice, self.random.uniform
        at_s, count = choose((0, uniform(5, 20))), case.layout.replica_count // 3
        self.add_fault("out_of_range", "replicas", at_s, uniform(10, 40), count)
        case.power_cuts.append(PowerCut(0, choose((1, 2, 3)), wipes_leader=True))
        self.repeat(1, lambda: case.power_cuts.append(PowerCut(uniform(40, 55), 1, False)))

    def add_floors(self):
        """Every drone on two adjacent upper floors is destroyed.

        That cuts the mesh, and only drones whose sensors still run can fly to mend it.
        """
        self.case.duration_s = DURATION_S + 100
        floor = self.random.randint(2, self.case.layout.floor_count - 2)
        drone_count = self.case.layout.replica_count + self.case.layout.scout_count
        self.add_fault("destroy", "drones", self.random.uniform(30, 65), count=drone_count)
        self.case.faults[-1]["floors"] = [floor, floor + 1]

    def add_pack(self):
        """The same while the replicas climb. `FieldInjector` chooses the floors and the time."""
        self.case.duration_s = DURATION_S + 100
        drone_count = self.case.layout.replica_count + self.case.layout.scout_count
        self.add_fault("destroy", "drones", self.random.uniform(20, 30), count=drone_count)

    def add_new_member(self):
        """All replicas lose power, and a leader its disk, as it makes a non-voter a member."""
        self.case.power_cuts.append(PowerCut(0, 0, wipes_leader=True, needs_new_member=True))
        self.add_fault("crash", "hottest_leader", self.random.uniform(20, 40), 20)

    def add_partition(self):
        """Routes disappear under full queues, and scouts return with a backlog."""
        uniform = self.random.uniform
        self.case.merge["send_redundant"] = True
        self.add_fault("out_of_range", "scouts", uniform(10, 30), uniform(20, 35))
        for _ in range(2):
            self.add_fault("partition", at_s=uniform(15, 50), duration_s=uniform(5, 20))
        self.add_fault("destroy", "replicas", uniform(5, 60))
