"""Turns a seed into a case: a tiny mission, its faults and its finer disturbances.

A seed selects one mix, and a mix draws from a few kinds of disturbance only. Rare interleavings
are far likelier in such a narrow mix than in one that contains everything.
"""

import functools
import random
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from tilemesh.scenario.loader import parse_scenario
from tilemesh.world.world import World, build_world

_APPLY_STALL_S = 12
FAULTS_END_S = 70
"""No disturbance begins after this time. Sensors run a little longer."""
DURATION_S = 75
DRAIN_S = 400
MIXES = (
    *2 * ("everything", "hot_tiles", "elections", "readers", "replacement"),
    "slow_applies",
    *2 * ("double_loss",),
)
"""The mix of each seed, as a cycle."""


class Layout(NamedTuple):
    replica_count: int
    scout_count: int
    hotspot_count: int
    range_m: float = 40
    seed: int = 1

    @functools.cache  # noqa: B019
    def build_template(self):
        swarm = {
            "drones": self.replica_count + self.scout_count,
            "replicas": self.replica_count,
            "hotspot_drones": self.hotspot_count,
            "hotspot_landings": 1,
            "speed_m_s": 2,
        }
        document = {
            "seed": self.seed,
            "duration_s": DURATION_S,
            "drain_s": DRAIN_S,
            "building": {"floors": 2, "width_m": 12, "depth_m": 12, "stairwells": 1},
            "swarm": swarm,
            "sensor": {"width": 8, "height": 6, "rate_hz": 1},
            "radio": {"range_m": self.range_m},
        }
        return build_world(parse_scenario(document))


ONE_GROUP = Layout(3, 3, 2)
HOT = Layout(4, 5, 4)
SPARES = Layout(6, 4, 2, seed=2)
WITNESSES = Layout(9, 4, 2, seed=4)
MULTI_HOP = Layout(6, 4, 2, range_m=21, seed=3)


class LinkOutage(NamedTuple):
    """Frames from `sender` to `receiver` are lost during the first half of each period."""

    sender: int
    receiver: int
    start_s: float
    end_s: float
    period_s: float


class SyncFault(NamedTuple):
    """Affects a node's first `sync` after `at_s`."""

    node_id: int
    at_s: float
    kind: str
    """`crash_before_commit`, `crash_after_commit` or `write_error`."""
    duration_s: float
    """For how long the node stays down, or every `sync` fails."""


class RecordDamage(NamedTuple):
    """One bit of a random record of `table` flips, once the node runs after `at_s`."""

    node_id: int
    at_s: float
    table: str
    restarts_node: bool
    log_index: int | None = None
    """Damage this entry of every log that has a later one, instead of a random record."""


class FullDisk(NamedTuple):
    """The node's database cannot grow between `start_s` and `end_s`."""

    node_id: int
    start_s: float
    end_s: float


class ApplyStall(NamedTuple):
    """No replica applies an entry between `start_s` and `end_s`."""

    start_s: float
    end_s: float
    lagging_id: int
    """This replica receives no entries meanwhile, so losing its disk would destroy no new copy."""


class AppendOutage(NamedTuple):
    """`receiver` gets every message except the leaders' entries."""

    receiver: int
    start_s: float
    end_s: float


class PowerCut(NamedTuple):
    """All replicas restart just after a leader has named new voters, once."""

    after_s: float
    min_new_voter_count: int
    wipes_leader: bool
    needs_new_member: bool = False
    """Wait until a follower knows of a new in-sync member that has yet to learn of it."""


