"""Writes `report.html`, which needs no other file, and its two main figures as PNG files."""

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
from tilemesh.evaluation.reports.comparison import draw_comparison
from tilemesh.evaluation.reports.report import Report
from tilemesh.evaluation.reports.summary import summarize_report
from tilemesh.evaluation.reports.timeline import STAGES, Timeline
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.scoring.scores import FLOOR_MEASURES

_LISTED_COUNT: Final = 10
_STYLE: Final = """
body { font: 16px/1.5 system-ui, sans-serif; color: #1c2128; max-width: 72rem; margin: 2rem auto;
       padding: 0 1rem }
h2 { margin-top: 2.5rem; border-bottom: 1px solid #d0d7de }
h1 + p { font-size: 1.25rem; font-weight: 600 }
img { max-width: 100% }
table { border-collapse: collapse; display: inline-table; vertical-align: top;
        margin: 1rem 3rem 0 0; font-size: 0.9rem; font-variant-numeric: tabular-nums }
caption { text-align: left; font-weight: 600 }
th, td { padding: 0.15rem 0.7rem; text-align: right; border-bottom: 1px solid #e6e9ed }
th:first-child, td:first-child { text-align: left; padding-left: 0 }
pre { white-space: pre-wrap; font-size: 0.85rem }
"""


def write_html_report(
    output_directory: Path, report: Report, scorer: Scorer, timeline: Timeline
) -> None:
    coverage = _render_png(charts.draw_coverage(report, scorer))
    comparison = _render_png(draw_comparison(scorer))
    (output_directory / "coverage.png").write_bytes(coverage)
    (output_directory / "map.png").write_bytes(comparison)
    title = f"Tilemesh: {report.scenario}, seed {report.seed}"
    report_json = msgspec.json.format(msgspec.json.encode(report)).decode()
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8">',
        '<meta name="viewport" content="width=device-width"><link rel="icon" href="data:,">',
        f"{_format_element('title', title)}<style>{_STYLE}</style>{_format_element('h1', title)}",
        *(_format_element("p", paragraph) for paragraph in summarize_report(report)),
        _format_section("The map beside the truth", comparison),
        _format_floors(scorer),
        _format_section("Coverage over time", coverage),
        _format_section("Traffic", _render_png(charts.draw_traffic(report, timeline))),
        *_format_traffic(report, timeline),
        _format_section("Latency", _render_png(charts.draw_delays(report, timeline))),
        _format_stages(timeline),
        "<h2>All figures</h2><details><summary>report.json</summary>",
        f"{_format_element('pre', report_json)}</details></html>\n",
    ]
    (output_directory / "report.html").write_text("\n".join(parts), encoding="utf-8")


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


def _format_traffic(report: Report, timeline: Timeline) -> list[str]:
    total_bytes = max(sum(report.air_bytes.values()), 1)
    classes = (
        (name, f"{byte_count / 1e6:.2f}", f"{byte_count / total_bytes:.0%}")
        for name, byte_count in report.air_bytes.items()
    )
    use = timeline.radio_use
    radios = (
        (timeline.nodes[node_id].name, f"{use[node_id].mean():.0%}", f"{use[node_id].max():.0%}")
        for node_id in np.argsort(-use.mean(axis=1))[:_LISTED_COUNT]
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
    return _format_table("Seconds per acknowledged delta", ("stage", "p50", "p90", "p99"), rows)
