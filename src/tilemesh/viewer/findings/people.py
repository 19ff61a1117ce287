"""The tablet node's candidates, as findings."""

import zlib

import msgspec

from tilemesh.model.findings.reports import PersonReport
from tilemesh.nodes.tablet.people import PersonCandidate
from tilemesh.nodes.tablet.store import MapLayout
from tilemesh.viewer.findings.records import Finding, PersonEvidence, format_location
from tilemesh.viewer.floors import find_surface_floor_index


def derive_person_id(report: PersonReport) -> str:
    return f"person-{zlib.crc32(msgspec.msgpack.encode(report)):08x}"


def describe_person(layout: MapLayout, candidate: PersonCandidate) -> Finding:
    x, y, z = (round(value, 2) for value in candidate.position)
    floor, evidence = find_surface_floor_index(layout, z), _summarize_reports(candidate)
    label = format_location("P", floor, candidate.anchor.position)
    source = "A drone's own detector"
    if evidence.peak_c is not None:
        source = f"{evidence.peak_c} °C on {evidence.area_m2} m²"
    drone_count = len(evidence.drones)
    summary = (
        f"{source}, in {evidence.frame_count} frame{'s' * (evidence.frame_count != 1)} of "
        f"{drone_count} drone{'s' * (drone_count != 1)}. Score {evidence.confidence:.2f}."
    )
    return Finding(
        derive_person_id(candidate.anchor),
        f"P{candidate.number}" if candidate.number else label,
        "person",
        floor,
        (x, y, z),
        (x, y, z),
        summary,
        evidence,
        candidate.number,
    )


def _summarize_reports(candidate: PersonCandidate) -> PersonEvidence:
    """The confidence is the mean of the two best reports, in which a missing one counts a half."""
    reports = candidate.reports
    best, second, *_ = *sorted((r.confidence_percent for r in reports), reverse=True), 0
    peak_c = max(report.peak_c for report in reports)
    return PersonEvidence(
        round((best + max(second, best / 2)) / 200, 2),
        peak_c or None,
        round(max(report.area_dm2 for report in reports) / 100, 1) if peak_c else None,
        len(reports),
        sum(report.frame_count for report in reports),
        tuple(sorted({report.drone for report in reports})),
        reports[0].observed_s,
        reports[-1].observed_s,
        min(report.radius_cm for report in reports) / 100,
        candidate.is_in_map,
    )
