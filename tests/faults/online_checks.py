"""Checks that need more than the run directory, since they concern a moment or a hidden step."""

from collections import defaultdict

from tilemesh.protocol.messages import Submit
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage import store


class SyncedLog:
    """The deltas in one replica's log, seen through a second connection: only synced ones."""

    def __init__(self, database):
        self.database = database
        self._applied_deltas = defaultdict(set)
        self._next_indices = defaultdict(lambda: 1)

    def list_deltas(self, shard):
        if shard not in store.list_shards(self.database):
            return set()
        applied_index = store.read_shard_record(self.database, shard).applied_index
        applied, tail = self._applied_deltas[shard], set()
        for index, entry in store.read_entries(self.database, shard, self._next_indices[shard]):
            if isinstance(entry.command, Submit):
                (applied if index <= applied_index else tail).add(entry.command.delta_id)
        self._next_indices[shard] = applied_index + 1
        return applied | tail


class OnlineChecker:
    def __init__(self, mission):
        self.violations = []
        self._mission = mission
        self._placement = plan_shards(mission.plan)
        self._logs = {}
        self._former_holders = defaultdict(set)
        self._submits = {}
        self._fits = set()

    def record_fit(self, payload, base):
        self._fits.add((payload, f"{base.digest:08x}"))

    def record_submit(self, submit):
        if self._submits.setdefault(submit.delta_id, submit) != submit:
            self.violations.append(f"promise 2: delta {submit.delta_id} changed after it was sent")

    def record_disk_loss(self, node_id):
        """No leader can know that a copy was lost just after its holder confirmed it."""
        for shard in range(len(self._placement.members)):
            for delta_id in self._list_deltas(node_id, shard):
                self._former_holders[delta_id].add(node_id)
        if log := self._logs.pop(node_id, None):
            log.database.close()

    def check_acknowledgement(self, now, delta_id):
        """A replica has decided to acknowledge `delta_id`: two disks must hold it, synced."""
        shard = self._placement.tile_shards[self._submits[delta_id].tile]
        holders = set(self._former_holders.get(delta_id, ()))
        replica_ids = range(1, self._mission.plan.replica_count + 1)
        for node_id in dict.fromkeys((*self._placement.members[shard], *replica_ids)):
            if delta_id in self._list_deltas(node_id, shard):
                holders.add(node_id)
            if len(holders) >= 2:
                return
        self.violations.append(
            f"promise 1: delta {delta_id} was acknowledged at {now:.3f} s "
            f"with {len(holders)} synced copies"
        )

    def check_bases(self, history):
        """Each payload must come from a fit on the base that the audit verifies in the history."""
        for delta_id, submit in self._submits.items():
            event = history.submits.get(str(delta_id))
            if event is not None and (submit.payload, event.base_digest) not in self._fits:
                self.violations.append(
                    f"promise 4: the payload of delta {delta_id} was not fitted on its base"
                )

    def close(self):
        while self._logs:
            self._logs.popitem()[1].database.close()

    def _list_deltas(self, node_id, shard):
        if node_id not in self._logs:
            if not self._mission.get_database_path(node_id).exists():
                return set()
            name = self._mission.names[node_id]
            self._logs[node_id] = SyncedLog(self._mission.directory.open_database(name))
        return self._logs[node_id].list_deltas(shard)
