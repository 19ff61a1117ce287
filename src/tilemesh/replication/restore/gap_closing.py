"""Makes the archive of a log with gaps restorable, while its tiles and outcomes still exist.

A delta can be decoded only with its base, which a replay no longer produces once it has missed a
delta of that tile. The outcomes show which tiles those are. Their later deltas get their bases from
the stored versions, and a view of the stored state stands for the deltas that have none.
"""

import sqlite3
from collections import Counter
from collections.abc import Iterable

from msgspec.structs import asdict

from tilemesh.model.field.observation_times import get_observation_time
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import (
    DeltaId,
    Quality,
    Restored,
    RestoredDelta,
    RestoredView,
    Status,
    Submit,
)
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.storage.outcomes import OutcomeStore
from tilemesh.replication.storage.store import LOG, StoredEntry
from tilemesh.replication.storage.tiles import TileStore


class GapCloser:
    def __init__(
        self, model: SceneModel, tiles: TileStore, outcomes: OutcomeStore, applied_index: int
    ) -> None:
        self._model, self._tiles, self._outcomes = model, tiles, outcomes
        self._applied_index = applied_index
        self._exact_counts: Counter[int] = Counter()
        """By tile, a version without its epoch up to which a replay is known to be exact."""
        self._last_gap_index = 0

    def record_checkpoint(self, tiles: Iterable[int]) -> None:
        """The first version of `tiles` needs no entry."""
        self._exact_counts.update(tiles)

    def rewrite_archive(self, database: sqlite3.Connection, key: int, tiles: Iterable[int]) -> None:
        """Fill the gaps with empty entries. Deltas without a base move behind the readable end."""
        last_index, _ = next(LOG.scan_intact_backwards(database, key), (0, None))
        term = applied_epoch = 0
        for index in range(1, last_index + 1):
            if (entry := LOG.read(database, key, index)) is None:
                self._last_gap_index = index
                LOG.write(database, key, index, StoredEntry(term, None))
                continue
            term = entry.term
            if index <= self._applied_index:
                applied_epoch = get_term_epoch(term)
            if isinstance(entry.command, Submit):
                command = self._convert_command(index, entry.command)
                LOG.write(database, key, index, StoredEntry(term, command))
                if command is None:
                    LOG.write(database, key, 2 * last_index + 1 + index, entry)
        for index, tile in enumerate(filter(self._lacks_deltas, tiles), last_index + 1):
            LOG.write(
                database, key, index, StoredEntry(term, self._create_view(tile, applied_epoch))
            )

    def _lacks_deltas(self, tile: int) -> bool:
        return self._exact_counts[tile] < remove_epoch(self._tiles.versions[tile])

    def _convert_command(self, index: int, submit: Submit) -> Submit | None:
        """Return `submit` in a form that a replay decodes on its true base, if there is one."""
        tile, tiles, counts = submit.tile, self._tiles, self._exact_counts
        base_count, version = remove_epoch(submit.base_version), tiles.versions[tile] + 1
        if index <= self._applied_index:
            outcome = self._outcomes.find_outcome(submit.delta_id)
            if outcome is None or (outcome.status, outcome.index) != (Status.APPLIED, index):
                return None
            version = outcome.version
            counts[tile] += remove_epoch(version) == counts[tile] + 1
        elif self._last_gap_index <= self._applied_index and not self._lacks_deltas(tile):
            counts[tile] = max(counts[tile], base_count * bool(submit.payload))
        if isinstance(submit, Restored) or base_count <= counts[tile]:
            return submit
        base_version = replace_epoch(base_count, get_epoch(tiles.versions[tile]))
        if not (submit.payload and tiles.has_version(tile, base_version)):
            return None
        _, base = tiles.load_view(tile, base_version, submit.base_quality)
        return RestoredDelta(
            **asdict(submit),
            base=self._model.encode_view(base),
            original_version=replace_epoch(version, get_epoch(submit.base_version)),
        )

    def _create_view(self, tile: int, epoch: int) -> RestoredView:
        """It has the id of the tablet's view of that version, so only one of them is merged."""
        state = self._tiles.load_state(tile, self._tiles.versions[tile])
        version, model = replace_epoch(self._tiles.versions[tile], epoch), self._model
        data = model.encode_view(model.build_view(state, Quality.FULL))
        delta_id, observed_s = DeltaId(TABLET_ID, tile, version), get_observation_time(state)
        return RestoredView(
            delta_id,
            tile,
            version,
            Quality.FULL,
            0,
            model.model_hash,
            data,
            observed_s,
            is_from_replica=True,
            compares_verdicts=True,
        )
