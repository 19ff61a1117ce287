"""People and voids, as symbols on the printed plans and as a ranked list."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.exports.content import ExportContent
from tilemesh.viewer.exports.printed_lists import Line, PrintedList, wrap_entry
from tilemesh.viewer.exports.printed_symbols import Symbol
from tilemesh.viewer.findings.records import Finding
from tilemesh.viewer.floor_plan import WALKABLE_SPACES
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.routing import REASON_MESSAGES
from tilemesh.viewer.tablet_map import RouteRequest
from tilemesh.viewer.time_text import format_clock

_OPEN_VOID_COUNT: Final = 3
"""On each floor. A large building has over a hundred voids that nobody has reviewed."""
_SYMBOL_KINDS: Final = {"person": "Possible person", "void": "Void"}


class FindingList(PrintedList):
    def __init__(self, content: ExportContent) -> None:
        self._content = content
        floors, void_counts = {floor.index for floor in content.floors}, Counter[int]()
        findings = [f for f in content.map.list_findings(content.snapshot) if f.floor in floors]
        self._findings = []
        for finding in findings:
            is_open_void = (finding.kind, finding.state) == ("void", "open")
            void_counts[finding.floor] += is_open_void
            if not is_open_void or void_counts[finding.floor] <= _OPEN_VOID_COUNT:
                self._findings.append(finding)
        super().__init__("Findings", _list_lines(content, self._findings, len(findings)))

    def list_symbols(self, floor: Floor) -> list[Symbol]:
        """Rejected findings are only listed."""
        tablet_map, snapshot = self._content.map, self._content.snapshot
        base, symbols = tablet_map.floors[floor.index], []
        for finding in self._findings:
            if finding.floor == floor.index and finding.state != "rejected":
                deck = tablet_map.select_plan(snapshot, base, finding.position[2]).floor.deck
                label = finding.label if finding.state == "open" else finding.title
                if deck != floor.deck:
                    label += ", above" if deck > floor.deck else ", below"
                symbols.append(Symbol(finding.position[:2], _SYMBOL_KINDS[finding.kind], label))
        return symbols


def describe_search(content: ExportContent, floor: Floor) -> str:
    plan = content.map.get_floor_plan(content.snapshot, floor)
    is_floor = np.isin(plan.spaces, WALKABLE_SPACES)
    is_searched = content.map.mark_searched(content.snapshot, plan)[is_floor]
    percent = 100 * int(is_searched.sum()) // max(len(is_searched), 1)
    return f"Searched for people: {percent}% of the mapped floor. A buried person is not seen."


def _list_lines(
    content: ExportContent, findings: Sequence[Finding], total_count: int
) -> Iterator[Line]:
    for finding in findings:
        x, y, _ = finding.position
        paragraphs = [finding.summary]
        if site := content.georeference:
            paragraphs.append(format_position(site, finding.position))
        if finding.decided_s is not None:
            author = f" by {finding.author}" * bool(finding.author)
            paragraphs.append(f"Decided at {format_clock(finding.decided_s)}{author}.")
        if finding.has_conflict:
            paragraphs.append("Tablets have decided differently. The most cautious is in force.")
        if finding.is_actionable:
            paragraphs.append(_describe_route(content, finding))
        title = f"{_SYMBOL_KINDS[finding.kind]} {finding.title}"
        heading = f"{title}: floor {finding.floor}, x {x:.1f} m, y {y:.1f} m"
        yield from wrap_entry(heading, paragraphs)
    if omitted_count := total_count - len(findings):
        yield from wrap_entry(f"Further voids that nobody has reviewed: {omitted_count}.")


def _describe_route(content: ExportContent, finding: Finding) -> str:
    request = RouteRequest(finding.floor, *finding.approach)
    route = content.map.answer_route(content.snapshot, request)
    if route.reason:
        return f"No route. {REASON_MESSAGES[route.reason]}"
    doubts = {
        "partly unverified": not route.is_verified,
        "beside a drop": route.drop_stretches,
        "past a hazard": route.hazards,
    }
    description = ", ".join(text for text, applies in doubts.items() if applies) or "verified"
    return f"Route from the entrance: {route.length_m:.0f} m, {description}."


def format_position(site: Georeference, position: Vector) -> str:
    longitude, latitude, _ = site.convert_to_wgs84(position).ravel()
    return f"At {latitude:.6f}, {longitude:.6f} (WGS84)."
