"""The report's charts over mission time."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from tilemesh.evaluation.reports.node_series import AIR_CLASSES
from tilemesh.evaluation.reports.report import Report
from tilemesh.evaluation.reports.timeline import STAGES, Timeline
from tilemesh.evaluation.scoring import thresholds
from tilemesh.evaluation.scoring.scorer import Scorer
from tilemesh.evaluation.scoring.scores import ScoreSample

_FLOOR_LIMITS: Final = {
    "recall": thresholds.MIN_SURFACE_SCORE,
    "precision": thresholds.MIN_SURFACE_SCORE,
    "detail_recall": thresholds.MIN_DETAIL_SCORE,
    "detail_precision": thresholds.MIN_DETAIL_SCORE,
}


def draw_coverage(report: Report, scorer: Scorer) -> Figure:
    figure, (floors, worst, failing, detail) = _create_panels(report, 4)
    samples = scorer.samples
    times_s = [sample.t for sample in samples]
    colors = colormaps["viridis"](np.linspace(0, 0.9, len(samples[0].floors)))
    for index, (floor, color) in enumerate(zip(samples[0].floors, colors, strict=True)):
        recalls = [sample.floors[index].recall for sample in samples]
        is_labelled = len(colors) <= 6 or index in (0, len(colors) - 1)
        floors.plot(
            times_s, recalls, color=color, label=f"floor {floor.label}" if is_labelled else ""
        )
    seen_s = np.sort(scorer.find_first_seen())
    seen_shares = np.searchsorted(seen_s, times_s, side="right") / max(len(seen_s), 1)
    floors.plot(times_s, seen_shares, "k--", label="seen by the scouts, all floors")
    _label_panel(floors, "Coverage on the tablet", "share of the reference")
    for measure, limit in _FLOOR_LIMITS.items():
        values = np.array([sample.get_minimum(measure) for sample in samples], dtype=float)
        worst.plot(times_s, values, label=f"{measure.replace('_', ' ')} (limit {limit:.2f})")
    for measure in ("open_hole_share", "free_recall", "false_free_share"):
        values = np.array([getattr(sample.space, measure, None) for sample in samples], dtype=float)
        worst.plot(times_s, values, ":", label=measure.replace("_", " "))
    if report.target_read_share is not None:
        values = np.array([sample.color.target_read_share for sample in samples], dtype=float)
        worst.plot(times_s, values, "--", label="target read share")
    _label_panel(worst, "Scores of the worst floor, and of the whole building", "share")
    _draw_failures(failing, samples)
    psnr_db, flat_db = np.array([(s.color.psnr_db, s.color.flat_psnr_db) for s in samples], float).T
    detail.plot(times_s, psnr_db, label="the map")
    detail.plot(times_s, flat_db + thresholds.MIN_COLOR_GAIN_DB, "k--", label="limit for detailed")
    detail.plot(times_s, flat_db, "k:", label="one true colour per 0.5 m")
    _label_panel(detail, "Colour of the mapped surface", "PSNR, dB")
    detail.autoscale(axis="y")
    return figure


def draw_traffic(report: Report, timeline: Timeline) -> Figure:
    figure, (swarm, tablet, use, replicas) = _create_panels(report, 4)
    times_s = timeline.times_s
    swarm.stackplot(times_s, timeline.compute_class_rates("sent_bytes") / 1000, labels=AIR_CLASSES)
    _label_panel(swarm, "Sent by the whole swarm, by traffic class", "kB/s")
    rates = [timeline.compute_class_rates(f"{way}_bytes", "tablet") for way in ("sent", "received")]
    tablet.stackplot(times_s, np.add(*rates) / 1000, labels=AIR_CLASSES)
    _label_panel(tablet, "The tablet's radio, sent and received", "kB/s")
    roles = np.array([node.role for node in timeline.nodes])
    use.plot(times_s, timeline.radio_use[roles == "tablet"][0], "k", label="tablet")
    for role, color in (("replica", "C3"), ("scout", "C0")):
        role_use = timeline.radio_use[roles == role]
        use.plot(times_s, role_use.max(axis=0), color=color, label=f"busiest {role}")
        use.plot(times_s, role_use.mean(axis=0), "--", color=color, label=f"mean {role}")
    _label_panel(use, "Radio use", "share of the budget")
    replica_use = timeline.radio_use[roles == "replica"]
    rows = np.arange(len(replica_use) + 1) + 0.5
    image = replicas.pcolormesh(timeline.edges_s, rows, replica_use, vmin=0, vmax=1, cmap="magma_r")
    figure.colorbar(image, cax=replicas.inset_axes((1.02, 0, 0.02, 1)), label="share of the budget")
    replicas.yaxis.get_major_locator().set_params(integer=True)  # type: ignore[call-arg]
    _label_panel(replicas, "Each replica's radio", "node id")
    return figure


def draw_delays(report: Report, timeline: Timeline) -> Figure:
    figure, (stages, rates, queues, waits) = _create_panels(report, 4)
    _draw_stage_durations(stages, timeline)
    _draw_stage_rates(rates, timeline)
    _draw_queue_sizes(queues, timeline)
    _draw_queue_waits(waits, timeline)
    return figure


def _draw_stage_durations(panel: Axes, timeline: Timeline) -> None:
    times_s, edges_s = timeline.times_s, timeline.edges_s
    durations_s = timeline.compute_stage_durations()
    bins = np.digitize(timeline.delta_times_s[:, 1], edges_s) - 1
    quantiles_s = np.full((len(times_s), 2, len(STAGES)), np.nan)
    for index in np.intersect1d(bins, np.arange(len(times_s))):
        quantiles_s[index] = np.quantile(
            durations_s[bins == index], (0.5, 0.9), axis=0, method="inverted_cdf"
        )
    for stage, label in enumerate(STAGES):
        panel.plot(times_s, quantiles_s[:, 0, stage], color=f"C{stage}", label=label)
        panel.plot(times_s, quantiles_s[:, 1, stage], ":", color=f"C{stage}")
    _set_log_scale(panel, linear_below=1)
    _label_panel(panel, "A delta's stages, by time of submission (median; dotted: p90)", "s")


def _draw_stage_rates(panel: Axes, timeline: Timeline) -> None:
    for column, label in enumerate(("submitted", "acknowledged", "on the tablet"), 1):
        counts, _ = np.histogram(timeline.delta_times_s[:, column], timeline.edges_s)
        panel.plot(timeline.times_s, counts / np.diff(timeline.edges_s), label=label)
    _label_panel(panel, "Deltas that complete each stage", "deltas/s")


def _draw_queue_sizes(panel: Axes, timeline: Timeline) -> None:
    for gauge, role, label in (
        ("queued_bytes", "replica", "replica: radio queues"),
        ("queued_bytes", "scout", "scout: radio queues"),
        ("outbox_bytes", "scout", "scout: outbox"),
        ("backlog_bytes", "scout", "scout: backlog"),
    ):
        panel.plot(
            timeline.times_s, timeline.sample_gauge(gauge, role).max(axis=0) / 1000, label=label
        )
    _set_log_scale(panel, linear_below=1)
    _label_panel(panel, "Queues of the fullest node", "kB")


def _draw_queue_waits(panel: Axes, timeline: Timeline) -> None:
    counts = timeline.compute_class_rates("dequeued_counts")
    waits_s = timeline.compute_class_rates("queue_waits_s") / np.where(counts > 0, counts, np.nan)
    panel.plot(timeline.times_s, waits_s[:-1].T, label=AIR_CLASSES[:-1])
    _set_log_scale(panel, linear_below=0.1)
    _label_panel(panel, "Mean wait in one radio queue, by traffic class", "s")


def _create_panels(report: Report, count: int) -> tuple[Figure, list[Axes]]:
    """Return panels on one time axis, with the flight bound, the usable time and the faults."""
    figure = Figure(figsize=(11, 2.6 * count), layout="constrained")
    panels = list(figure.subplots(count, sharex=True))
    marks = {"flight bound": report.flight_bound_s, "usable": report.time_to_usable_s}
    for panel in panels:
        for fault in report.faults:
            panel.axvspan(fault.at_s, fault.end_s or report.end_s, color="C3", alpha=0.06, lw=0)
        for (label, t), color in zip(marks.items(), ("grey", "green"), strict=True):
            if t is not None:
                panel.axvline(t, color=color, lw=1, label=label if panel is panels[0] else "")
    panels[-1].set(xlabel="mission time (s); shaded: faults", xlim=(0, max(report.end_s, 1)))
    return figure, panels


def _set_log_scale(panel: Axes, linear_below: float) -> None:
    """Span at least one decade, so that the ticks are powers of ten."""
    panel.set_yscale("symlog", linthresh=linear_below)
    panel.set_ylim(top=max(panel.get_ylim()[1], 10 * linear_below))
    panel.yaxis.set_major_formatter("{x:g}")


def _label_panel(panel: Axes, title: str, unit: str) -> None:
    panel.set_title(title, loc="left", fontsize=11)
    panel.set_ylabel(unit)
    panel.spines[["top", "right"]].set_visible(False)
    if panel.get_legend_handles_labels()[0]:
        panel.set_ylim(bottom=0)
        panel.legend(loc="upper left", bbox_to_anchor=(1.01, 1), frameon=False, fontsize=8)


def _draw_failures(panel: Axes, samples: Sequence[ScoreSample]) -> None:
    failing_s: dict[str, set[float]] = {}
    for sample in samples:
        for failure in sample.failures:
            label = f"{failure.condition}: {failure.measure.replace('_', ' ')}"
            failing_s.setdefault(label, set()).add(sample.t)
    labels = sorted(failing_s, reverse=True)
    for row, label in enumerate(labels):
        spans = [(t, thresholds.SAMPLE_INTERVAL_S) for t in failing_s[label]]
        panel.broken_barh(spans, (row - 0.3, 0.6), color="C1")
    panel.set_yticks(range(len(labels)), labels, fontsize=8)
    _label_panel(panel, "Conditions that fail", "")
