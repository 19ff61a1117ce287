"""Merge rules: how one delta changes the entries of a tile.

A rule is a pure integer function. Replay depends on every replica using the same rule.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from importlib.metadata import entry_points
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.kernel import Integers

ENTRY_POINT_GROUP: Final = "tilemesh.merge_rules"


class Entries(NamedTuple):
    """The entries for which a delta has evidence, as int64 arrays of one shape."""

    value: Integers
    weight: Integers
    """The evidence behind `value`; 0 for an entry that nobody has observed."""
    base: Integers
    """The value in the view that the scout trained on."""
    base_weight: Integers
    """The weight in that view; 0 where the view omits the entry."""
    change: Integers
    """The scout's fitted value minus `base`."""
    evidence: Integers
    """The weight of the scout's own samples; positive and capped."""


@dataclass(frozen=True)
class MergeRule:
    merge_entries: Callable[[Entries], Integers]
    """Returns the new values. The caller saturates them and adds `evidence` to the weights."""
    uses_prior: bool = False
    """Whether scouts train with `base_weight` as a prior that holds entries near `base`."""


def _divide_rounded(numerator: Integers, denominator: Integers) -> Integers:
    return (2 * numerator + denominator) // (2 * denominator)


def merge_with_prior(entries: Entries) -> Integers:
    """Remove the prior from the fitted value, then add the scout's evidence to the mean."""
    value, weight, base, base_weight, change, evidence = entries
    pull = (base_weight + evidence) * change + evidence * (base - value)
    is_unchanged = (change == 0) & (base_weight > 0) & (weight > 0)
    return np.where(is_unchanged, value, value + _divide_rounded(pull, weight + evidence))


def merge_by_mean(entries: Entries) -> Integers:
    """Return the evidence-weighted mean of the current and the fitted value."""
    value, weight, base, _, change, evidence = entries
    return value + _divide_rounded(evidence * (base + change - value), weight + evidence)


BUILT_IN_RULES: Final = {
    "prior": MergeRule(merge_with_prior, uses_prior=True),
    "mean": MergeRule(merge_by_mean),
}


@cache
def load_merge_rule(name: str) -> MergeRule:
    """Return a built-in or installed rule. Raises `ValueError` if `name` is neither."""
    if name in BUILT_IN_RULES:
        return BUILT_IN_RULES[name]
    installed = entry_points(group=ENTRY_POINT_GROUP)
    if name not in installed.names:
        names = ", ".join([*BUILT_IN_RULES, *sorted(installed.names)])
        raise ValueError(f"merge.rule {name!r} is not one of: {names}")
    rule = installed[name].load()
    if not isinstance(rule, MergeRule):
        raise ValueError(f"merge.rule {name!r} names {installed[name].value}, not a MergeRule")
    return rule
