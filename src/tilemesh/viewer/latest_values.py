"""What a bridge has read from a tablet, which a tablet with an old or empty disk must not undo."""

from collections.abc import Iterable
from typing import Generic, NamedTuple, TypeVar

_Value = TypeVar("_Value")


class Revision(NamedTuple, Generic[_Value]):
    key: str
    number: float
    value: _Value | None
    """None if it is deleted."""


class LatestValues(Generic[_Value]):
    def __init__(self, keeps_deletions: bool = True) -> None:
        """Without `keeps_deletions`, a listed value replaces a deletion of any revision."""
        self._keeps_deletions = keeps_deletions
        self._revisions: dict[str, Revision[_Value]] = {}

    def merge_answer(
        self, listed: Iterable[Revision[_Value]], is_partial: bool
    ) -> dict[str, _Value | None]:
        """Return all values by key. A partial answer removes none by omission, and reverts none."""
        revisions = {item.key: item for item in listed}
        for key, known in self._revisions.items():
            item = revisions.get(key)
            if item is None:
                revisions[key] = known if is_partial else known._replace(value=None)
            elif (
                is_partial and item.number < known.number and (known.value or self._keeps_deletions)
            ):
                revisions[key] = known
        self._revisions = revisions
        return {key: item.value for key, item in revisions.items()}
