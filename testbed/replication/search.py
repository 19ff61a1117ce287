"""A seeded random search over faults. `python -m testbed.replication.search FIRST COUNT` runs it.

In three of four seeds the faults stay within what the shards survive, and all must heal. The rest
also lose several disks at once. Each shard must then take writes again, and only one that provably
cannot heal is recovered first.
"""

import functools
import itertools
import math
import random
import sys
import traceback
from collections import Counter
from unittest import mock

from testbed.replication.clients import Client, Writer, create_submit
from testbed.replication.cluster import Cluster
from testbed.replication.copies import stall_applies
from testbed.replication.fakes import create_plan, zero_redo_log
from testbed.replication.healing import survives_two_losses
from testbed.replication.stall_proof import may_hide_two_old_disks, needs_recovery
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.protocol.messages import Outcome, Status
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.raft import failure_detector, leader, log, reconfiguration
from tilemesh.replication.raft.messages import Append
from tilemesh.replication.sharding import placer
from tilemesh.replication.wire import ForceRecovery

FAULT_DURATION_S = 150


class FaultSearch:
    replica_counts = (3, 4, 5)
    placement = "same_floor"
    contact_timeout_s = failure_detector.CONTACT_TIMEOUT_S

    def __init__(self, seed):
        self.random = choose = random.Random(seed)
        self.is_survivable = seed % 4 != 0
        plan = create_plan(
            choose.choice(self.replica_counts),
            choose.choice([1, 2]),
            choose.choice([1, 4]),
            self.placement,
        )
        self.cluster = Cluster(
            plan,
            seed,
            loss=choose.choice([0, 0.1, 0.3]),
            duplicate=choose.choice([0, 0.2]),
            delay_s=(0.01, choose.choice([0.05, 0.4, 1.0])),
            late=choose.choice([0, 0.02, 0.1]),
            has_tablet=seed % 3 > 0,
        )
        self.cluster.draw_load = lambda: choose.choice([0.0, 0.9])
        self.shards = range(len(self.cluster.placement.members))
        self.images = {n: [r.disk.create_image()] for n, r in self.cluster.nodes.items()}
        self.redo_images = {n: r.disk.create_redo_image() for n, r in self.cluster.nodes.items()}
        """Of the last of `images`."""
        self.unrecovered = {}
        """Replicas with an old or empty disk that have not recovered: (fault, earliest end)."""
        if TABLET_ID not in self.cluster.nodes and self.cluster.placement.list_shards(TABLET_ID):
            self.unrecovered[TABLET_ID] = "wipe", 0
        self.copy_timeout_s = 8 if seed % 5 == 0 else -math.inf
        self.destroyed = set()
        self.memberships = set()
        self.counts = Counter()
        self.cluster.on_power_loss = self._restart_later
        for replica in self.cluster.replicas.values():
            replica.clock_offset_s = choose.uniform(-1, 1)
        self.cluster.start_all()
        self.writers = [Writer(self.cluster, think_s=1.0, grant_share=0.5) for _ in range(3)]

    def run(self):
        """Half of the seeds change members hastily, soon go on with two copies, and need a standby
        even for short logs.
        """
        if self.random.random() < 0.5:
            return self._run_faults()
        with (
            mock.patch.multiple(
                failure_detector, _GONE_TIMEOUT_COUNT=1.3, _GONE_ABSENCE_S=0, _MISSED_BEACONS_S=3
            ),
            mock.patch.multiple(placer, _MOVE_INTERVAL_S=2),
            mock.patch.multiple(leader, STANDBY_LAG_BYTES=200, _MIN_COMMIT_NOTICE_DELAY_S=0.5),
            mock.patch.multiple(failure_detector, CONTACT_TIMEOUT_S=self.contact_timeout_s),
            mock.patch.multiple(log, _MARK_BYTES=100),
            mock.patch.multiple(reconfiguration, _THIRD_COPY_TIMEOUT_S=self.copy_timeout_s),
        ):
            return self._run_faults()

    def _run_faults(self):
        cluster = self.cluster
        mean_gap_s = self.random.choice([2, 5, 10])
        while cluster.now < FAULT_DURATION_S:
            cluster.run_for(self.random.expovariate(1 / mean_gap_s))
            self._inject_fault()
        cluster.cut_links.clear()
        cluster.loss = cluster.late = 0
        self._allow_spread()
        if self.is_survivable and not self._has_lost_every_proof():
            self._check_progress()
        else:
            cluster.run_for(40)
            self._check_progress_of_each_shard()
        for name in ("recoveries", "duplicates_suppressed", "refused", "state_resets", "transfers"):
            self.counts[name] += cluster.sum_counter(name)
        self.counts["withheld"] = sum(writer.counts[Status.WITHHELD] for writer in self.writers)
        self.counts["replacements"] = len(self.memberships)
        self.counts["applied"] = len(cluster.merges)
        return self.counts

    def _has_lost_every_proof(self):
        """Return whether restarted replicas could have old disks, which only a destroyed one shows.

        Either they are all other in-sync members of an unsealed log, or may have decided with it.
        """

        def lacks_proof(groups):
            if self.destroyed and may_hide_two_old_disks(groups):
                return True
            newest = max((g.log.configuration for g in groups.values()), key=lambda c: c.version)
            members = [v for v in newest.list_in_sync_voters() if v.node_id not in self.destroyed]
            has_lost_one = 0 < len(members) == len(newest.in_sync) - 1
            return (
                has_lost_one
                and newest.sealed_end is None
                and all(
                    v.node_id in groups and groups[v.node_id].log.incarnation != v for v in members
                )
            )

        self.cluster.run_for(20)
        is_lost = any(map(lacks_proof, filter(None, map(self.cluster.list_groups, self.shards))))
        self.counts["lost_proofs"] += is_lost
        return is_lost

    def _allow_spread(self):
        """Acknowledgements need two survivors that have landed two floors apart."""
        if self.placement == "across_floors":
            survivors = [r for n, r in self.cluster.replicas.items() if n not in self.destroyed]
            survivors.sort(key=lambda replica: replica.position[2])
            for replica, z in zip(survivors[:1] + survivors[-1:], (0.0, 9.0), strict=False):
                replica.position, replica.is_landed = (*replica.position[:2], z), True

    def _check_progress(self):
        cluster = self.cluster
        cluster.run_until(self._is_healthy, 300, step_s=2)
        start_s = cluster.now
        cluster.run_until(
            lambda: all(w.acknowledged_s and w.acknowledged_s[-1] > start_s for w in self.writers),
            200,
        )
        for writer in self.writers:
            writer.is_stopped = True
        cluster.run_until(lambda: all(writer.is_idle for writer in self.writers), 100)
        cluster.run_until(self._holds_every_version, 30)

    def _check_progress_of_each_shard(self):
        cluster = self.cluster
        if len(cluster.replicas) - len(self.destroyed) < 2:  # No second copy can exist.
            self.counts["one_replica_left"] += 1
            return

        def is_stalled(shard):
            return self._are_all_running() and needs_recovery(cluster.list_groups(shard))

        for replica in cluster.replicas.values():
            replica.disk.syncs_until_power_loss = math.inf
        cluster.run_until(
            lambda: all(cluster.find_leader(s) or is_stalled(s) for s in self.shards), 300
        )
        cluster.clients.clear()  # The writers know no epochs.
        for writer in self.writers:
            writer.is_stopped, writer._request = True, None
        client, sequences = Client(cluster), itertools.count(10**6)

        def write_delta(shard):
            if is_stalled(shard):
                self._recover_shard(shard)
            if not (node_id := cluster.find_leader(shard)):
                return False
            tile = cluster.placement.get_tiles(shard)[0]
            version = cluster.replicas[node_id].service.get_tile_version(tile)
            submit = create_submit(client.node_id, next(sequences), tile, version)
            return any(
                isinstance(answer, Outcome)
                and (answer.delta_id, answer.status) == (submit.delta_id, Status.APPLIED)
                for answer in client.send_request(node_id, submit, wait_s=10)
            )

        for shard in self.shards:
            cluster.run_until(functools.partial(write_delta, shard), 200)

    def _are_all_running(self):
        services = (r.service for n, r in self.cluster.nodes.items() if n not in self.destroyed)
        return all(service and service._is_open for service in services)

    def _recover_shard(self, shard):
        cluster, groups = self.cluster, self.cluster.list_groups(shard)
        node_id = max(groups.keys() - {TABLET_ID}, key=lambda n: groups[n].log.end)
        cluster.recovered_shards.add(shard)
        report = cluster.nodes[node_id].service._shards[shard].create_report()
        cluster.send_message(TABLET_ID, node_id, ForceRecovery(report))
        self.counts["operator_recoveries"] += 1

    def _holds_every_version(self):
        cluster = self.cluster
        if not self._is_healthy():
            return False
        for tile, version in cluster.merges:
            shard = cluster.placement.tile_shards[tile]
            members = cluster.list_infos(shard)[cluster.find_leader(shard)].members
            if any(cluster.replicas[m].service.get_tile_version(tile) < version for m in members):
                return False
        return True

    def _is_healthy(self):
        return all(self.cluster.is_healed(shard) for shard in self.shards)

    def _inject_fault(self):
        cluster, choose = self.cluster, self.random
        for node_id, replica in cluster.nodes.items():
            if replica.service and (node_id == TABLET_ID or replica.service._is_open):
                self.images[node_id].append(replica.disk.create_image())
                self.redo_images[node_id] = replica.disk.create_redo_image()
        for shard in self.shards:
            members = (info.members for info in cluster.list_infos(shard).values())
            self.memberships |= {
                (shard, m) for m in members if m != cluster.placement.members[shard]
            }
        if self._is_healthy():
            self.unrecovered = {n: f for n, f in self.unrecovered.items() if cluster.now < f[1]}
        node_id = choose.choice([cluster.find_leader(0), None]) or choose.choice(list(self.images))
        faults = self._get_fault_weights()
        if node_id == TABLET_ID:
            faults = dict.fromkeys((self._crash, self._cut_links, self._wipe, self._roll_back), 1)
        (fault,) = choose.choices(list(faults), list(faults.values()))
        if cluster.nodes[node_id].service and fault(node_id) is not False:
            self.counts[fault.__name__[1:]] += 1

    def _get_fault_weights(self):
        return {
            self._crash: 3,
            self._crash_at_sync: 3,
            self._crash_all: 1,
            self._pause: 1,
            self._cut_links: 4,
            self._wipe: 3,
            self._roll_back: 6,
            self._corrupt: 1,
            self._corrupt_pages: 1,
            self._isolate_for_long: 0.3,
            self._destroy: 0.5,
        }

    def _restart_later(self, node_id):
        self.cluster.schedule(self.random.choice([0.01, 0.3, 2, 8]), self._restart, node_id)

    def _restart(self, node_id):
        if node_id not in self.destroyed and not self.cluster.nodes[node_id].service:
            is_clock_reset = self.random.random() < 0.2
            offset_s = -self.cluster.now if is_clock_reset else self.random.uniform(-1, 5)
            self.cluster.nodes[node_id].clock_offset_s = offset_s
            self.cluster.start_replica(node_id)

    def _awaits_replacement(self):
        """With two voters gone, a restart before the repair may need the operator."""
        gone_count = len(self.destroyed) + (TABLET_ID not in self.cluster.nodes)
        is_repairing = any(kind == "destroy" for kind, _ in self.unrecovered.values())
        return self.is_survivable and is_repairing and gone_count > 1

    def _lose_disk(self, node_id, fault):
        """Return whether the fault is within the promise. An old disk is one that looks intact."""
        others = [kind for n, (kind, _) in self.unrecovered.items() if n != node_id]
        previous = self.unrecovered.get(node_id, [None])[0]
        if others and (self.is_survivable or "rollback" in (fault, previous, *others)):
            return False
        self.unrecovered[node_id] = fault, self.cluster.now + (0 if fault != "destroy" else 20)
        return True

    def _crash(self, node_id):
        if self._awaits_replacement():
            return False
        self.cluster.crash_replica(node_id)
        return self._restart_later(node_id)

    def _crash_at_sync(self, node_id):
        if self._awaits_replacement():
            return False
        self.cluster.replicas[node_id].disk.syncs_until_power_loss = self.random.randrange(4)
        return None

    def _crash_all(self, _):
        return all(self._crash(node_id) is not False for node_id in self.cluster.nodes)

    def _pause(self, node_id):
        self.cluster.replicas[node_id].paused_until_s = self.cluster.now + self.random.uniform(
            1, 15
        )

    def _cut_links(self, node_id, duration_s=None):
        cluster = self.cluster
        links = [(node_id, n) for n in cluster.nodes] + [(n, node_id) for n in cluster.nodes]
        share = 1.0 if duration_s else self.random.choice([0.3, 1.0])
        cut = {link for link in links if self.random.random() < share}
        cluster.cut_links |= cut
        duration_s = duration_s or self.random.uniform(1, 20)
        cluster.schedule(duration_s, cluster.cut_links.difference_update, cut)

    def _isolate_for_long(self, node_id):
        return False if self.counts["isolate_for_long"] > 1 else self._cut_links(node_id, 85)

    def _wipe(self, node_id):
        if not self._lose_disk(node_id, "wipe"):
            return False
        self.cluster.replace_disk(node_id)
        return self._restart_later(node_id)

    def _roll_back(self, node_id):
        if not self._lose_disk(node_id, "rollback"):
            return False
        images = self.images[node_id][-self.random.choice([3, 1000]) :]
        self.cluster.replace_disk(node_id, self.random.choice(images))
        return self._restart_later(node_id)

    def _corrupt(self, node_id):
        is_open = self.cluster.replicas[node_id].service._is_open
        if not is_open or not self._lose_disk(node_id, "wipe"):
            return False
        self.cluster.crash_replica(node_id)
        self.cluster.record_disk_loss(node_id)
        table = self.random.choice(["shards", "log", "outcomes", "tiles"])
        disk = self.cluster.replicas[node_id].disk
        rows = disk.database.execute(f"SELECT rowid, record FROM {table}").fetchall()
        if rows:
            row_id, record = self.random.choice(rows)
            damaged = bytearray(record)
            damaged[self.random.randrange(len(damaged))] ^= 1 << self.random.randrange(8)
            disk.database.execute(
                f"UPDATE {table} SET record = ? WHERE rowid = ?", (bytes(damaged), row_id)
            )
            if table == "log" and row_id % 2:  # Only peers can then repair the entry.
                zero_redo_log(disk)
            disk.database.commit()
            disk.database.execute("BEGIN")
        return self._restart_later(node_id)

    def _corrupt_pages(self, node_id):
        """Damage random bytes of both files. The first 100 are a header, which the driver reads."""
        image = self.images[node_id][-1]
        if image is None or not self._lose_disk(node_id, "rollback"):
            return False
        damaged = bytearray(image + self.redo_images[node_id])
        used_offsets = [offset for offset in range(100, len(damaged)) if damaged[offset]]
        for offset in self.random.sample(used_offsets, self.random.choice([1, 20])):
            damaged[offset] ^= 1 << self.random.randrange(8)
        self.cluster.replace_disk(node_id, bytes(damaged[: len(image)]), damaged[len(image) :])
        return self._restart_later(node_id)

    def _is_calm(self):
        return self._is_healthy() and all(
            replica.service and replica.disk.syncs_until_power_loss > 9
            for n, replica in self.cluster.nodes.items()
            if n not in self.destroyed
        )

    def _destroy(self, node_id):
        cluster = self.cluster
        has_spare = len(cluster.replicas) - len(self.destroyed) > 3
        if self.is_survivable and not (has_spare and self._is_calm()):
            return False
        if not self._lose_disk(node_id, "destroy"):
            return False
        self.destroyed.add(node_id)
        return cluster.replace_disk(node_id)


