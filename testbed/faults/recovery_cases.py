"""Cases in which the operator recovers on the smaller side of a partition.

No replica loses its disk, so every promise must hold once the sides have met.
"""

from testbed.faults.cases import SPARES, WITNESSES, Case, CaseBuilder, LinkOutage
from tilemesh.protocol.mission import TABLET_ID


class RecoveryCaseBuilder(CaseBuilder):
    def __init__(self, seed):
        super().__init__(seed)
        layout = self.random.choice((SPARES, WITNESSES))
        self.case = Case(seed, "recoveries", layout, duration_s=150, approves_recoveries=True)

    def add_recoveries(self):
        choose, uniform, layout = self.random.choice, self.random.uniform, self.case.layout
        node_ids = range(1 + layout.replica_count + layout.scout_count)
        side = {TABLET_ID, *self.random.sample(node_ids[1 : layout.replica_count + 1], 2)}
        side |= {*self.random.sample(node_ids[layout.replica_count + 1 :], choose((1, 2)))}
        start_s, end_s = uniform(15, 40), uniform(100, 140)
        self.case.link_outages += [
            LinkOutage(sender, receiver, start_s, end_s, 1000)
            for sender in node_ids
            for receiver in node_ids
            if (sender in side) != (receiver in side)
        ]
        for _ in range(self.random.randint(0, 3)):
            self.add_fault("crash", choose(("replicas", "tablet")), end_s + uniform(0, 9), 2, 1)


def create_recovery_case(seed):
    return RecoveryCaseBuilder(seed).build_case()
