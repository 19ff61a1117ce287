"""A minimal valid record, in which tests inject defects for the checker."""

from testbed.independent.observations import Observations
from testbed.independent.violations import find_violations

TILE = 7
REPLICAS = ("replica-001", "replica-002", "replica-003")


def create_record(t, event, node="scout-004", **fields):
    return {"t": t, "node": node, "boot": 1, "event": event, "tile": TILE, **fields}


def create_read(t, version, **fields):
    content = {"digest": f"state{version}", "quality": 1, "view_digest": f"view{version}"}
    return create_record(t, "read", status="ok", version=version, **content, **fields)


def create_submit(t, delta, base_version, replaces=()):
    base = {"base_version": base_version, "base_quality": 1, "base_digest": f"view{base_version}"}
    return create_record(t, "submit", delta=delta, sample_count=9, replaces=[*replaces], **base)


def create_entry(replica, version, delta):
    content = {"base_version": version - 1, "sample_count": 9, "digest": f"state{version}"}
    return {"replica": replica, "tile": TILE, "version": version, "delta": delta, **content}


def create_fault(kind, nodes, at_s, end_s):
    return {"kind": kind, "nodes": [*nodes], "at_s": at_s, "end_s": end_s}


class Example:
    """A correct run at max_base_age 0: delta `a` is applied, `b` refused and rebased as `c`."""

    def __init__(self):
        self.history = {
            "first_read": create_read(10, 0),
            "submit_a": create_submit(20, "a", 0),
            "submit_b": create_submit(25, "b", 0),
            "ack_a": create_record(30, "ack", delta="a", version=1),
            "refuse_b": create_record(40, "refuse", delta="b", reason="stale_base", version=1),
            "base_read": create_read(50, 1),
            "submit_c": create_submit(60, "c", 1, replaces=["b"]),
            "ack_c": create_record(70, "ack", delta="c", version=2),
            "tablet_first": create_read(55, 1, node="tablet"),
            "tablet_last": create_read(80, 2, node="tablet"),
        }
        self.log = [
            create_entry(replica, version, delta)
            for replica in REPLICAS
            for version, delta in [(1, "a"), (2, "c")]
        ]
        self.run = {"end_reason": "drained", "faults": [], "violations": []}
        self.replay_error = None

    def change(self, name, **fields):
        self.history[name] |= fields

    def keep_copies(self, delta, count):
        self.log = [
            entry
            for entry in self.log
            if entry["delta"] != delta or entry["replica"] in REPLICAS[:count]
        ]

    def add_entry(self, version, delta):
        self.log.append(create_entry(REPLICAS[0], version, delta))

    def add_fault(self, *arguments):
        self.run["faults"].append(create_fault(*arguments))

    def restart_reader(self, node, restart_s, read_version):
        self.add_fault("wipe", [node], restart_s - 3, restart_s)
        self.history["restarted_read"] = create_read(79, read_version, node=node, boot=2)

    def time_out(self, end_s=300):
        self.run |= {"end_reason": "timeout", "end_s": end_s}

    def create_observations(self):
        history = list(self.history.values())
        return Observations(history, self.log, self.replay_error, 0, 3, self.run, {})

    def find_violations(self):
        return find_violations(self.create_observations())
