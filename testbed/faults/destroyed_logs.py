"""Keeps the committed logs of the shards whose in-sync members a fault has all destroyed.

A reader may have seen a version whose acknowledgement was still withheld. No final disk can verify
that read, so these logs do. They count as no copy of an acknowledged delta.
"""

from itertools import islice

from tilemesh.evaluation.audit.replay import TileReplay, format_digest
from tilemesh.evaluation.audit.replica_logs import read_replica_logs
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Submit
from tilemesh.protocol.versions import replace_epoch
from tilemesh.replication.archive.messages import LOG_START, Segment
from tilemesh.replication.storage import store
from tilemesh.runtime.archive_files import read_archives
from tilemesh.runtime.lost_logs import open_lost_logs


class DestroyedLogs:
    def __init__(self, simulator):
        self._simulator = simulator
        self._delta_ids = set()
        """Of the committed deltas that had no copy left, on a replica or in an archive."""

    def save_log(self, shard_id, node_id, survivor_ids):
        """Save what the running `node_id` has applied, if any of its deltas has no other copy."""
        simulator, mission = self._simulator, self._simulator.mission
        shard = simulator.nodes[node_id]._service._shards.get(shard_id)
        applied_index = shard.log.record.applied_index if shard else 0
        if applied_index in (0, store.UNKNOWN_APPLIED_INDEX):
            return
        rows = store.read_entries(simulator.hosts[node_id]._disk.database, shard_id)
        entries = [entry for _, entry in islice(rows, applied_index)]
        delta_ids = {
            str(delta_id)
            for delta_id in _list_delta_ids(entries) - self._list_archived_ids(shard_id)
            if not any(simulator.checker.has_delta(n, shard_id, delta_id) for n in survivor_ids)
        }
        if delta_ids <= self._delta_ids:
            return
        self._delta_ids |= delta_ids
        (mission.directory.path / "lost-logs").mkdir(exist_ok=True)
        archive, previous = open_lost_logs(mission.directory, mission.plan), LOG_START
        for entry in entries:
            archive.add_segment(segment := Segment(shard_id, previous, (entry,), applied_index))
            previous = segment.end

    def list_versions(self, acknowledged_ids):
        """Return `Observations.destroyed_entries`: the unacknowledged ones that lost every copy."""
        if not (delta_ids := self._delta_ids.difference(acknowledged_ids)):
            return []
        directory, plan = self._simulator.mission.directory, self._simulator.mission.plan
        model = SceneModel(plan.merge_rule)
        replays = (
            TileReplay(model, plan.max_base_age, log.submits, log.epoch_starts)
            for logs in read_replica_logs(directory, plan).lost_logs.values()
            for log in logs
        )
        return [
            {
                "tile": submit.tile,
                "version": replace_epoch(count, replay.applied_epochs[count - 1]),
                "delta": str(submit.delta_id),
                "digest": format_digest(replay.states[count]),
            }
            for replay in replays
            for count, submit in enumerate(replay.applied, 1)
            if str(submit.delta_id) in delta_ids
        ]

    def _list_archived_ids(self, shard_id):
        mission = self._simulator.mission
        return _list_delta_ids(
            entry
            for archive in read_archives(mission.directory, mission.plan).values()
            for log in archive.trees[shard_id].list_logs()
            for entry in log.entries
        )


def _list_delta_ids(entries):
    return {entry.command.delta_id for entry in entries if isinstance(entry.command, Submit)}
