"""Which archived deltas a tile's state has, and from which state the next sortie starts.

The map lacks exactly the archived deltas that neither the manifests nor the open log have decided.
"""

from collections.abc import Container
from typing import NamedTuple

from tilemesh.protocol.messages import DeltaId, Restored, RestoredView, Submit, ViewId
from tilemesh.protocol.versions import get_epoch, remove_epoch
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.manifest import Lineage, ManifestEntry
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint
from tilemesh.replication.checkpoint.tile_logs import TileLog
from tilemesh.replication.storage.tile_records import create_snapshot


class RebuiltTile(NamedTuple):
    checkpoint: TileCheckpoint
    entry: ManifestEntry


class MissingDeltas(NamedTuple):
    deltas: list[tuple[int, Restored]]
    """Each with the last epoch of the log that has applied it."""
    is_complete: bool
    """False if the archives may have more, which lack their start or their manifest."""


def find_lineage(history: SiteHistory, sortie: int, tile: int) -> Lineage:
    """Return that of the tile's start in `sortie`. Without a manifest, that takes a replay."""
    if not sortie:
        return Lineage()
    if manifest := history.get_manifest(sortie):
        entry = manifest[tile]
        lineage = find_lineage(history, entry.parent_sortie, tile)
        origin, delta_ids = entry.origin, lineage.delta_ids.union(entry.delta_ids)
        return Lineage(delta_ids, (*lineage.origins, origin), lineage.min_epoch)
    unknown = Lineage(min_epoch=history.plans[sortie].sortie.first_epoch)
    if (start := history.read_start(sortie, tile)) is None:
        return unknown
    origin = start.origin
    if not origin.version:
        return Lineage()
    found = _find_state(history, origin.sortie, tile, origin.digest, origin.version)
    lineage = unknown if found is None else found
    return lineage._replace(origins=(*lineage.origins, origin))


def list_missing_deltas(
    history: SiteHistory, tile: int, epoch: int, offered_ids: Container[DeltaId] = ()
) -> MissingDeltas:
    """Return what the tile lacks in the log of `epoch`, apart from `offered_ids`."""
    present, deltas, is_complete = history.plan.sortie.number, [], True
    if not any(history.get_logs(sortie, tile) for sortie in history.plans):
        return MissingDeltas([], True)
    lineage = find_lineage(history, present, tile)
    decided_ids = {*lineage.delta_ids, *_list_decided_ids(history, tile, epoch)}

    def is_missing(submit: Submit) -> bool:
        is_decided = submit.delta_id in decided_ids or submit.delta_id in offered_ids
        is_view = isinstance(submit, RestoredView)
        return not (is_decided or (is_view and lineage.includes_state(submit.base_version)))

    for sortie in history.plans:
        for log in history.get_logs(sortie, tile):
            submits = [s for _, s in log.commands if s.payload and is_missing(s)]
            if submits and log.epochs[-1] < epoch:
                known_ids = {
                    s.delta_id for s in submits if get_epoch(s.base_version) >= lineage.min_epoch
                }
                start = history.read_start(sortie, tile)
                is_complete &= start is not None and all(s.delta_id in known_ids for s in submits)
                for step in history.replay_log(log, start) if start and known_ids else ():
                    if step.submit.delta_id in known_ids:
                        deltas.append((log.epochs[-1], step.replay.attach_base(step.submit)))
                        decided_ids.add(step.submit.delta_id)
            decided_ids.update(log.list_withdrawn_ids())  # That overrules the superseded logs.
    return MissingDeltas(deltas, is_complete)


