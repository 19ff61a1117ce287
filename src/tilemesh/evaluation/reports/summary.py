"""Formats a report as prose, for the terminal and the HTML report."""

from collections.abc import Sequence
from typing import Final

from tilemesh.evaluation.reports.report import Report

_MAX_LISTED_COUNT: Final = 4


def summarize_report(report: Report) -> list[str]:
    """Return short paragraphs, the most important first."""
    return [
        _describe_outcome(report),
        *_describe_checks(report),
        _describe_map(report),
        _describe_traffic(report),
        *(
            f"At {fault.at_s:.0f} s, {fault.kind} hit {_list_items(fault.nodes) or 'no node'}."
            + (f" Note: {fault.note}." if fault.note else "")
            for fault in report.faults
        ),
        *(f"Note: {note}" for note in report.notes),
    ]


def _describe_outcome(report: Report) -> str:
    if report.time_to_usable_s is None:
        outcome = (
            f"The map was not usable when the run ended at {report.end_s:.0f} s: "
            f"{_list_items(report.failures, '; ')}."
        )
    else:
        outcome = f"The tablet had a usable map {report.time_to_usable_s:.0f} s after launch."
    if report.flight_bound_s is None:
        return outcome
    return f"{outcome} The flight alone needs {report.flight_bound_s:.0f} s to see enough."


def _describe_checks(report: Report) -> list[str]:
    paragraphs = ["The audit found no broken promise, and no node exceeded a limit."]
    if report.violations:
        paragraphs = [
            f"VIOLATIONS ({len(report.violations)}): {_list_items(report.violations, '; ')}."
        ]
    if not report.valid:
        paragraphs.append(
            f"The run is INVALID as a measurement: {_list_items(report.invalid_reasons, '; ')}."
        )
    if report.no_loss_failures:
        paragraphs.append(_describe_loss(report))
    return paragraphs


def _describe_loss(report: Report) -> str:
    text = (
        f"The NO-LOSS check FAILED: {'; '.join(report.no_loss_failures)}. "
        "The tablet lacks surface that the scouts saw."
    )
    if report.end_reason == "drained":
        return text
    return f"{text} Some may have been in transit, since the run ended before its queues drained."


def _describe_map(report: Report) -> str:
    sentences = [
        f"On the worst floor, {report.recall_min or 0:.1%} of the reference surface is mapped and "
        f"{report.precision_min or 0:.1%} of the map is within 15 cm of the truth."
    ]
    for recall, surface in (
        (report.final_recall, "all that the surviving scouts saw"),
        (report.backlog_recall, "what was seen only from out of range"),
    ):
        if recall is not None:
            sentences.append(f"The tablet holds {recall:.1%} of {surface}.")
    return " ".join(sentences)


def _describe_traffic(report: Report) -> str:
    latency_s = report.ack_latency_s.p99
    latency = "" if latency_s is None else f" (99% within {latency_s:.1f} s)"
    return (
        f"{report.deltas.acknowledged:,} deltas were acknowledged{latency} and "
        f"{report.deltas.refused:,} refused. The radios sent "
        f"{sum(report.air_bytes.values()) / 1e6:.1f} MB, and the tablet's received "
        f"{report.tablet_bytes / 1e6:.2f} MB. The fullest drone used "
        f"{report.peak_memory_bytes / 2**20:.2f} MiB of memory."
    )


def _list_items(items: Sequence[str], separator: str = ", ") -> str:
    remainder = len(items) - _MAX_LISTED_COUNT
    suffix = [f"and {remainder} more"] if remainder > 0 else []
    return separator.join([*items[:_MAX_LISTED_COUNT], *suffix])
