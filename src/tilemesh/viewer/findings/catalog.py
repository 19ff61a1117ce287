"""The ranked list of a map's findings, with the operators' decisions."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import Final, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.findings.reports import PERSON_RADIUS_M, measure_separation
from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.viewer.archive import Snapshot
from tilemesh.viewer.findings.decisions import Decision, apply_decisions, restore_finding
from tilemesh.viewer.findings.people import derive_person_id, describe_person
from tilemesh.viewer.findings.records import (
    STATE_LABELS,
    Finding,
    FindingKind,
    PersonEvidence,
    VoidEvidence,
)
from tilemesh.viewer.findings.searched_floor import mark_searched_pixels
from tilemesh.viewer.findings.voids import Void, find_low_spaces, find_unseen_spaces
from tilemesh.viewer.floor_plan import FloorPlan
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.unseen_spaces import Cells

_VOID_TOLERANCE_M: Final = 0.75


class FloorSource(Protocol):
    """See `TabletMap`."""

    layout: MapLayout
    floors: list[Floor]

    def get_floor_plan(self, snapshot: Snapshot, floor: Floor) -> FloorPlan: ...
    def list_decks(self, snapshot: Snapshot, floor: Floor) -> list[Floor]: ...
    def copy_cells(self, snapshot: Snapshot, floor: Floor) -> Cells: ...


class Entry(NamedTuple):
    finding: Finding
    decisions: Sequence[Decision]
    ids: Collection[str]
    """Its id, and those that it may have had before."""


class FindingCatalog:
    """Thread-safe: each cache entry is replaced as a whole."""

    def __init__(self, source: FloorSource) -> None:
        self._source, self._grid = source, source.layout.grid
        self._searches: dict[tuple[int, int], tuple[FloorPlan, NDArray[np.bool_]]] = {}
        self._voids: dict[tuple[int, int], tuple[FloorPlan, object, list[Void]]] = {}
        self._void_ranks: dict[str, int] = {}
        """The ids that voids have had, in the order of their first use."""

    def mark_searched(self, snapshot: Snapshot, plan: FloorPlan) -> NDArray[np.bool_]:
        key = plan.floor.index, plan.floor.deck
        if (cached := self._searches.get(key)) is None or cached[0] is not plan:
            cached = self._searches[key] = plan, mark_searched_pixels(self._grid, snapshot, plan)
        return cached[1]

    def list_entries(
        self,
        snapshot: Snapshot,
        decisions: Sequence[Decision],
        kind: FindingKind | None = None,
        floors: Collection[int] | None = None,
    ) -> list[Entry]:
        """Return them by rank. Only voids need plans, and only those of `floors`."""
        floors = range(len(self._source.floors)) if floors is None else floors
        decisions = [d for d in decisions if d.value.floor in floors or d.value.kind == "person"]
        entries = self._list_people(snapshot, [d for d in decisions if d.value.kind == "person"])
        if kind != "person":
            people = [entry.finding for entry in entries if entry.finding.state != "rejected"]
            voids = [void for n in floors for void in self._list_voids(snapshot, n, people)]
            entries += self._match_voids(voids, [d for d in decisions if d.value.kind == "void"])
        entries = [
            e for e in entries if kind in (None, e.finding.kind) and e.finding.floor in floors
        ]
        return sorted(
            (entry for entry in entries if _is_listed(entry.finding, snapshot)),
            key=lambda entry: _rank_finding(entry.finding),
        )

    def _list_people(self, snapshot: Snapshot, decisions: Sequence[Decision]) -> list[Entry]:
        candidates = snapshot.status.people if snapshot.status else []
        findings = [describe_person(self._source.layout, candidate) for candidate in candidates]
        ids = [set(map(derive_person_id, (c.anchor, *c.reports))) for c in candidates]

        def measure_distance(index: int, decision: Decision) -> float:
            if decision.value.finding_id in ids[index]:
                return 0.0
            distance_m = measure_separation(findings[index].position, decision.value.position)
            return distance_m / PERSON_RADIUS_M

        return list(_match_decisions(findings, ids, decisions, measure_distance))

    def _match_voids(self, voids: list[Void], decisions: Sequence[Decision]) -> list[Entry]:
        """A void keeps its first id while it covers that position, and accepts any such id."""
        ranks, ids = self._void_ranks, [void.list_ids() for void in voids]
        counts = Counter(void_id for own_ids in ids for void_id in own_ids)
        ids = [{void_id for void_id in own_ids if counts[void_id] == 1} for own_ids in ids]
        findings = []
        for void, own_ids in zip(voids, ids, strict=True):
            earlier_ids = (void_id for void_id in own_ids if void_id in ranks)
            void_id = min(earlier_ids, key=ranks.__getitem__, default=void.finding.id)
            ranks.setdefault(void_id, len(ranks))
            own_ids.add(void_id)
            findings.append(replace(void.finding, id=void_id))
        measure_distance = partial(_measure_void_distance, voids)
        return _add_suffixes(_match_decisions(findings, ids, decisions, measure_distance))

    def _list_voids(self, snapshot: Snapshot, index: int, people: list[Finding]) -> Iterator[Void]:
        """All space is unseen around a person who is reported ahead of the map."""
        source, find_tile = self._source, self._grid.find_nearest_tile
        people = [
            p for p in people if p.floor == index and snapshot.is_mapped(find_tile(p.position))
        ]
        for floor in source.floors[index], *source.list_decks(snapshot, source.floors[index]):
            plan, key = source.get_floor_plan(snapshot, floor), (index, floor.deck)
            neighbours = [(p.label, p.position) for p in people]
            cached = self._voids.get(key)
            if cached is None or cached[0] is not plan or cached[1] != neighbours:
                voids = list(find_low_spaces(self._grid, plan, self.mark_searched(snapshot, plan)))
                sources = [Void(p, np.array([p.position[:2]])) for p in people if not floor.deck]
                if sources or voids:
                    cells = source.copy_cells(snapshot, floor)
                    voids += list(find_unseen_spaces(self._grid, cells, plan, sources + voids))
                cached = self._voids[key] = plan, neighbours, voids
            yield from cached[2]


def _measure_void_distance(voids: list[Void], index: int, decision: Decision) -> float:
    finding, value = voids[index].finding, decision.value
    is_same_space = (finding.label[0], finding.floor) == (value.label[0], value.floor)
    if not is_same_space or abs(finding.position[2] - value.position[2]) > _VOID_TOLERANCE_M:
        return math.inf
    return voids[index].measure_distance(value.position) / _VOID_TOLERANCE_M


def _add_suffixes(entries: Iterable[Entry]) -> list[Entry]:
    """Two voids that get one name, as a floor's and its deck's can, are told apart by a letter."""
    counts, unique_entries = Counter[str](), []
    for finding, own_decisions, ids in sorted(entries, key=lambda entry: not entry.decisions):
        names = finding.id, finding.label
        counts.update(names)
        void_id, label = (
            name + chr(ord("a") + counts[name] - 1) * (counts[name] > 1) for name in names
        )
        ids = ids if void_id == finding.id else {void_id}
        unique_entries.append(Entry(replace(finding, id=void_id, label=label), own_decisions, ids))
    return unique_entries


def _match_decisions(
    findings: Sequence[Finding],
    ids: Sequence[set[str]],
    decisions: Sequence[Decision],
    measure_distance: Callable[[int, Decision], float],
) -> Iterator[Entry]:
    """Each decision belongs to the nearest finding within a distance of 1, or else stands alone."""
    groups = defaultdict[int | str, list[Decision]](list)
    for decision in decisions:
        distances = [measure_distance(index, decision) for index in range(len(findings))]
        is_matched = min(distances, default=math.inf) <= 1
        groups[int(np.argmin(distances)) if is_matched else decision.value.finding_id].append(
            decision
        )
    for index, finding in enumerate(findings):
        group = groups.pop(index, [])
        all_ids = ids[index].union(decision.value.finding_id for decision in group)
        yield Entry(apply_decisions(finding, group), group, all_ids)
    for group in groups.values():
        finding = apply_decisions(restore_finding(group[-1].value), group)
        yield Entry(finding, group, {finding.id})


def _is_listed(finding: Finding, snapshot: Snapshot) -> bool:
    """Without evidence, only what an operator has confirmed or doubted by then remains."""
    is_pending = finding.state in ("confirmed", "look_again")
    return bool(finding.evidence) or (is_pending and (finding.decided_s or 0) <= snapshot.t + 1)


def _rank_finding(finding: Finding) -> tuple[object, ...]:
    """People by confidence, low spaces by unsearched volume, then unseen ones; rejected last."""
    evidence, group, score = finding.evidence, int(finding.kind == "void"), 0.0
    if isinstance(evidence, PersonEvidence):
        score = evidence.confidence
    elif isinstance(evidence, VoidEvidence):
        group += evidence.space == "unseen"
        score = evidence.volume_m3 * (1 - evidence.searched_share)
    state_rank = list(STATE_LABELS).index(finding.state)
    is_void = finding.kind == "void"
    return finding.state == "rejected", is_void, state_rank, group, -score, finding.label