def includes_view(history: SiteHistory, tile: int, view: ViewId, *, with_archives: bool) -> bool:
    """Return whether the tile's start has all deltas of `view`, which is of an earlier epoch.

    `with_archives` also counts the deltas that this tablet can restore.
    """
    present = history.plan.sortie.number
    lineage = find_lineage(history, present, tile)
    if lineage.includes_state(view.version, view.digest):
        return True
    first_epochs = {sortie: plan.sortie.first_epoch for sortie, plan in history.plans.items()}
    sortie = max(n for n, epoch in first_epochs.items() if epoch <= get_epoch(view.version))
    found = _find_state(history, sortie, tile, view.digest)
    if found is None or found.min_epoch or lineage.min_epoch:
        return False
    missing_ids = found.delta_ids - lineage.delta_ids
    for sortie in history.plans if with_archives and missing_ids else ():
        if (logs := history.get_logs(sortie, tile)) and history.read_start(sortie, tile):
            missing_ids = missing_ids.difference(*(log.list_delta_ids() for log in logs))
    return not missing_ids


def rebuild_tile(history: SiteHistory, tile: int) -> RebuiltTile:
    """Return the archived state with the most deltas, which leaves the fewest to be restored."""
    best: tuple[int, TileCheckpoint, TileLog, Lineage] | None = None
    best_ids = frozenset[DeltaId]()
    for sortie in reversed(history.plans):
        log = next(iter(history.get_logs(sortie, tile)), TileLog([], []))
        manifest = history.get_manifest(sortie)
        own_ids = [*log.list_delta_ids(), *(manifest[tile].delta_ids if manifest else ())]
        if best and best_ids.issuperset(own_ids):
            continue
        if start := history.read_start(sortie, tile):
            lineage = find_lineage(history, sortie, tile)
            delta_ids = lineage.delta_ids.union(own_ids)
            if best is None or len(delta_ids) > len(best_ids):
                best, best_ids = (sortie, start, log, lineage), delta_ids
            if lineage.min_epoch:
                break  # Its deltas cannot be counted.
    assert best is not None, "the start of sortie 0 needs no file"
    sortie, checkpoint, log, lineage = best
    steps = list(history.replay_log(log, checkpoint))
    decided_ids = {*(step.submit.delta_id for step in steps), *log.list_withdrawn_ids()}
    if steps:
        state = steps[-1].state
        origin = Origin(tile, sortie, steps[-1].version, state.digest)
        checkpoint = TileCheckpoint(origin, create_snapshot(state.to_bytes()).snapshot)
    if history.get_manifest(sortie) is None and not lineage.min_epoch:
        sortie, decided_ids = 0, decided_ids | lineage.delta_ids
    may_lack_deltas = not history.has_whole_log(history.plan.sortie.number, tile)
    entry = ManifestEntry(checkpoint.origin, sortie, tuple(sorted(decided_ids)), may_lack_deltas)
    return RebuiltTile(checkpoint, entry)


def _list_decided_ids(history: SiteHistory, tile: int, epoch: int) -> list[DeltaId]:
    """Return the deltas of other logs that the archived part of the log of `epoch` has decided."""
    sortie = history.plan.sortie.number
    logs = history.get_logs(sortie, tile)
    if not logs or logs[0].epochs[-1] < epoch:
        return []
    submits: list[Submit] = [
        submit for _, submit in logs[0].commands if isinstance(submit, Restored)
    ]
    if len(logs) > 1 and (start := history.read_start(sortie, tile)):
        submits += (step.submit for step in history.replay_log(logs[0], start))
    return [*logs[0].list_withdrawn_ids(), *(submit.delta_id for submit in submits)]


def _find_state(
    history: SiteHistory, sortie: int, tile: int, digest: int, version: int | None = None
) -> Lineage | None:
    """Return the lineage of the state with `digest`, if the archive of `sortie` produces it.

    A delta can leave the digest unchanged. Without `version`, this takes the first such state.
    """
    lineage = find_lineage(history, sortie, tile)
    may_be_start = version is None or remove_epoch(version) <= 1
    if may_be_start and lineage.origins and lineage.origins[-1].digest == digest:
        return lineage
    logs = history.get_logs(sortie, tile)
    if not logs or (start := history.read_start(sortie, tile)) is None:
        return None
    for log in logs:
        delta_ids = log.list_withdrawn_ids()
        for step in history.replay_log(log, start):
            delta_ids.append(step.submit.delta_id)
            if step.state.digest == digest and version in (None, step.version):
                return lineage._replace(delta_ids=lineage.delta_ids.union(delta_ids))
    return None
