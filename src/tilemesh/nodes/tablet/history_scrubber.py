"""Verifies a tablet's archives and checkpoints while it runs, and knows what they lack.

All are verified after a boot. Then each pass takes the present sortie, and one earlier one in turn.
"""

from itertools import cycle, islice
from typing import Final

from tilemesh.replication.checkpoint.history import SiteHistory

_PASS_INTERVAL_S: Final = 60.0
_MAX_READ_COUNT: Final = 256
_MAX_REPLAY_COUNT: Final = 4
"""Of one poll. A tile's replay takes tens of milliseconds."""


class HistoryScrubber:
    def __init__(self, history: SiteHistory, now: float) -> None:
        self._history, self._verified_at = history, now
        self._present = history.plan.sortie.number
        self._earlier = [sortie for sortie in history.plans if sortie != self._present]
        self._next_sorties = cycle(self._earlier[::-1])
        for sortie in history.plans:
            self._queue_sortie(sortie)

    def poll(self, now: float) -> None:
        """Raises `sqlite3.Error` if a file fails. The next call goes on with the others."""
        if now - self._verified_at >= _PASS_INTERVAL_S:
            self._verified_at = now
            self._queue_sortie(self._present)  # The archiver verifies its archive.
            for sortie in islice(self._next_sorties, 1):
                self._queue_sortie(sortie)
                self._history.open_archive(sortie).repair_file()
        self._verify_starts()

    def list_missing_tiles(self) -> set[int]:
        """Return those that lack their present start, or the start of an archived log."""
        history = self._history
        starts = ((n, tile) for n, tiles in history.missing_starts.items() for tile in tiles)
        return {tile for sortie, tile in starts if history.needs_start(sortie, tile)}

    def list_missing_sorties(self) -> list[int]:
        """Return the earlier sorties whose logs are not final here, and so may be shortened."""
        return list(filter(self._history.list_open_shards, self._earlier))

    def _queue_sortie(self, sortie: int) -> None:
        tiles = range(self._history.plan.grid.tile_count if sortie else 0)
        self._history.due_starts[sortie] |= dict.fromkeys(tiles)

    def _verify_starts(self) -> None:
        """The present sortie comes first. Then the oldest does, from which later ones rebuild."""
        history = self._history
        max_replay_count = history.replay_count + _MAX_REPLAY_COUNT
        keys = (
            (n, tile) for n in (self._present, *self._earlier) for tile in history.due_starts[n]
        )
        for sortie, tile in list(islice(keys, _MAX_READ_COUNT)):
            if history.replay_count < max_replay_count:
                history.read_start(sortie, tile)