@dataclass
class Case:
    seed: int
    mix: str
    layout: Layout
    radio: dict = field(default_factory=dict)
    merge: dict = field(default_factory=dict)
    faults: list[dict] = field(default_factory=list)
    replication: dict = field(default_factory=dict)
    link_outages: list[LinkOutage] = field(default_factory=list)
    sync_faults: list[SyncFault] = field(default_factory=list)
    record_damages: list[RecordDamage] = field(default_factory=list)
    full_disks: list[FullDisk] = field(default_factory=list)
    apply_stalls: list[ApplyStall] = field(default_factory=list)
    append_outages: list[AppendOutage] = field(default_factory=list)
    power_cuts: list[PowerCut] = field(default_factory=list)
    max_clock_offset_s: float = 0
    """Each boot draws its own offset and a rate error of up to 2%."""
    resets_clocks: bool = False
    """Each boot's clock starts at zero, as on a board without a real-time clock."""
    message_loss: float = 0
    """Like the three keys below, it applies end to end, above the mesh's retransmission."""
    acknowledgement_loss: float = 0
    message_duplication: float = 0
    message_delay: float = 0
    restarts_beside_destroyed: bool = False
    """Replicas may restart before a destroyed one is replaced, although a second voter has lost
    its disk. A shard may then need the operator."""
    double_loss_s: float | None = None
    duration_s: float = DURATION_S
    drain_s: float = DRAIN_S
    is_field: bool = False
    """No fault is held back, and the independent checker judges the run as well."""
    approves_recoveries: bool = False
    """The operator approves each recovery that the tablet offers."""
    allows_recovery: bool = False
    """The faults exceed the fault model, so the operator recovers each shard that cannot heal."""
    has_thermal: bool = False
    """Drones also report people, by alerts and in their deltas."""

    def create_world(self):
        template = self.layout.build_template()
        document = msgspec.to_builtins(template.scenario)
        document["radio"] |= self.radio
        document["sensor"]["thermal"] = self.has_thermal
        document["replication"] |= self.replication
        document |= {"seed": self.seed, "duration_s": self.duration_s, "drain_s": self.drain_s}
        document |= {"merge": self.merge, "faults": self.faults}
        return World(parse_scenario(document), template.building, template.flight_plan)


def create_case(seed):
    return CaseBuilder(seed).build_case()


