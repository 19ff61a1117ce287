"""The simulator, with the disturbances of a case that a scenario file cannot express."""

import random
import sqlite3
from collections import Counter, defaultdict
from heapq import heappop, heappush
from unittest import mock

import msgspec

from testbed.faults.cases import FAULTS_END_S
from testbed.faults.fault_model import BoundedInjector, FieldInjector
from testbed.faults.online_checks import OnlineChecker
from testbed.faults.shard_recovery import Operator
from testbed.replication.copies import stall_applies
from testbed.replication.fakes import zero_redo_log
from tilemesh.nodes.factory import create_node
from tilemesh.protocol.messages import Outcome, Status, Submit
from tilemesh.replication.admission import apply_gate, writes
from tilemesh.replication.admission.spread import is_spread
from tilemesh.replication.raft.messages import Append
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.wire import decode_message
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import Simulator


class PowerLoss(BaseException):
    """Ends a node in the middle of a call. Node code cannot catch it as an `Exception`."""


class SkewedNode:
    """Gives a node its own clock."""

    def __init__(self, create, now, offset_s, rate):
        self._offset_s, self._rate = offset_s, rate
        self.inner = create(now * rate + offset_s)
        self.get_memory_bytes, self.get_status = self.inner.get_memory_bytes, self.inner.get_status

    def handle_radio_frame(self, now, frame, distance_m, age_s):
        local_s = now * self._rate + self._offset_s
        self.inner.handle_radio_frame(local_s, frame, distance_m, age_s * self._rate)

    def handle_send_report(self, now, report):
        self.inner.handle_send_report(now * self._rate + self._offset_s, report)

    def handle_sensor_frame(self, now, frame):
        self.inner.handle_sensor_frame(now * self._rate + self._offset_s, frame)

    def poll(self, now):
        self.inner.poll(now * self._rate + self._offset_s)

    def pop_transmission(self, now):
        return self.inner.pop_transmission(now * self._rate + self._offset_s)

    def get_deadline(self):
        return (self.inner.get_deadline() - self._offset_s) / self._rate + 1e-9


def _decode_if_known(payload):
    try:
        return decode_message(payload)
    except msgspec.DecodeError:  # A message of the tablet's feed.
        return None


def _is_acknowledgement(message):
    return isinstance(message, Outcome) and message.status == Status.APPLIED


