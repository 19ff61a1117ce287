"""The sorties in a tablet's record."""

from dataclasses import dataclass

from tilemesh.nodes.tablet.store import MapLayout


@dataclass(frozen=True)
class SortieStart:
    number: int
    start_s: float


def list_sorties(layout: MapLayout, at_s: float) -> list[SortieStart]:
    """Return those that the tablet has taken part in by `at_s`, the earliest first."""
    starts_s: dict[int, float] = {}
    for item in *layout.earlier_sorties, layout:
        starts_s |= {item.sortie_number: item.sortie_launch_s, **dict(item.joined_sorties)}
    return [SortieStart(number, t) for number, t in sorted(starts_s.items()) if t <= at_s]