class CaseBuilder:
    def __init__(self, seed):
        self.random = random.Random(seed)
        mix = MIXES[seed % len(MIXES)]
        layouts = {
            "everything": (ONE_GROUP, HOT, SPARES, MULTI_HOP, MULTI_HOP),
            "hot_tiles": (HOT, HOT, MULTI_HOP),
            "elections": (ONE_GROUP, ONE_GROUP, ONE_GROUP, HOT),
            "readers": (ONE_GROUP, HOT, MULTI_HOP),
            "replacement": (HOT, SPARES),
            "double_loss": (SPARES, WITNESSES),
            "slow_applies": (ONE_GROUP, ONE_GROUP, HOT),
        }
        self.case = Case(seed, mix, self.random.choice(layouts[mix]))

    def build_case(self):
        case, choose = self.case, self.random.choice
        case.radio = {
            "loss": choose((0, 0.1, 0.3, 0.3, 0.45)),
            "burst_frames": choose((1, 1, 4, 12)),
            "duplicate": choose((0, 0.15)),
            "reorder": choose((0, 0.2)),
            "frame_bytes": choose((250, 250, 250, 127)),
        }
        case.merge = {
            "max_base_age": choose((1, 4, 16)),
            "send_redundant": choose((False, True)),
            "base": choose(("fetched", "fetched", "blank")),
        }
        case.max_clock_offset_s = choose((0, 0.5, 5, 20))
        case.message_loss = choose((0, 0, 0.05))
        case.acknowledgement_loss = choose((0, 0.3))
        case.message_duplication = choose((0, 0.1))
        case.message_delay = choose((0, 0.05))
        getattr(self, f"add_{case.mix}")()
        case.radio["bitrate_kbit_s"] = choose((250, 250, 250, 60))
        case.resets_clocks = choose((False, False, False, True))
        return case

    def add_everything(self):
        kinds = ("crash", "pause", "wipe", "rollback", "destroy", "out_of_range", "loss")
        targets = ("hottest_leader", "leaders", "replicas", "scouts", "hotspot_scouts", "tablet")
        for _ in range(self.random.randint(2, 10)):
            self.add_fault(self.random.choice(kinds), self.random.choice(targets))
        self.repeat(2, lambda: self.add_fault("partition"))
        self.repeat(1, lambda: self.add_fault(self.random.choice(("crash", "pause", "loss"))))
        self.repeat(4, self.add_link_outage)
        self.repeat(4, self.add_sync_fault)
        self.case.restarts_beside_destroyed = self.random.random() < 0.2

    def add_hot_tiles(self):
        case, choose = self.case, self.random.choice
        case.merge |= {"max_base_age": choose((0, 0, 1, 2, 4)), "send_redundant": True}
        case.acknowledgement_loss = choose((0.3, 0.6))
        for _ in range(self.random.randint(2, 6)):
            self.add_fault(choose(("pause", "out_of_range", "out_of_range")), "hotspot_scouts")
        self.repeat(2, lambda: self.add_fault(choose(("crash", "pause")), "hottest_leader"))
        self.repeat(2, self.add_sync_fault)

    def add_elections(self):
        """One replica falls behind; just as it returns, a second restarts and a leader is cut."""
        choose, uniform = self.random.choice, self.random.uniform
        self.case.merge["send_redundant"] = True
        at_s = uniform(8, 25)
        while (return_s := at_s + uniform(3, 12)) < FAULTS_END_S - 2:
            self.add_fault("out_of_range", "replicas", at_s, return_s - at_s, count=1)
            restart_kind = choose(("wipe", "rollback", "rollback", "crash"))
            self.add_fault(restart_kind, "replicas", return_s - uniform(0, 0.5), uniform(0, 1))
            cut_kind = choose(("out_of_range", "pause", "crash"))
            cut_s, cut_duration_s = return_s + uniform(-0.5, 0.5), uniform(5, 15)
            self.add_fault(cut_kind, "hottest_leader", cut_s, cut_duration_s, count=1)
            at_s = return_s + uniform(10, 25)
        self.repeat(3, self.add_link_outage)
        self.repeat(3, self.add_sync_fault)

    def add_slow_applies(self):
        """A disk is lost between an entry's commit and its apply, while no copy can be made.

        The loss waits until the lagging member is out of sync, so that entries commit with two
        copies. A short stall ends before the leader steps down for lack of a quorum, so that it
        applies its own entries. After a long one, its successor applies inherited entries.

        Nothing is withheld: that would delay a wrong acknowledgement until a copy exists again.
        """
        case, choose, uniform = self.case, self.random.choice, self.random.uniform
        case.replication["placement"] = "same_floor"
        case.merge["send_redundant"] = True
        replica_ids = range(1, case.layout.replica_count + 1)
        start_s = uniform(10, 18)
        while (end_s := start_s + _APPLY_STALL_S * choose((1, 1, 1, 1.7))) < FAULTS_END_S:
            loss_s = start_s + (end_s - start_s) * uniform(0.7, 0.9)
            lagging_id = choose(replica_ids)
            case.apply_stalls.append(ApplyStall(start_s, end_s, lagging_id))
            case.append_outages += [
                AppendOutage(n, start_s if n == lagging_id else loss_s, end_s + uniform(0, 2))
                for n in replica_ids
            ]
            kind = choose(("wipe", "rollback"))
            self.add_fault(kind, "replicas", loss_s, uniform(0, 0.5))
            if kind == "rollback":
                case.faults[-1]["rollback_s"] = round(loss_s - start_s, 3)
            start_s = end_s + uniform(6, 10)
        self.repeat(2, self.add_sync_fault)

    def add_readers(self):
        choose = self.random.choice
        self.case.merge["send_redundant"] = choose((True, True, False))
        self.case.message_duplication, self.case.message_delay = 0.15, 0.1
        for _ in range(self.random.randint(2, 6)):
            kind, target = choose(("crash", "wipe", "rollback")), choose(("tablet", "scouts"))
            self.add_fault(kind, target, duration_s=self.random.uniform(0, 3))
        self.repeat(3, lambda: self.add_fault("partition"))
        self.repeat(3, lambda: self.add_fault(choose(("pause", "crash", "rollback")), "replicas"))
        self.repeat(6, self.add_link_outage)

    def add_replacement(self):
        """A replica is gone for longer than the replacement timeout, and others fail meanwhile."""
        choose, uniform = self.random.choice, self.random.uniform
        kind = choose(("destroy", "destroy", "crash", "wipe", "rollback", "pause", "out_of_range"))
        at_s = uniform(10, 40)
        self.add_fault(kind, choose(("replicas", "leaders")), at_s, uniform(60, 110), count=1)
        for _ in range(self.random.randint(0, 5)):
            kind = choose(("crash", "pause", "out_of_range", "wipe", "rollback"))
            self.add_fault(kind, choose(("replicas", "leaders")), at_s + uniform(3, 40))
        self.case.restarts_beside_destroyed = self.random.random() < 0.3

    def add_double_loss(self):
        """Two replicas fail at once, in flight or landed, and others may before and after."""
        choose, uniform = self.random.choice, self.random.uniform
        at_s = self.case.double_loss_s = round(uniform(2, 60), 3)
        destroyed_count = choose((1, 2))
        self.add_fault("destroy", choose(("replicas", "leaders")), at_s, count=destroyed_count)
        if destroyed_count == 1:
            self.add_fault("crash", choose(("replicas", "leaders")), at_s, uniform(0, 5), count=1)
        self.repeat(1, lambda: self.add_fault("partition"))
        self.repeat(2, lambda: self.add_fault(choose(("crash", "pause", "rollback")), "replicas"))
        self.repeat(1, lambda: self.add_fault("wipe", "tablet"))

    def repeat(self, max_count, add):
        for _ in range(self.random.randint(0, max_count)):
            add()

    def draw_time(self):
        return self.random.uniform(0, FAULTS_END_S)

    def draw_duration(self):
        return self.random.choice((0.3, 3, 12, 30)) * self.random.uniform(0.2, 1)

    def add_fault(self, kind, target="all", at_s=None, duration_s=None, count=None):
        choose = self.random.choice
        fault = {
            "kind": kind,
            "target": target,
            "at_s": round(self.draw_time() if at_s is None else at_s, 3),
            "duration_s": round(self.draw_duration() if duration_s is None else duration_s, 3),
            "count": count or choose((1, 1, 2, 3)),
        }
        if kind in ("wipe", "rollback", "destroy"):
            fault["count"] = count or 1
        if kind == "rollback":
            fault["rollback_s"] = choose((1, 5, 15, 100))
        elif kind == "loss":
            fault["loss"] = choose((0.6, 0.8, 0.95))
        elif kind == "partition":
            fault |= {"floors": [choose((0, 1))], "one_way": choose((False, True))}
        elif kind == "out_of_range" and "scouts" in target and choose((False, True)):
            fault["backlog_bytes"] = 50_000
        self.case.faults.append(fault)

    def add_link_outage(self):
        first, second = self.random.sample(range(self.case.layout.replica_count + 2), 2)
        start_s = self.draw_time()
        period_s = self.random.choice((0.5, 3, 10, 1000))
        outage = LinkOutage(first, second, start_s, start_s + self.random.uniform(5, 40), period_s)
        self.case.link_outages.append(outage)
        if self.random.random() < 0.5:
            self.case.link_outages.append(outage._replace(sender=second, receiver=first))

    def add_sync_fault(self):
        node_id = self.random.randint(0, self.case.layout.replica_count)
        kinds = ["crash_before_commit", "crash_after_commit", "write_error"][: 3 if node_id else 2]
        self.case.sync_faults.append(
            SyncFault(node_id, self.draw_time(), self.random.choice(kinds), self.draw_duration())
        )