class SlowApplySearch(FaultSearch):
    """Disks are lost between an entry's commit and its apply, while no new copy can be made."""

    def __init__(self, seed):
        super().__init__(seed)
        self._stall_end_s = 0.0
        self._append_outage_end_s = dict.fromkeys(self.cluster.nodes, 0.0)
        self.cluster.filter_message = lambda _, destination, message: (
            not (isinstance(message, Append) and message.entries)
            or self.cluster.now >= self._append_outage_end_s[destination]
        )

    def run(self):
        with stall_applies(lambda: self.cluster.now < self._stall_end_s):
            return super().run()

    def _get_fault_weights(self):
        return {self._lose_disk_before_apply: 6, self._crash: 1, self._cut_links: 1}

    def _lose_disk_before_apply(self, node_id):
        cluster, choose = self.cluster, self.random
        if cluster.now < self._stall_end_s or not self._is_healthy():
            return False
        lag_s = choose.uniform(1, 14)  # An entry commits once the lagging member is out of sync.
        self._stall_end_s = cluster.now + lag_s + choose.uniform(3, 25)
        self._append_outage_end_s[choose.choice(cluster.list_followers())] = self._stall_end_s
        cluster.run_for(lag_s)
        outage_end_s = self._stall_end_s + choose.uniform(-1, 3)
        self._append_outage_end_s = dict.fromkeys(cluster.replicas, outage_end_s)
        return choose.choice([self._wipe, self._roll_back])(node_id)


