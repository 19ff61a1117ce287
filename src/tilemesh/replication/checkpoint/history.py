"""A tablet's archives, and the checkpoints from which they replay.

A checkpoint record counts only if the manifest names its state. One that is missing or damaged is
rebuilt from earlier logs, or else listed in `missing_starts`, to be fetched and reported.
"""

from collections.abc import Iterator, Sequence
from itertools import chain

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.hardware import FileOpener
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.archive.messages import LOG_START, LogPosition, Segment
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.manifest import ManifestEntry, decode_manifest
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.checkpoint.tile_logs import ReplayStep, TileLog, TileLogIndex, replay_log
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.replication.storage.tile_records import create_snapshot


class SiteHistory:
    """Covers the sorties up to that of `plan`. Methods raise `sqlite3.Error` if a file fails.

    A tile's start is its record in a sortie's checkpoint.
    """

    def __init__(self, open_file: FileOpener, plan: MissionPlan, model: SceneModel) -> None:
        self._open_file, self.plan, self._model = open_file, plan, model
        self.plans = {item.sortie.number: item for item in (*plan.earlier_plans, plan)}
        """By sortie with logs, ascending."""
        self._archives: dict[int, Archive] = {}
        self._indices: dict[int, TileLogIndex] = {}
        self._manifests: dict[int, list[ManifestEntry] | None] = {}
        self._checkpoints: dict[int, CheckpointFile] = {}
        self._tile_shards: dict[int, Sequence[int]] = {}
        self._replayable_tiles: set[int] = set()
        """Those whose starts in the present sortie are known to be intact and synced."""
        self.blocking_tiles: dict[int, list[int]] = {}
        """By shard, the tiles whose missing starts keep its archived entries unconfirmed."""
        self.missing_starts = {sortie: set[int]() for sortie in self.plans}
        """By sortie, the tiles whose starts could be neither read nor rebuilt."""
        self.due_starts = {sortie: dict[int, None]() for sortie in self.plans}
        """By sortie, the tiles whose starts are to be verified, or rebuilt from new logs."""
        self._changed_shards: set[tuple[int, int]] = set()
        self._changed_tiles: set[int] = set()
        self.replay_count = 0
        self.stores_rebuilt_starts = True
        """False for a reader that must leave the files unchanged."""

    def open_archive(self, sortie: int) -> Archive:
        """Return the one object that may write the sortie's file."""
        if sortie not in self._archives:
            self._archives[sortie] = Archive(self._open_file, self.plan.mission_id, sortie)
        return self._archives[sortie]

    def open_checkpoint(self, sortie: int) -> CheckpointFile:
        if sortie not in self._checkpoints:
            plan, manifest = self.plan, self.get_manifest(sortie)
            origins = [entry.origin for entry in manifest or ()]
            self._checkpoints[sortie] = CheckpointFile(
                self._open_file, plan.mission_id, sortie, plan.grid.tile_count, origins
            )
        return self._checkpoints[sortie]

    def get_manifest(self, sortie: int) -> list[ManifestEntry] | None:
        if sortie not in self._manifests:
            self._manifests[sortie] = decode_manifest(self.plans[sortie])
        return self._manifests[sortie]

    def get_logs(self, sortie: int, tile: int) -> list[TileLog]:
        """Return the committed logs, the latest first."""
        if sortie not in self._indices:
            self._indices[sortie] = TileLogIndex(self.open_archive(sortie))
        return self._indices[sortie].get_logs(tile)

    def list_open_shards(self, sortie: int) -> list[int]:
        """Return the shards whose archived logs are not final."""
        return self.open_archive(sortie).list_open_shards(set(self._get_tile_shards(sortie)))

    def has_whole_log(self, sortie: int, tile: int) -> bool:
        shard = self._get_tile_shards(sortie)[tile]
        if self.open_archive(sortie).list_open_shards([shard]):
            return False
        return not (self.get_logs(sortie, tile) and self.read_start(sortie, tile) is None)

    def list_doubtful_tiles(self, sortie: int) -> list[int]:
        """Return those whose starts may lack deltas of the preceding sortie, as this disk does."""
        previous = max((n for n in self.plans if n < sortie), default=0)
        entries = (entry for entry in self.get_manifest(sortie) or () if entry.may_lack_deltas)
        return [e.origin.tile for e in entries if not self.has_whole_log(previous, e.origin.tile)]

    def is_archive_damaged(self, sortie: int) -> bool:
        """Unreadable bytes have held nothing that final logs without a gap lack."""
        archive = self.open_archive(sortie)
        has_gap = any(tree.has_orphans for tree in archive.trees.values())
        return has_gap or (archive.has_unreadable_bytes and bool(self.list_open_shards(sortie)))

    def needs_start(self, sortie: int, tile: int) -> bool:
        return sortie == self.plan.sortie.number or bool(self.get_logs(sortie, tile))

    def pop_changed_tiles(self) -> list[int]:
        """Return those with logs or starts that have come from other nodes since the last call."""
        shards, self._changed_shards = self._changed_shards, set()
        tiles, self._changed_tiles = self._changed_tiles, set()
        for sortie, shard in shards:
            tree = self.open_archive(sortie).trees[shard]
            entries = (entry for log in tree.list_logs() for entry in log.entries)
            tiles.update(entry.command.tile for entry in entries if entry.command)
        return sorted(tiles)

    def add_segment(self, sortie: int, segment: Segment) -> bool:
        """Return whether the segment was new."""
        is_new = self.open_archive(sortie).add_segments([segment])
        if is_new:
            self._changed_shards.add((sortie, segment.shard))
            self._retry_starts(sortie + 1)
        return is_new

    def add_record(self, sortie: int, tile: int, record: bytes) -> None:
        file = self.open_checkpoint(sortie)
        if file.write_record(tile, record):
            file.sync()
            self.read_start(sortie, tile)

    def add_history(self, source: "SiteHistory") -> None:
        """Add the archives of `source`, and its starts of the present sortie."""
        for sortie in self.plans:
            self.open_archive(sortie).add_segments(source.open_archive(sortie).segments)
        self.add_checkpoint(source)

    def add_checkpoint(self, source: "SiteHistory") -> None:
        """Add its starts of the present sortie."""
        sortie = self.plan.sortie.number
        file, source_file = self.open_checkpoint(sortie), source.open_checkpoint(sortie)
        tiles = range(self.plan.grid.tile_count if sortie else 0)
        missing_tiles = (tile for tile in tiles if not file.read_record(tile))
        if sum(file.write_record(tile, source_file.read_record(tile)) for tile in missing_tiles):
            file.sync()
        self._retry_starts(0)

    def read_start(self, sortie: int, tile: int) -> TileCheckpoint | None:
        """Rebuild and store a missing one. That needs no sync, since it can be repeated."""
        if not sortie:
            return TileCheckpoint(Origin(tile))
        file, missing_tiles = self.open_checkpoint(sortie), self.missing_starts[sortie]
        may_rebuild = not self.is_start_lost(sortie, tile)
        self.due_starts[sortie].pop(tile, None)
        start = file.read_tile(tile)
        if start is None and sortie == self.plan.sortie.number:
            self._replayable_tiles.discard(tile)
        if start is None and may_rebuild:
            start = self._rebuild_start(sortie, tile)
            if start and self.stores_rebuilt_starts:
                file.write_tile(start)
        if start is None:
            missing_tiles.add(tile)
        elif tile in missing_tiles:
            missing_tiles.remove(tile)
            self._changed_tiles.add(tile)
            self._retry_starts(0, {tile})
        return start

    def is_start_lost(self, sortie: int, tile: int) -> bool:
        """Return whether only another node can supply it."""
        return tile in self.missing_starts[sortie] and tile not in self.due_starts[sortie]

    def find_replayable_end(self, shard: int, end: LogPosition) -> LogPosition:
        """Return the last position up to `end` to which this disk replays the present log."""
        sortie = self.plan.sortie.number
        if not sortie:
            return end
        entries = self.open_archive(sortie).trees[shard].list_entries(end)
        tiles = [e.command.tile if e.command else None for e in entries]
        new_tiles = [t for t in dict.fromkeys(tiles) if t is not None]
        new_tiles = [t for t in new_tiles if t not in self._replayable_tiles]
        file = self.open_checkpoint(sortie)
        if intact_tiles := set(filter(file.read_record, new_tiles)):
            file.sync()
            self._replayable_tiles |= intact_tiles
        self.blocking_tiles[shard] = missing = [t for t in new_tiles if t not in intact_tiles]
        index = tiles.index(missing[0]) if missing else end.index
        return LogPosition(entries[index - 1].term, index) if index else LOG_START

    def replay_log(self, log: TileLog, start: TileCheckpoint) -> Iterator[ReplayStep]:
        self.replay_count += 1
        return replay_log(self._model, self.plan.max_base_age, log, start)

    def _get_tile_shards(self, sortie: int) -> Sequence[int]:
        if sortie not in self._tile_shards:
            self._tile_shards[sortie] = plan_shards(self.plans[sortie]).tile_shards
        return self._tile_shards[sortie]

    def _retry_starts(self, first_sortie: int, tiles: set[int] | None = None) -> None:
        for sortie, missing_tiles in self.missing_starts.items():
            if sortie >= first_sortie:
                due_tiles = missing_tiles if tiles is None else missing_tiles & tiles
                self.due_starts[sortie] |= dict.fromkeys(due_tiles)

    def _may_reach_version(self, sortie: int, tile: int, version: int) -> bool:
        manifest = self.get_manifest(sortie)
        start_count = manifest is None or bool(manifest[tile].origin.version)
        counts = (start_count + len(log.commands) for log in self.get_logs(sortie, tile))
        return max(counts, default=0) >= remove_epoch(version)

    def _rebuild_start(self, sortie: int, tile: int) -> TileCheckpoint | None:
        """Take the same state from another sortie's checkpoint, or replay the log that made it."""
        if (manifest := self.get_manifest(sortie)) is None:
            return None
        origin = manifest[tile].origin
        if not origin.version:
            return TileCheckpoint(origin)
        for other in (n for n in self.plans if n > origin.sortie and n != sortie):
            start = self.open_checkpoint(other).read_tile(tile)
            if start and start.origin == origin:
                return start
        logs = self.get_logs(origin.sortie, tile)
        may_reach = self._may_reach_version(origin.sortie, tile, origin.version)
        if may_reach and (parent := self.read_start(origin.sortie, tile)):
            for step in chain.from_iterable(self.replay_log(log, parent) for log in logs):
                if step.version == origin.version and step.state.digest == origin.digest:
                    return TileCheckpoint(origin, create_snapshot(step.state.to_bytes()).snapshot)
        return None
