"""Checks that a tile's sorties form one history, which has each acknowledged delta once."""

from collections import Counter
from collections.abc import Iterator, Sequence

from tilemesh.evaluation.audit.tile_audit import TileAudit, Violation
from tilemesh.replication.checkpoint.records import TileCheckpoint


def check_lineage(
    tile: int,
    numbers: Sequence[int],
    audits: Sequence[TileAudit],
    checkpoints: Sequence[TileCheckpoint | None],
) -> Iterator[Violation]:
    """The sequences have an item for each sortie with logs. The first has no checkpoint."""
    inherited_ids: list[list[str] | None] = [[]]
    """By sortie, the deltas in its checkpoint; None if they are unknown."""
    for number, checkpoint in zip(numbers[1:], checkpoints[1:], strict=True):
        inherited_ids.append(None)
        if checkpoint is None:
            yield 2, f"no disk has the checkpoint of tile {tile} for sortie {number}"
            continue
        origin, state = checkpoint.origin, checkpoint.load_state()
        if state is None:
            inherited_ids[-1] = []
            continue
        delta_ids = None
        if origin.sortie < number and origin.sortie in numbers:
            delta_ids = audits[numbers.index(origin.sortie)].list_deltas_of_state(
                origin.version, state
            )
        if delta_ids is None:
            yield 5, f"sortie {number} starts tile {tile} from a state that no earlier log produces"
        elif (earlier_ids := inherited_ids[numbers.index(origin.sortie)]) is not None:
            inherited_ids[-1] = earlier_ids + delta_ids
    if len(audits) == 1 or inherited_ids[-1] is None:
        return
    counts = Counter([*inherited_ids[-1], *audits[-1].list_applied_deltas()])
    for delta in (delta for delta, count in counts.items() if count > 1):
        yield 2, f"delta {delta} of tile {tile} was applied in two sorties"
    for audit in audits[:-1]:
        for delta in sorted(audit.list_kept_deltas() - counts.keys()):
            yield 1, f"delta {delta} of tile {tile} was acknowledged, but the last sortie lacks it"
