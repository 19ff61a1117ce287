"""Replays one tile of a superseded log, since a delta can be decoded only with its base."""

from array import array
from collections import deque
from collections.abc import Container
from typing import Final

from msgspec.structs import asdict, astuple

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import Quality, Restored, RestoredDelta, Status, Submit
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.sharding.commands import merge_command
from tilemesh.replication.storage import tile_records

_RECORD_BYTES: Final = 150


class TileReplay:
    """A `TileHistory` of one tile, in memory."""

    def __init__(self, model: SceneModel, max_base_age: int, epochs: Container[int]) -> None:
        self._model = model
        self._epochs = epochs
        self._version = 0
        self._state = model.create_state()
        self._records: deque[tile_records.TileRecord] = deque(maxlen=max_base_age + 1)
        self._max_base_age = max_base_age
        self._epoch_starts: list[tuple[int, TileState]] = []
        self._applied_hashes, self._refused_hashes = array("q"), array("q")
        """Of the delta ids. A set of ids would take twenty times the memory."""

    @property
    def nbytes(self) -> int:
        return (
            self._state.nbytes * (1 + len(self._epoch_starts))
            + sum(_RECORD_BYTES + len(record.difference) for record in self._records)
            + 8 * (len(self._applied_hashes) + len(self._refused_hashes))
        )

    def load_checkpoint(self, epoch: int, state: TileState | None) -> None:
        """Start like a replica that applies the log's first entry, which is of `epoch`."""
        if state:
            self._enter_epoch(epoch)
            self.store_state(0, state)

    def _enter_epoch(self, epoch: int) -> None:
        if epoch != get_epoch(self._version):
            self._version = replace_epoch(self._version, epoch)
            self._epoch_starts.append((self._version, self._state))

    def apply_command(self, epoch: int, submit: Submit) -> bool:
        """Return whether `submit`, the tile's next command, made a version."""
        self._enter_epoch(epoch)
        id_hash = hash(astuple(submit.delta_id))
        is_stale = self._version - submit.base_version > self._max_base_age
        is_applied = (
            id_hash not in self._applied_hashes
            and (isinstance(submit, Restored) or not (is_stale or id_hash in self._refused_hashes))
            and merge_command(self._model, self, self._epochs, submit) == Status.APPLIED
        )
        (self._applied_hashes if is_applied else self._refused_hashes).append(id_hash)
        return is_applied

    def attach_base(self, submit: Submit) -> Restored:
        """Return the last applied command, `submit`, in a form that any log can apply."""
        if isinstance(submit, Restored):
            return submit
        _, base = self.load_view(submit.tile, submit.base_version, submit.base_quality)
        return RestoredDelta(
            **asdict(submit), base=self._model.encode_view(base), original_version=self._version
        )

    def get_version(self, tile: int) -> int:
        return self._version

    def load_state(self, tile: int, version: int) -> TileState:
        if version == self._version:
            return self._state
        records = list(self._records)[version - self._version :]
        return self._state.from_bytes(
            tile_records.apply_differences(self._state.to_bytes(), records)
        )

    def load_view(self, tile: int, version: int, quality: Quality) -> tuple[int, TileView]:
        state = self.load_state(tile, version)
        return state.digest, self._model.build_view(state, quality)

    def load_epoch_end(self, tile: int, epoch: int) -> tuple[int, TileState]:
        starts = (start for start in self._epoch_starts if get_epoch(start[0]) > epoch)
        version, state = next(starts, (self._version, self._state))
        return remove_epoch(version), state

    def store_state(self, tile: int, state: TileState) -> None:
        self._records.append(
            tile_records.create_difference(self._state.to_bytes(), state.to_bytes())
        )
        self._version, self._state = self._version + 1, state
