"""The sorties in a tablet's record."""

from dataclasses import dataclass

from tilemesh.nodes.tablet.store import MapLayout


@dataclass(frozen=True)
class SortieStart:
    number: int
    start_s: float


def list_sorties(layout: MapLayout, at_s: float) -> list[SortieStart]:
    """Return those that the tablet has taken part in by `at_s`, the earliest first."""
    return [
        SortieStart(item.sortie_number, item.sortie_start_s)
        for item in (*layout.earlier_sorties, layout)
        if item.sortie_start_s <= at_s
    ]
