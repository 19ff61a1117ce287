"""The consensus search with the operator's recoveries: needed or not, repeated and concurrent.

`python -m testbed.replication.recovery_search FIRST COUNT` runs it.
"""

import sys
import traceback
from collections import Counter

from testbed.replication.clients import Writer, create_submit, create_withdrawal
from testbed.replication.recoveries import create_recovery, send_recovery
from testbed.replication.search import FaultSearch
from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.protocol.messages import RestoredDelta, Status, Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import get_epoch, remove_epoch
from tilemesh.replication.raft.epochs import TERMS_PER_EPOCH
from tilemesh.replication.storage import archives, store


class RecoveryWriter(Writer):
    """Checks what holds while two sides of a partition serve different epochs."""

    def __init__(self, search):
        super().__init__(search.cluster, think_s=1.0, grant_share=0.5)
        self._search = search

    def _handle_read_reply(self, reply):
        view = reply.view
        assert view.version >= self._request.min_version, "a read went backward"
        content = self._search.contents.setdefault((view.tile, view.version), view.data)
        assert content == view.data, "one version names two contents"
        self._versions[view.tile] = max(view.version, self._versions[view.tile])
        self._indexes[self._shard] = max(reply.index, self._indexes.get(self._shard, 0))
        self._request = create_submit(self.node_id, self._sequence, view.tile, view.version)
        self._retry_after(self.cluster.random.random() * self.think_s)

    def _handle_outcome(self, outcome):
        request = self._request
        if not (isinstance(request, Submit) and request.delta_id == outcome.delta_id):
            return
        if self._withdrawal and get_epoch(outcome.version) < self._withdrawal.epoch:
            return
        if outcome.status == Status.EARLIER_EPOCH:
            self._withdrawal = create_withdrawal(request, outcome)
            assert self._withdrawal.epoch > get_epoch(request.base_version), "the base is current"
        if outcome.status in (Status.BUSY, Status.UNKNOWN, Status.EARLIER_EPOCH):
            self._retry_after(1.0 if outcome.status == Status.BUSY else 0.0)
            return
        if outcome.status == Status.APPLIED:
            key, acknowledged = (request.tile, outcome.version), self._search.acknowledged
            assert acknowledged.setdefault(key, request) == request, "one version names two deltas"
            self.acknowledged_s.append(self.cluster.now)
        else:
            self._search.refusals[request] = get_epoch(outcome.version)
        self._request = self._withdrawal = None
        self.cluster.schedule(self.cluster.random.random() * self.think_s, self._start_read)


