"""How a log command changes its tile. The state machine and the replay of archives share this."""

from collections.abc import Container
from typing import Protocol

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.messages import (
    Quality,
    Restored,
    RestoredDelta,
    RestoredView,
    Status,
    Submit,
)
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch


class TileHistory(Protocol):
    """See `TileStore`."""

    def get_version(self, tile: int) -> int: ...
    def load_state(self, tile: int, version: int) -> TileState: ...
    def load_view(self, tile: int, version: int, quality: Quality) -> tuple[int, TileView]: ...
    def load_epoch_end(self, tile: int, epoch: int) -> tuple[int, TileState]: ...
    def store_state(self, tile: int, state: TileState) -> None: ...


def merge_command(
    model: SceneModel, tiles: TileHistory, epochs: Container[int], submit: Submit
) -> Status:
    """Apply `submit`, which is neither a duplicate nor stale. `epochs` are those of the log."""
    tile, version = submit.tile, tiles.get_version(submit.tile)
    if submit.model_hash not in model.accepted_hashes:
        return Status.WRONG_MODEL
    model = model.select_release(submit.model_hash)
    has_base = replace_epoch(0, get_epoch(version)) <= submit.base_version <= version
    if not (has_base or isinstance(submit, Restored)) or get_epoch(version + 1) != get_epoch(
        version
    ):
        return Status.MALFORMED
    try:
        if isinstance(submit, RestoredView):
            state = _merge_view(model, tiles, epochs, submit)
        else:
            if isinstance(submit, RestoredDelta):
                base = model.decode_view(submit.base, submit.base_quality)
            else:
                _, base = tiles.load_view(tile, submit.base_version, submit.base_quality)
            is_in_view = isinstance(submit, RestoredDelta) and submit.is_in_view
            state = model.merge_delta(
                tiles.load_state(tile, version), base, submit.payload, is_in_view=is_in_view
            )
    except MalformedDataError:
        return Status.MALFORMED
    tiles.store_state(tile, state)
    return Status.APPLIED


def _merge_view(
    model: SceneModel, tiles: TileHistory, epochs: Container[int], submit: RestoredView
) -> TileState:
    state = tiles.load_state(submit.tile, tiles.get_version(submit.tile))
    epoch = get_epoch(submit.base_version)
    kept_count, kept_state = tiles.load_epoch_end(submit.tile, epoch)
    lost_count = remove_epoch(submit.base_version) - kept_count if epoch in epochs else 0
    if lost_count < 0:  # The log has the view's deltas, and may have retracted some of them since.
        return state
    view = model.decode_view(submit.payload, submit.base_quality)
    return model.merge_view(
        state,
        kept_state,
        view,
        is_newer=lost_count > 0,
        observed_s=submit.observed_s,
        compares_verdicts=submit.compares_verdicts,
    )
