"""Writes a sweep's CSV file, and one figure for each key that varies."""

import csv
import io
import math
import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from tilemesh.evaluation.sweeps.sweep import SweepResult
from tilemesh.runtime.json_files import replace_file

_PLOTTED_COLUMNS: Final = {
    "time_to_usable_s": math.inf,
    "flight_bound_s": math.inf,
    "final_recall": math.nan,
    "surface_delay_s.p90": math.inf,
    "ack_latency_s.p99": math.nan,
    "tablet_bytes": math.nan,
}
"""Each with the number that its null stands for."""

Row = dict[str, Any]


def write_results(directory: Path, results: Sequence[SweepResult]) -> list[Path]:
    """Return the paths that were written."""
    rows = [_create_row(result) for result in results]
    paths = [directory / "results.csv"]
    with io.StringIO(newline="") as file:
        writer = csv.DictWriter(file, list({column: None for row in rows for column in row}))
        writer.writeheader()
        writer.writerows(rows)
        replace_file(paths[0], file.getvalue().encode())
    keys = [key for key in results[0].run.values if len({row[key] for row in rows}) > 1]
    for key in keys or ["seed"]:
        paths.append(directory / f"plot-{re.sub(r'[^A-Za-z0-9_.]', '_', key)}.png")
        image, figure = io.BytesIO(), _draw_key(rows, key, [item for item in keys if item != key])
        figure.savefig(image, format="png", dpi=110)
        replace_file(paths[-1], image.getvalue())
    return paths


def _create_row(result: SweepResult) -> Row:
    row: Row = {**result.run.values, "seed": result.run.scenario.seed}
    row |= {"directory": f"runs/{result.run.name}", "error": result.error}
    for key, value in msgspec.to_builtins(result.report or {}).items():
        if isinstance(value, dict):
            row |= {f"{key}.{name}": item for name, item in value.items()}
        elif key not in ("faults", "dropout", "format_version"):
            row[key] = "; ".join(map(str, value)) if isinstance(value, list | tuple) else value
    return row


def _draw_key(rows: Sequence[Row], key: str, other_keys: Sequence[str]) -> Figure:
    figure = Figure(figsize=(13, 7), layout="constrained")
    values = list(dict.fromkeys(row[key] for row in rows))
    series: dict[str, list[Row]] = defaultdict(list)
    for row in rows:
        series[", ".join(f"{other}={row[other]}" for other in other_keys)].append(row)
    panels = figure.subplots(2, 3).ravel()
    for panel, (column, null_value) in zip(panels, _PLOTTED_COLUMNS.items(), strict=True):
        for index, (label, series_rows) in enumerate(series.items()):
            groups = [
                [
                    null_value if row[column] is None else row[column]
                    for row in series_rows
                    if row[key] == value and not row["error"]
                ]
                for value in values
            ]
            offset = 0.2 * ((index + 0.5) / len(series) - 0.5)
            _draw_series(panel, groups, offset, f"C{index}", _escape_math(label))
        panel.set_xticks(range(len(values)), [_escape_math(str(value))[-24:] for value in values])
        panel.set(title=column, xlabel=_escape_math(key), xlim=(-0.5, len(values) - 0.5))
    figure.suptitle("Lines: median over seeds. Dots: single runs. Triangles at the top: never.")
    if other_keys:
        handles, labels = panels[0].get_legend_handles_labels()
        figure.legend(handles, labels, loc="outside lower center", ncols=3, frameon=False)
    return figure


def _draw_series(
    panel: Axes, groups: Sequence[Sequence[float]], offset: float, color: str, label: str
) -> None:
    positions = np.arange(len(groups)) + offset
    medians = [np.median(group) if group else math.nan for group in groups]
    panel.plot(positions, medians, "_-", color=color, label=label)
    for position, group in zip(positions, groups, strict=True):
        panel.plot([position] * len(group), group, "o", color=color, markersize=4, alpha=0.6)
        if math.inf in group:
            panel.plot(position, 0.97, "^", color=color, transform=panel.get_xaxis_transform())


def _escape_math(text: str) -> str:
    """Keep Matplotlib from reading a user's text as mathematics."""
    return text.replace("$", r"\$")