class HealingSearch(FaultSearch):
    """Replicas move, so members and witnesses change, and two members fail at once."""

    replica_counts = (5, 6, 7, 10)
    placement = "across_floors"
    floor_count = 4

    def __init__(self, seed):
        super().__init__(seed)
        for node_id in self.cluster.replicas:
            self._move(node_id)

    def _get_fault_weights(self):
        return super()._get_fault_weights() | {
            self._move: 6,
            self._partition: 6,
            self._wait_for_calm: 3,
            self._destroy_two: 8,
            self._destroy_and_restart: 8,
        }

    def _move(self, node_id):
        cluster, choose = self.cluster, self.random
        replica = cluster.replicas[node_id]
        replica.position = (choose.uniform(0, 40), 0.0, 3.0 * choose.randrange(self.floor_count))
        replica.is_landed = choose.random() < 0.8
        cluster.distant_ids.discard(node_id)
        if choose.random() < 0.2:
            cluster.distant_ids.add(node_id)

    def _partition(self, node_id):
        """One side is two members, or any set of replicas. Clients reach both sides."""
        cluster, choose = self.cluster, self.random
        side = {n for n in cluster.nodes if choose.random() < 0.5}
        if cluster.find_leader(0) and choose.random() < 0.5:
            side = set(self._draw_two_members())
        cut = cluster.list_boundary_links(side)
        cluster.cut_links |= cut
        cluster.schedule(choose.uniform(5, 40), cluster.cut_links.difference_update, cut)

    def _wait_for_calm(self, _):
        """Double losses are promised only from a healed state, which dense faults make rare."""
        end_s = self.cluster.now + 40
        while self.cluster.now < end_s and not self._is_calm():
            self.cluster.run_for(1)

    def _draw_two_members(self):
        return self.random.sample(self.cluster.get_configuration().members, 2)

    def _survives_two_losses(self):
        shards = map(self.cluster.list_groups, self.shards)
        return not self.unrecovered and self._is_calm() and all(map(survives_two_losses, shards))

    def _destroy_two(self, _):
        if not self._survives_two_losses():
            return False
        for node_id in self._draw_two_members():
            self.unrecovered[node_id] = "destroy", self.cluster.now + 20
            self.destroyed.add(node_id)
            self.cluster.replace_disk(node_id)
        return None

    def _destroy_and_restart(self, _):
        if not self._survives_two_losses():
            return False
        destroyed, restarted = self._draw_two_members()
        self._destroy(destroyed)
        self.cluster.crash_replica(restarted)
        return self._restart_later(restarted)