class DisturbedSimulator(Simulator):
    def __init__(self, case, output_directory):
        options = RunOptions(node_factory=self._create_node)
        super().__init__(case.create_world(), output_directory, options)
        self.shard_count = len(plan_shards(self.mission.plan).members)
        self.checker = OnlineChecker(self.mission)
        injector_class = FieldInjector if case.is_field else BoundedInjector
        self.control.injector = self.injector = injector_class(self, case)
        self.counts = Counter()
        self.nodes = {}
        self._case = case
        self.operator = Operator(self, case.approves_recoveries)
        self._record_damages, self._full_disks = list(case.record_damages), list(case.full_disks)
        self._random = random.Random(f"disturbances/{case.seed}")
        self._sync_faults = list(case.sync_faults)
        self._message_faults_end_s = max([FAULTS_END_S, *(f["at_s"] for f in case.faults)])
        self._delayed_messages = defaultdict(list)
        """By recipient. They outlive its restarts, as they would in a relay's queue."""

    def run(self):
        stalls = self._case.apply_stalls
        with (
            stall_applies(lambda: any(s.start_s <= self.now < s.end_s for s in stalls)),
            mock.patch.object(apply_gate, "is_spread", self._is_spread),
            mock.patch.object(writes, "is_spread", self._is_spread),
        ):
            return super().run()

    def _is_spread(self, plan, floors):
        """After the faults, survivors with no tablet and no possible spread acknowledge anyway.

        The case then drains, so every withheld delta is checked like any other.
        """
        if is_spread(plan, floors):
            return True
        survivor_ids, positions = (
            set(plan.replica_ids) - self.injector.lost_ids,
            self.mission.positions,
        )
        true_floors = [plan.get_floor(positions.get_position(n, self.now)[2]) for n in survivor_ids]
        is_impossible = max(true_floors) - min(true_floors) < min(2, len(plan.floor_levels_m) // 2)
        has_tablet = not self.injector.lost_ids.issuperset(plan.tablet_ids)
        return is_impossible and not has_tablet and self.now > self._message_faults_end_s

    def run_interval(self):
        self.mission.links.cut_pairs = {
            (outage.sender, outage.receiver)
            for outage in self._case.link_outages
            if outage.start_s <= self.now < outage.end_s
            and (self.now - outage.start_s) % outage.period_s < outage.period_s / 2
        }
        injector = self.injector
        if (
            self._case.approves_recoveries
            or injector.allows_recovery
            or injector.recoverable_shards
            or injector.lost_ids.intersection(self.mission.plan.replica_ids)
        ):
            self.operator.recover_shards()
        self._damage_records()
        self._limit_disks()
        super().run_interval()

    def is_running(self, node_id):
        """The injector learns of a node that has stopped itself only an interval later."""
        return not self.injector.is_down(node_id) and self.hosts[node_id]._disk is not None

    def _damage_records(self):
        for damage in list(self._record_damages):
            if self.now < damage.at_s or not self.is_running(damage.node_id):
                continue
            disk = self.hosts[damage.node_id]._disk
            self._record_damages.remove(damage)
            self.injector.record_disk_loss(damage.node_id)
            for row_id, record in self._select_rows(disk.database, damage):
                damaged = bytearray(record)
                damaged[self._random.randrange(len(damaged))] ^= 1 << self._random.randrange(8)
                statement = f"UPDATE {damage.table} SET record = ? WHERE rowid = ?"
                disk.database.execute(statement, (damaged, row_id))
                self.counts["damaged_records"] += 1
                if damage.log_index is not None:  # Only peers can then repair the entry.
                    zero_redo_log(disk)
            disk.sync()
            if damage.restarts_node:
                self.injector.crash_node(damage.node_id, self.now + 1)

    def _select_rows(self, database, damage):
        query = f"SELECT rowid, record FROM {damage.table}"
        if damage.log_index is None:
            rows = database.execute(query).fetchall()
            return self._random.sample(rows, min(1, len(rows)))
        query += " WHERE log_index = ? AND shard IN (SELECT shard FROM log WHERE log_index > ?)"
        return database.execute(query, (damage.log_index, damage.log_index)).fetchall()

    def _limit_disks(self):
        """SQLite raises a `max_page_count` below the file's size to that size."""
        for full_disk in list(self._full_disks):
            if self.now < full_disk.start_s or not self.is_running(full_disk.node_id):
                continue
            disk = self.hosts[full_disk.node_id]._disk
            disk.database.execute("PRAGMA max_page_count = 1").fetchall()
            if self.now >= full_disk.end_s:
                disk.database.execute(f"PRAGMA max_page_count = {2**30}").fetchall()
                disk._limit_size(disk.database)
                self._full_disks.remove(full_disk)
                self.counts["full_disks"] += 1

    def create_host(self, node_id, seed):
        host = super().create_host(node_id, seed)
        if any(fault.node_id == node_id for fault in self._sync_faults):
            self._intercept_syncs(host)
        return host

    def _intercept_syncs(self, host):
        """A crash at a `sync` stands for a crash at any write since the previous one: neither
        the writes nor the node's output have taken effect until then."""
        disk, advance = host._disk, host.advance
        sync, failing_until_s = disk.sync, 0.0

        def sync_or_fail():
            nonlocal failing_until_s
            fault = self._pop_sync_fault(host.node_id)
            if fault is not None and fault.kind == "write_error":
                self.injector.record_restart(host.node_id)
                failing_until_s = self.now + fault.duration_s
            if self.now < failing_until_s:
                raise sqlite3.OperationalError("disk I/O error")
            if fault is None or fault.kind == "crash_after_commit":
                sync()
            if fault is not None:
                raise PowerLoss(fault.duration_s)

        def advance_or_crash(now):
            try:
                advance(now)
            except PowerLoss as power_loss:
                self.injector.crash_node(host.node_id, now + power_loss.args[0])

        disk.sync, host.advance = sync_or_fail, advance_or_crash

    def _pop_sync_fault(self, node_id):
        for fault in self._sync_faults:
            if fault.node_id == node_id and fault.at_s <= self.now:
                self._sync_faults.remove(fault)
                if self.now <= FAULTS_END_S and self.injector.allows_restart():
                    self.counts[fault.kind] += 1
                    return fault
                break
        return None

    def _create_node(self, node_id, plan, platform, now):
        def create(local_now):
            node = self.nodes[node_id] = create_node(node_id, plan, platform, local_now)
            self._intercept_messages(node_id, node._mesh)
            self._intercept_fits(node._context.model)
            if node_id in plan.scout_ids:
                self._intercept_writer(node._verification)
                self._intercept_writer(node._findings)
            return node

        max_offset_s, uniform = self._case.max_clock_offset_s, self._random.uniform
        if self._case.resets_clocks:
            return SkewedNode(create, now, -now, 1)
        if max_offset_s == 0:
            return create(now)
        return SkewedNode(create, now, uniform(-max_offset_s, max_offset_s), uniform(0.98, 1.02))

    def _intercept_fits(self, model):
        def wrap_fit(fit, base_index):
            def fit_and_record(*arguments, **keywords):
                fitted = fit(*arguments, **keywords)
                self.checker.record_fit(fitted.payload, arguments[base_index])
                return fitted

            return fit_and_record

        model.fit_delta = wrap_fit(model.fit_delta, 1)
        model.appearance.create_delta = wrap_fit(model.appearance.create_delta, 2)

    def _intercept_writer(self, writer):
        """It compares its verdicts or reports with the base, and the model only codes them."""
        fit_delta = writer._fit_delta

        def fit_and_record(now, tile, version, base):
            if delta := fit_delta(now, tile, version, base):
                self.checker.record_fit(delta.submit.payload, base)
            return delta

        writer._fit_delta = fit_and_record

    def _intercept_messages(self, node_id, mesh):
        send, handle_frame = mesh.send, mesh.handle_frame
        replica_count = self.mission.plan.replica_count

        def check_and_send(now, destination, payload, *arguments, **keywords):
            if max(node_id, destination) > replica_count:
                message = _decode_if_known(payload)
                if isinstance(message, Submit):
                    self.checker.record_submit(message)
                elif _is_acknowledgement(message):
                    self.checker.check_acknowledgement(self.now, node_id, message.delta_id)
            return send(now, destination, payload, *arguments, **keywords)

        def handle_and_disturb(now, *reception):
            deliveries, delayed = handle_frame(now, *reception), self._delayed_messages[node_id]
            if self.now < self._message_faults_end_s:
                deliveries = [d for d in deliveries if self._passes_message(d, delayed)]
            while delayed and delayed[0][0] <= self.now:
                deliveries = [*deliveries, heappop(delayed)[1]]
            if 0 < node_id <= replica_count:
                return [d for d in deliveries if self._deliver_to_replica(node_id, *d)]
            return deliveries

        mesh.send, mesh.handle_frame = check_and_send, handle_and_disturb

    def _deliver_to_replica(self, node_id, source, payload):
        """Return False if the message is lost in an append outage."""
        message = _decode_if_known(payload)
        if (
            isinstance(message, Append)
            and message.entries
            and any(
                outage.receiver == node_id and outage.start_s <= self.now < outage.end_s
                for outage in self._case.append_outages
            )
        ):
            return False
        self.checker.copies.record_delivery(source, node_id, message)
        return True

    def _passes_message(self, delivery, delayed):
        case, draw = self._case, self._random.random
        if draw() < case.acknowledgement_loss and _is_acknowledgement(
            _decode_if_known(delivery[1])
        ):
            self.counts["lost_acknowledgements"] += 1
            return False
        if draw() < case.message_loss:
            return False
        is_delayed = draw() < case.message_delay
        if is_delayed or draw() < case.message_duplication:
            delay_s = self._random.choice((0.5, 5, 25)) * draw()
            heappush(delayed, (self.now + delay_s, delivery))
            self.counts["delayed_messages"] += 1
        return not is_delayed
