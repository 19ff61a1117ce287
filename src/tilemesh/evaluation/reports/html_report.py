"""Writes `report.html`, which needs no other file, and its main figures as PNG files."""

import base64
import html
import io
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from matplotlib.figure import Figure

from tilemesh.evaluation.reports import charts
from tilemesh.evaluation.reports.close_ups import draw_close_ups
from tilemesh.evaluation.reports.comparison import draw_comparison
from tilemesh.evaluation.reports.report import Report
from tilemesh.evaluation.reports.roofline import RESOURCE_LABELS, Roofline
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.evaluation.reports.timeline import STAGES, Timeline
from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.scoring.scores import FLOOR_MEASURES
from tilemesh.runtime.json_files import replace_file
from tilemesh.scenario.schema import Scenario

_LISTED_COUNT: Final = 10
_STYLE: Final = """
body { font: 16px/1.5 system-ui, sans-serif; color: #1c2128; max-width: 72rem; margin: 2rem auto;
       padding: 0 1rem; overflow-wrap: anywhere }
h2 { margin-top: 2.5rem; border-bottom: 1px solid #d0d7de }
h1 + p { font-size: 1.25rem; font-weight: 600 }
img { max-width: 100% }
table { border-collapse: collapse; display: inline-table; vertical-align: top;
        margin: 1rem 3rem 0 0; font-size: 0.9rem; font-variant-numeric: tabular-nums }
caption { text-align: left; font-weight: 600 }
th, td { padding: 0.15rem 0.7rem; text-align: right; border-bottom: 1px solid #e6e9ed }
th:first-child, td:first-child { text-align: left; padding-left: 0 }
pre { white-space: pre-wrap; font-size: 0.85rem }
dt { font-weight: 600 }
@media (max-width: 40rem) {
  table { width: 100%; margin-right: 0; font-size: 0.8rem }
  th, td { padding: 0.15rem 0.2rem }
}
"""
_DEFINITIONS: Final = {
    "Reference": "The surface that the first planned sweep sees without noise or faults; for a "
    "recording, that of its held-out frames.",
    "Recall": f"The share of the reference within {thresholds.TOLERANCE_M} m of the map.",
    "Precision": f"The share of the map within {thresholds.TOLERANCE_M} m of the building, or of "
    "a recording's points.",
    "Detail recall and precision": "The same for surface away from slabs and outer walls: columns, "
    "cars, rubble, stairs and fallen slabs.",
    "Usable": f"On every floor, recall and precision are at least {thresholds.MIN_SURFACE_SCORE}. "
    f"Except for a recording, both are also at least {thresholds.MIN_DETAIL_SCORE} for detail, "
    "holes in the slabs are open, and free space is right and leads to every floor.",
    "Detailed": f"The map is usable, its colours' PSNR is {thresholds.MIN_COLOR_GAIN_DB} dB above "
    f"that of one true colour per {thresholds.FLAT_COLOR_CELL_M} m, and "
    f"{thresholds.MIN_TARGET_READ_SHARE:.0%} of the black and white targets, if any, are legible.",
}


def write_html_report(
    output_directory: Path, report: Report, scorer: Scorer, timeline: Timeline
) -> None:
    coverage = _render_png(charts.draw_coverage(report, scorer))
    comparison = _render_png(draw_comparison(scorer))
    close_ups = _render_png(draw_close_ups(scorer))
    replace_file(output_directory / "close-ups.png", close_ups)
    replace_file(output_directory / "coverage.png", coverage)
    replace_file(output_directory / "map.png", comparison)
    title = f"Tilemesh: {report.scenario}, seed {report.seed}"
    scenario = scorer.truth.world.scenario
    report_json = msgspec.json.format(msgspec.json.encode(report)).decode()
    target = "recording" if report.is_recording else "truth"
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8">',
        '<meta name="viewport" content="width=device-width"><link rel="icon" href="data:,">',
        f"{_format_element('title', title)}<style>{_STYLE}</style>{_format_element('h1', title)}",
        *(_format_element("p", paragraph) for paragraph in summarize_report(report)),
        _format_section(f"The map beside the {target}", comparison),
        _format_floors(scorer),
        _format_definitions(),
        _format_section("Close-ups", close_ups),
        _format_section("Coverage over time", coverage),
        _format_roofline(report.roofline) if report.roofline else "",
        _format_section("Traffic", _render_png(charts.draw_traffic(report, timeline))),
        *_format_traffic(report, timeline, scenario.radio.bitrate_kbit_s),
        _format_section("Latency", _render_png(charts.draw_delays(report, timeline))),
        _format_stages(timeline),
        "<h2>Settings</h2>",
        *_format_settings(scenario),
        "<h2>All figures</h2><details><summary>report.json</summary>",
        f"{_format_element('pre', report_json)}</details></html>\n",
    ]
    replace_file(output_directory / "report.html", "\n".join(parts).encode())


