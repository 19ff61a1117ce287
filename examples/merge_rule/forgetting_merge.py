"""A merge rule that forgets old evidence, so that the map follows a surface that settles.

    pip install ./examples/merge_rule
    tilemesh simulate demo --set merge.rule=forgetting --set merge.send_redundant=true --output run

A rule must be a pure function of its integer arguments, or replicas and replay will disagree.
"""

import numpy as np

from tilemesh.model.merge_rules import Entries, MergeRule, merge_by_mean

MAX_REMEMBERED_WEIGHT = 16


def merge_forgetting(entries: Entries) -> np.ndarray:
    """Return the weighted mean, counting the tile's evidence as at most one strong delta."""
    return merge_by_mean(entries._replace(weight=np.minimum(entries.weight, MAX_REMEMBERED_WEIGHT)))


RULE = MergeRule(merge_forgetting)