class ForkSearch(HealingSearch):
    """Partitions, in which the side without a quorum is offered every chance to form one."""

    replica_counts = (5, 6, 7, 12, 14)
    contact_timeout_s = 30
    """A leader without a quorum stays long enough to meet voters that have forgotten."""

    def _get_fault_weights(self):
        return {
            self._switch_sides: 4,
            self._hide_configurations: 2,
            self._hide_new_leader: 1.5,
            self._move: 1,
            self._crash: 1,
        }

    def _switch_sides(self, _):
        """Voters of the majority forget the partition's decisions, and join the minority."""
        cluster, choose = self.cluster, self.random
        if self.unrecovered or not self._is_calm():
            return False
        configuration = cluster.get_configuration()
        voter_ids = configuration.list_voter_ids()
        order = [*self._draw_two_members(), *sorted({*voter_ids} - {*configuration.members})]
        side = set(order[: (len(voter_ids) - choose.choice([0, 1])) // 2])
        side |= {n for n in cluster.replicas if n not in voter_ids and choose.random() < 0.8}
        cluster.cut_links = cluster.list_boundary_links(side)
        cluster.run_for(choose.uniform(7, choose.choice([16, 35])))
        others = [n for n in choose.sample(voter_ids, len(voter_ids)) if n not in side]
        if choose.random() < 0.5:
            others.sort(key=lambda node_id: node_id not in configuration.members)
        fault = choose.choice(["rollback", "wipe"])
        for node_id in others[:2]:
            if self._lose_disk(node_id, fault):
                image = self.images[node_id][-1] if fault == "rollback" else None
                cluster.replace_disk(node_id, image)
                self._restart(node_id)
                side.add(node_id)
        return self._finish_partition(side)

    def _hide_configurations(self, _):
        """Two members exchange entries and configurations that the others never receive."""
        cluster = self.cluster
        if not self._is_calm():
            return False
        side = set(self.random.choice([self._draw_two_members(), cluster.list_followers()]))
        hidden_fields = self.random.choice([("configuration", "entries"), ("entries",)])
        cluster.filter_message = lambda source, destination, message: (
            source not in side
            or destination in side
            or not any(getattr(message, field, None) for field in hidden_fields)
        )
        if self.random.random() < 0.7:
            third = set(cluster.get_configuration().members) - side
            cluster.cut_links = cluster.list_boundary_links(third)
        cluster.run_for(self.random.uniform(5, 45))
        cluster.filter_message = lambda *_: True
        return self._finish_partition(side)

    def _hide_new_leader(self, _):
        """The followers elect a leader whose appends reach nobody else, and are then cut off."""
        cluster = self.cluster
        if not self._is_calm():
            return False
        side = set(cluster.list_followers())
        cluster.cut_links = cluster.list_boundary_links({cluster.find_leader()})
        cluster.filter_message = lambda source, destination, message: (
            source not in side or destination in side or not isinstance(message, Append)
        )
        cluster.run_for(self.random.uniform(15, 25))
        cluster.filter_message = lambda *_: True
        return self._finish_partition(side)

    def _finish_partition(self, side):
        self.cluster.cut_links = self.cluster.list_boundary_links(side)
        self.cluster.run_for(self.random.uniform(5, 25))
        self.cluster.cut_links.clear()


class SealSearch(ForkSearch):
    """Members are cut off during a repair, while others hold parts of the log."""

    replica_counts = (5, 7, 9)

    def _get_fault_weights(self):
        return {self._interrupt_repair: 6, self._crash: 1, self._roll_back: 1}

    def _interrupt_repair(self, _):
        cluster, choose = self.cluster, self.random
        self._wait_for_calm(None)
        if not self._is_calm():
            return False
        members = cluster.get_configuration().members
        log, end_s = cluster.get_group(members[0]).log, cluster.now + 20
        cluster.cut_links = cluster.list_boundary_links({choose.choice(members)})
        while cluster.now < end_s and not log.configuration.sealed_end:
            cluster.run_for(0.2)
        cluster.run_for(choose.uniform(0.5, 2))
        sealed = log.configuration
        max_index = log.commit_index - choose.choice([0, 0, 1])

        def hide_progress(source, destination, message):
            """No later configuration arrives, and later entries reach only the old members."""
            if not isinstance(message, Append):
                return True
            last_index = message.previous_index + len(message.entries)
            is_hidden = message.entries and last_index > max_index and destination not in members
            return not is_hidden and message.configuration in (None, sealed)

        cluster.filter_message = hide_progress
        cluster.cut_links.clear()
        cluster.run_for(choose.uniform(2, 12))
        cluster.filter_message = lambda *_: True
        return self._finish_partition(set(members))


class OldDiskSearch(FaultSearch):
    """Two members return with old disks, while the third is away for any time."""

    def _get_fault_weights(self):
        return {self._roll_back_two_members: 4, self._crash: 1, self._cut_links: 1}

    def _roll_back_two_members(self, _):
        cluster, choose = self.cluster, self.random
        if self.unrecovered or not self._is_calm():
            return False
        configurations = list(map(cluster.get_configuration, self.shards))
        third, *old_ids = choose.sample(configurations[0].members, 3)
        if any(set(each.in_sync) != {third, *old_ids} for each in configurations):
            return False
        images = {n: cluster.replicas[n].disk.create_image() for n in old_ids}
        cluster.run_for(choose.uniform(0.5, 6))
        if (
            not self._is_calm()
            or list(map(cluster.get_configuration, self.shards)) != configurations
        ):
            return False
        outage_s = choose.choice([2, 20, 60])
        if choose.random() < 0.5:
            cluster.crash_replica(third)
            cluster.schedule(outage_s, self._restart, third)
        else:
            self._cut_links(third, outage_s)
        for node_id, image in images.items():
            self.unrecovered[node_id] = "rollback", cluster.now + outage_s
            cluster.replace_disk(node_id, image)
            self._restart_later(node_id)
        return None


class RevivalSearch(FaultSearch):
    """Two disks return to an earlier configuration, beside the voters that missed the later."""

    replica_counts = (3, 3, 5, 7, 9)

    def _get_fault_weights(self):
        return {self._revive_configuration: 1}

    def _revive_configuration(self, _):
        cluster, choose = self.cluster, self.random
        if self.unrecovered or not self._is_calm():
            return False
        configuration = cluster.get_configuration()
        third, *old_ids = choose.sample(configuration.members, 3)
        voter_ids = configuration.list_voter_ids()
        if len(cluster.replicas) == 3:  # The earlier configuration has two members in sync.
            cluster.cut_links = cluster.list_boundary_links({third})
            cluster.run_for(choose.uniform(10, 30))
            informed_ids = {third}
        else:
            witness_ids = sorted(set(voter_ids) - {third, *old_ids, TABLET_ID})
            informed_ids = set(choose.sample(witness_ids, len(voter_ids) // 2 - 1))
        images = {n: cluster.replicas[n].disk.create_image() for n in old_ids}
        cluster.cut_links = cluster.list_boundary_links({*old_ids, *informed_ids})
        cluster.run_for(choose.uniform(20, 40))
        if is_revived := all(self._has_copy_on(informed_ids, s, old_ids) for s in self.shards):
            cluster.cut_links = cluster.list_boundary_links(informed_ids)
            for node_id, image in images.items():
                self.unrecovered[node_id] = "rollback", cluster.now
                cluster.replace_disk(node_id, image)
                self._restart_later(node_id)
            cluster.run_for(choose.uniform(20, 40))
        cluster.cut_links.clear()
        return is_revived

    def _has_copy_on(self, node_ids, shard, old_ids):
        """Return whether the rollback of `old_ids` leaves a copy of every committed entry."""
        groups = self.cluster.list_groups(shard)
        leader = self.cluster.find_leader(shard)
        return leader in (*node_ids, *old_ids) and all(
            not group.log.configuration.previous_voters
            and not node_ids.isdisjoint(group.log.configuration.in_sync)
            for node_id in (leader, *old_ids)
            if (group := groups.get(node_id))
        )


class LaunchSearch(HealingSearch):
    """Faults strike while the shards are dormant, before and after their early votes."""

    replica_counts = (3, 5, 7, 12, 14)

    def __init__(self, seed):
        super().__init__(seed)
        cluster, self._client_start_s = self.cluster, self.random.uniform(5, 40)
        for replica in cluster.replicas.values():
            replica.is_landed = False
        cluster.filter_message = lambda source, *_: (
            source in cluster.nodes or cluster.now > self._client_start_s
        )

    def _get_fault_weights(self):
        if self.cluster.now < self._client_start_s:
            return {self._crash: 2, self._cut_links: 3, self._partition: 2, self._roll_back: 1}
        return super()._get_fault_weights()


class TwoCopySearch(HealingSearch):
    """Every third copy counts as slow, so two members commit while it is made."""

    def run(self):
        with mock.patch.object(reconfiguration, "_SHORT_COPY_BYTES", -1):
            return self._run_faults()


class TowerSearch(SealSearch):
    """The replicas spread over enough floors for ten voters, and have spare witnesses."""

    replica_counts = (12, 16, 20)
    floor_count = 12


SEARCH_TYPES = (
    FaultSearch,
    SlowApplySearch,
    HealingSearch,
    ForkSearch,
    SealSearch,
    OldDiskSearch,
    RevivalSearch,
    LaunchSearch,
    TwoCopySearch,
    TowerSearch,
)


def run_seeds(first_seed, seed_count, search_type=FaultSearch):
    counts = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        try:
            counts += search_type(seed).run()
        except Exception as error:
            error.add_note(f"reproduce with {search_type.__name__}({seed}).run()")
            raise
    return counts


def check_seed(seed):
    """Run one of the searches, each with its share of unsurvivable seeds, and print a failure."""
    search_type = SEARCH_TYPES[seed // 4 % len(SEARCH_TYPES)]
    try:
        return search_type(seed).run()
    except Exception:
        print(f"FAILED: seed {seed} of {search_type.__name__}", traceback.format_exc(), flush=True)
        return Counter(failures=1)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    totals = sum(map_in_workers(check_seed, range(first, first + count)), Counter())
    print(dict(sorted(totals.items())))
    sys.exit(totals["failures"] > 0)