def _render_png(figure: Figure) -> bytes:
    buffer = io.BytesIO()
    figure.savefig(buffer, format="png", dpi=110)
    return buffer.getvalue()


def _format_element(tag: str, text: object) -> str:
    return f"<{tag}>{html.escape(str(text))}</{tag}>"


def _format_section(title: str, png: bytes) -> str:
    source = f"data:image/png;base64,{base64.b64encode(png).decode()}"
    return f'{_format_element("h2", title)}<p><img alt="{html.escape(title)}" src="{source}"></p>'


def _format_table(caption: str, headers: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = ["".join(_format_element("th", header) for header in headers)]
    lines += ["".join(_format_element("td", value) for value in row) for row in rows]
    body = "".join(f"<tr>{line}</tr>" for line in lines)
    return f"<table>{_format_element('caption', caption)}{body}</table>"


def _format_floors(scorer: Scorer) -> str:
    rows = []
    for floor in reversed(scorer.samples[-1].floors):
        values = (getattr(floor, measure) for measure in FLOOR_MEASURES)
        rows.append([floor.label, *("-" if value is None else f"{value:.3f}" for value in values)])
    return _format_table(
        "Final scores", ["floor", *(m.replace("_", " ") for m in FLOOR_MEASURES)], rows
    )


def _format_definitions() -> str:
    items = (_format_element("dt", k) + _format_element("dd", v) for k, v in _DEFINITIONS.items())
    return f"<dl>{''.join(items)}</dl>"


def _format_settings(scenario: Scenario) -> list[str]:
    """Return one table for the top-level keys, one per section and one per fault."""
    values = msgspec.to_builtins(scenario)
    faults = {f"faults[{index}]": fault for index, fault in enumerate(values.pop("faults"))}
    sections = {name: values.pop(name) for name in list(values) if isinstance(values[name], dict)}
    return [
        _format_table(name, ("key", "value"), (row for row in table.items() if row[1] is not None))
        for name, table in {"scenario": values, **sections, **faults}.items()
    ]


def _format_roofline(roofline: Roofline) -> str:
    uses = sorted(roofline.resources.items(), key=lambda item: -item[1].utilization)
    rows = ((RESOURCE_LABELS[key], use.node or "-", f"{use.utilization:.0%}") for key, use in uses)
    caption = f"Utilization in the first {roofline.until_s:.0f} s"
    return (
        _format_element("h2", "Limits")
        + _format_element("p", roofline.explanation)
        + _format_table(caption, ("resource", "node", "used"), rows)
    )


def _format_traffic(report: Report, timeline: Timeline, bitrate_kbit_s: float) -> list[str]:
    total_bytes = max(sum(report.air_bytes.values()), 1)
    classes = (
        (name, f"{byte_count / 1e6:.2f}", f"{byte_count / total_bytes:.0%}")
        for name, byte_count in report.air_bytes.items()
    )
    mean_use = timeline.radio_use.mean(axis=1)
    radios = []
    for node_id in np.argsort(-mean_use)[:_LISTED_COUNT]:
        node = timeline.nodes[node_id]
        # The timeline's bins count whole frames, so their peak can exceed a slow radio's rate.
        peak_kbit_s = max((r.counters.peak_radio_kbit_s for r in node.final_records), default=0)
        radios.append(
            (node.name, f"{mean_use[node_id]:.0%}", f"{peak_kbit_s / bitrate_kbit_s:.0%}")
        )
    links = (
        (sender, receiver, f"{byte_count / 1e6:.2f}")
        for sender, receiver, byte_count in timeline.list_busiest_links(_LISTED_COUNT)
    )
    return [
        _format_table("Sent by class", ("class", "MB", "share"), classes),
        _format_table("Busiest radios", ("node", "mean", "peak"), radios),
        _format_table("Busiest links", ("from", "to", "MB"), links),
    ]


def _format_stages(timeline: Timeline) -> str:
    durations_s = timeline.compute_stage_durations()
    rows = []
    if len(durations_s):
        quantiles_s = np.quantile(durations_s, (0.5, 0.9, 0.99), axis=0, method="inverted_cdf")
        for stage, values in zip(STAGES, quantiles_s.T, strict=True):
            rows.append([stage, *(f"{v:.1f}" if np.isfinite(v) else "never" for v in values)])
    return _format_table(
        "Seconds per acknowledged geometry delta", ("stage", "p50", "p90", "p99"), rows
    )
