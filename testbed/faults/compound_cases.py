"""Cases with damaged records, full disks, overlapping outages and lost quorums.

No fault waits for the swarm to heal. Only a restart beside two missing voters may need a recovery.
"""

import random

from testbed.faults.cases import (
    HOT,
    ONE_GROUP,
    SPARES,
    Case,
    CaseBuilder,
    FullDisk,
    Layout,
    RecordDamage,
)

COMPOUND_MIXES = (
    "damaged_records",
    "full_disks",
    "overlapping_outages",
    "lost_quorum",
    "damaged_logs",
)
"""The mix of each seed, as a cycle."""
FIVE_REPLICAS = Layout(5, 3, 2)


def create_compound_case(seed):
    return _CompoundCaseBuilder(seed).build_case()


class _CompoundCaseBuilder(CaseBuilder):
    def __init__(self, seed):
        self.random = random.Random(f"compound/{seed}")
        mix = COMPOUND_MIXES[seed % len(COMPOUND_MIXES)]
        layouts = {
            "damaged_records": (ONE_GROUP, HOT, SPARES),
            "damaged_logs": (ONE_GROUP, HOT, SPARES),
            "full_disks": (ONE_GROUP, HOT, SPARES),
            "overlapping_outages": (ONE_GROUP, FIVE_REPLICAS),
            "lost_quorum": (HOT, FIVE_REPLICAS),
        }
        self.case = Case(seed, mix, self.random.choice(layouts[mix]), is_field=True)

    def add_damaged_records(self):
        """Bits flip in the records of one replica, while any replicas restart."""
        case, choose, uniform = self.case, self.random.choice, self.random.uniform
        node_id = self.random.randint(1, case.layout.replica_count)
        for _ in range(self.random.randint(1, 4)):
            at_s, table = uniform(15, 60), choose(("shards", "log", "log", "outcomes", "tiles"))
            case.record_damages.append(RecordDamage(node_id, at_s, table, choose((False, True))))
            if choose((False, True)):
                self.add_fault("crash", "replicas", at_s + uniform(0, 5), uniform(0, 10))

    def add_damaged_logs(self):
        """Each replica has another damaged entry when all of them lose power."""
        case, uniform = self.case, self.random.uniform
        at_s, count = uniform(35, 60), case.layout.replica_count
        for node_id, index in enumerate(self.random.sample(range(1, 9), count), 1):
            damage = RecordDamage(node_id, at_s - uniform(0.1, 5), "log", False, index)
            case.record_damages.append(damage)
        self.add_fault("crash", "replicas", at_s, uniform(0, 5), count)

    def add_full_disks(self):
        """Up to all replicas and the tablet run out of flash, and some restart meanwhile."""
        case, uniform = self.case, self.random.uniform
        node_ids = range(case.layout.replica_count + 1)
        for node_id in self.random.sample(node_ids, self.random.choice((1, 2, len(node_ids)))):
            start_s = uniform(5, 30)
            case.full_disks.append(FullDisk(node_id, start_s, start_s + uniform(5, 40)))
        self.repeat(2, lambda: self.add_fault("crash", "replicas"))

    def add_overlapping_outages(self):
        """A minority is destroyed while one replica and the tablet are away. Both return."""
        choose, uniform = self.random.choice, self.random.uniform
        at_s, end_s = uniform(10, 15), uniform(100, 120)
        for target in self.random.sample(("replicas", "tablet"), 2):
            kind = "crash" if target == "replicas" else choose(("crash", "pause", "out_of_range"))
            self.add_fault(kind, target, at_s, end_s - at_s + uniform(0, 5), count=1)
            self.case.allows_recovery |= (kind, target) == ("crash", "tablet")
            at_s += uniform(20, 35)
        self.add_fault("destroy", "replicas", at_s, count=self.case.layout.replica_count // 2)
        self.case.duration_s = 130

    def add_lost_quorum(self):
        """Two members are destroyed, perhaps with the tablet, and the others lose power."""
        uniform, replica_count = self.random.uniform, self.case.layout.replica_count
        at_s = uniform(25, 55)
        self.add_fault("destroy", "replicas", at_s, count=2)
        self.repeat(1, lambda: self.add_fault("destroy", "tablet", at_s))
        self.add_fault("crash", "replicas", at_s + uniform(0.1, 3), uniform(0, 5), replica_count)
        self.case.allows_recovery = True
