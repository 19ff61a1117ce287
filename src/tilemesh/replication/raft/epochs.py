"""Epochs as ranges of terms; see `protocol.versions`.

Only one replica may begin a given epoch, so recoveries that know nothing of each other never share
a term. Within an epoch, every leader is elected under a configuration of that epoch.
"""

from collections.abc import Sequence
from typing import Final

from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import EPOCH_COUNT

TERMS_PER_EPOCH: Final = 2**16
TERM_LIMIT: Final = EPOCH_COUNT * TERMS_PER_EPOCH


def get_first_term(plan: MissionPlan) -> int:
    """Return the term of a sortie's configurations from before its launch."""
    return plan.sortie.first_epoch * TERMS_PER_EPOCH


def get_term_epoch(term: int) -> int:
    return term // TERMS_PER_EPOCH


def choose_epoch_term(known_epoch: int, node_id: int, replica_ids: Sequence[int]) -> int:
    """Return the first term of the first epoch after `known_epoch` that `node_id` may begin."""
    skipped_count = (replica_ids.index(node_id) - known_epoch) % len(replica_ids)
    return TERMS_PER_EPOCH * (known_epoch + 1 + skipped_count)