class RecoverySearch(FaultSearch):
    replica_counts = (3, 5, 7, 12)

    def __init__(self, seed):
        super().__init__(seed)
        self.is_survivable = self.cluster.allows_divergence = True
        self.contents, self.acknowledged = {}, {}
        """By tile and version."""
        self.refusals = {}
        """By delta, the epoch of its refusal."""
        self._recoveries = []
        self.lost_ids = set()
        """The deltas whose last copy was destroyed."""
        self.cluster._copies._has_delta = self._has_copy
        for writer in self.writers:
            writer.is_stopped = True
        self.writers = [RecoveryWriter(self) for _ in range(4)]

    def _has_copy(self, node_id, shard, delta_id):
        """A member may archive its log between its confirmation and the acknowledgement."""
        if node_id in self.destroyed:  # Its disk has no tables.
            return False
        keys = archives.list_archives(self.cluster.replicas[node_id].disk.database, shard)
        return any(self.cluster._has_delta(node_id, key, delta_id) for key in (shard, *keys))

    def _get_fault_weights(self):
        return {
            self._recover_in_partition: 4,
            self._recover_concurrently: 2,
            self._destroy_and_recover: 1,
            self._replay_recovery: 2,
            self._crash: 2,
            self._crash_at_sync: 2,
            self._pause: 1,
            self._cut_links: 2,
        }

    def _lose_disk(self, node_id, fault):
        return False

    def _list_live_ids(self):
        return sorted(self.cluster.replicas.keys() - self.destroyed)

    def _run_command(self, shard, node_ids):
        """Do what `tilemesh recover` does on a host that has `node_ids` and names all others."""
        gone_ids = self.cluster.replicas.keys() - set(node_ids)
        if recovery := create_recovery(self.cluster, gone_ids, shard):
            self._recoveries.append(recovery)
            send_recovery(self.cluster, recovery)

    def _recover_in_partition(self, node_id):
        cluster, choose = self.cluster, self.random
        side = {node_id, *(n for n in self._list_live_ids() if choose.random() < 0.35)}
        cut = cluster.list_boundary_links(side)
        for writer in self.writers:
            unreachable = choose.choice([side, cluster.nodes.keys() - side, ()])
            cut |= {
                link for n in unreachable for link in ((n, writer.node_id), (writer.node_id, n))
            }
        cluster.cut_links |= cut
        cluster.schedule(choose.uniform(20, 70), cluster.cut_links.difference_update, cut)
        cluster.run_for(choose.uniform(0, 25))
        for shard in self.shards:
            self._run_command(shard, side)

    def _force_recovery(self, node_id, shard, epoch):
        """Like the tablet, repeat the recovery if a power loss has kept it from being stored."""
        cluster, group = self.cluster, self.cluster.get_group(node_id, shard)
        if group is None or group.log.epoch == epoch:
            cluster.schedule(3, self._force_recovery, node_id, shard, epoch)
            if group:
                group.force_leadership(cluster.now + cluster.replicas[node_id].clock_offset_s)

    def _recover_concurrently(self, _):
        for node_id in self.random.sample(self._list_live_ids(), 2):
            if group := self.cluster.get_group(node_id):
                replica = self.cluster.replicas[node_id]
                group.force_leadership(self.cluster.now + replica.clock_offset_s)

    def _destroy_and_recover(self, node_id):
        live_ids, group = self._list_live_ids(), self.cluster.get_group(node_id)
        if not group or len(live_ids) < 6:
            return False
        held_ids = self._list_held_ids()
        for member in group.log.configuration.members:
            self.destroyed.add(member)
            self.cluster.replace_disk(member)
        self.lost_ids |= held_ids - self._list_held_ids()
        return self._run_command(0, self._list_live_ids())

    def _list_held_ids(self):
        """A withdrawal is no copy, and voids those in logs that end before its epoch."""
        databases = [self.cluster.replicas[n].disk.database for n in self._list_live_ids()]
        copies, withdrawal_epochs = set(), Counter()
        for database, key in ((d, key) for d in databases for key in store.LOG.list_owners(d)):
            entries = [entry for _, entry in store.read_entries(database, key)]
            for entry in (entry for entry in entries if entry.command):
                delta_id = entry.command.delta_id
                if entry.command.payload:
                    copies.add((delta_id, entries[-1].term // TERMS_PER_EPOCH))
                else:
                    epoch = entry.term // TERMS_PER_EPOCH
                    withdrawal_epochs[delta_id] = max(epoch, withdrawal_epochs[delta_id])
        return {delta_id for delta_id, epoch in copies if epoch >= withdrawal_epochs[delta_id]}

    def _has_lost_every_proof(self):
        """`_check_progress` recovers such a shard."""
        return False

    def _replay_recovery(self, _):
        """A recovery for an earlier boot reaches its survivor, which must ignore it."""
        cluster = self.cluster
        if not self._recoveries:
            return False
        recovery = self.random.choice(self._recoveries)
        node_id, shard = recovery.report.sender.node_id, recovery.report.shard
        if not cluster.replicas[node_id].service:
            return False
        cluster.crash_replica(node_id)
        cluster.start_replica(node_id)
        if group := cluster.get_group(node_id, shard):
            term = group.log.term
            cluster._deliver(TABLET_ID, node_id, recovery)
            assert group.log.term == term, "a recovery has outlasted its boot"
        return None

    def _check_progress(self):
        """Only a destruction, or the restart of a sole voter, may call for another recovery."""
        cluster = self.cluster
        cluster.run_for(90)
        for shard in self.shards:
            groups = cluster.list_groups(shard)
            newest = max((g.log.configuration for g in groups.values()), key=lambda c: c.version)
            voter = newest.voters[0]
            has_restarted = (
                voter.node_id in groups and groups[voter.node_id].log.incarnation != voter
            )
            has_lost_sole_voter = len(newest.list_participant_ids()) == 1 and has_restarted
            if (self.destroyed or has_lost_sole_voter) and cluster.find_leader(shard) is None:
                survivor = max(groups.keys() & cluster.replicas, key=lambda n: groups[n].log.end)
                self._force_recovery(survivor, shard, groups[survivor].log.epoch)
        cluster.run_for(20)
        super()._check_progress()
        cluster.run_until(lambda: self._is_healthy() and not self._list_missing_ids(), 300, 2)
        self.counts["epochs"] = len({get_epoch(version) for _, version in self.acknowledged})
        self.counts["restored"] = sum(  # A restart resets the replicas' counter.
            isinstance(delta.submit, RestoredDelta)
            for shard in self.shards
            for delta in store.read_log(
                cluster.replicas[cluster.find_leader(shard)].disk.database, shard
            )
        )
        self.counts["archives"] = sum(
            len(archives.list_archives(cluster.replicas[n].disk.database, 0))
            for n in self._list_live_ids()
        )

    def _list_missing_ids(self):
        cluster, applied_ids = self.cluster, set()
        for shard in self.shards:
            leader = cluster.replicas[cluster.find_leader(shard)]
            find_outcome = leader.service._shards[shard]._machine.find_outcome
            logged_ids = {d.submit.delta_id for d in store.read_log(leader.disk.database, shard)}
            shard_ids = {
                delta_id
                for delta_id in logged_ids
                if (outcome := find_outcome(delta_id)) and outcome.status == Status.APPLIED
            }
            versions = map(leader.service.get_tile_version, cluster.placement.get_tiles(shard))
            assert sum(map(remove_epoch, versions)) == len(shard_ids), "a delta was applied twice"
            epoch = leader.service._shards[shard].log.epoch
            refused_ids = {s.delta_id for s, other in self.refusals.items() if other == epoch}
            assert not refused_ids & shard_ids, "one epoch has refused and applied a delta"
            applied_ids |= shard_ids
        self.counts["refused"] = len(self.refusals)
        self.counts["refused_and_applied"] = sum(s.delta_id in applied_ids for s in self.refusals)
        return {s.delta_id for s in self.acknowledged.values()} - applied_ids - self.lost_ids


def check_seed(seed):
    try:
        return RecoverySearch(seed).run()
    except Exception:
        print(f"FAILED: seed {seed}", traceback.format_exc(), flush=True)
        return Counter(failures=1)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    totals = sum(map_in_workers(check_seed, range(first, first + count)), Counter())
    print(dict(sorted(totals.items())))
    sys.exit(totals["failures"] > 0)
