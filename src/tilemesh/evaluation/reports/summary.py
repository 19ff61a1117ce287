"""Formats a report as prose, for the terminal and the HTML report."""

from collections.abc import Iterator, Sequence
from typing import Final

from tilemesh.evaluation.reports.bottleneck import describe_degrading_fault, find_degrading_fault
from tilemesh.evaluation.reports.diagnosis import is_pose_error_large
from tilemesh.evaluation.reports.report import Report

_MAX_LISTED_COUNT: Final = 4


def summarize_report(report: Report) -> list[str]:
    """Return short paragraphs, opening with the worst thing that happened."""
    outcome, damage = [_describe_outcome(report)], list(_describe_damage(report))
    if report.roofline and report.roofline.explanation:
        outcome.append(report.roofline.explanation)
    return [
        *_describe_violations(report),
        *(outcome + damage if report.time_to_usable_s is None else damage + outcome),
        *report.flight_causes,
        *_describe_pose_error(report),
        *_describe_audit(report),
        _describe_map(report),
        *_describe_tablets(report),
        *_describe_sorties(report),
        *_describe_colors(report),
        *_describe_people(report),
        _describe_traffic(report),
        *_describe_faults(report),
        *_describe_simplifications(report),
        *(f"Note: {note}" for note in report.notes),
    ]


def _describe_faults(report: Report) -> Iterator[str]:
    for index in dict.fromkeys(record.index for record in report.faults):
        records = [record for record in report.faults if record.index == index]
        first, last = records[0], records[-1]
        start = f"From {first.at_s:.0f} to" if len(records) > 1 else "At"
        nodes = _list_items([name for record in records for name in record.nodes]) or "no node"
        note = f" Note: {last.note}." if last.note else ""
        if last.kind == "collapse":
            yield f"{start} {last.at_s:.0f} s, a collapse: {last.note}."
        else:
            yield f"{start} {last.at_s:.0f} s, {last.kind} hit {nodes}.{note}"
    if report.shutdown_count and report.acknowledged_lost is not None:
        yield (
            f"The radio time of {report.shutdown_count} drones ended, and "
            f"{report.acknowledged_lost:,} acknowledged deltas are in no log."
        )
    if report.drone_collision_count:
        yield (
            f"Collisions with the building destroyed {report.drone_collision_count} of the "
            "drones; run.json has their times and positions."
        )


def _describe_violations(report: Report) -> Iterator[str]:
    if report.violations:
        yield f"VIOLATIONS ({len(report.violations)}): {_list_items(report.violations, '; ')}."
    if not report.valid:
        yield f"The run is INVALID as a measurement: {_list_items(report.invalid_reasons, '; ')}."


def _describe_outcome(report: Report) -> str:
    if report.time_to_usable_s is None:
        sentences = [
            f"The map was not usable when the run ended at {report.end_s:.0f} s: "
            f"{_list_items(report.failures, '; ')}."
        ]
    else:
        sentences = [f"The tablet had a usable map {report.time_to_usable_s:.0f} s after launch."]
        if report.end_reason == "stopped":
            sentences.append(
                f"The run was stopped at {report.end_s:.0f} s, so whether it stays usable is "
                "unknown."
            )
        if report.last_floors:
            floors = _list_items([f"floor {floor}" for floor in report.last_floors])
            sentences.append(f"Last to become usable: {floors}.")
    if intervals := [i for i in report.usable_intervals_s if i[0] != report.time_to_usable_s]:
        periods = _list_items([f"from {start:.0f} to {end:.0f} s" for start, end in intervals])
        fault = find_degrading_fault(report, intervals[-1][1])
        ending = f"until {describe_degrading_fault(fault)}" if fault else "and then degraded"
        sentences.append(f"It had been usable {periods}, {ending}.")
    if report.time_to_usable_s is not None and report.failures:
        sentences.append(f"At the end, it was not usable: {_list_items(report.failures, '; ')}.")
    if report.explored_s not in (None, report.flight_bound_s):
        sentences.append(f"The scouts had seen enough at {report.explored_s:.0f} s.")
    if report.flight_bound_s is not None:
        sentences.append(f"The planned flight needs {report.flight_bound_s:.0f} s to see enough.")
    return " ".join(sentences)


def _describe_damage(report: Report) -> Iterator[str]:
    if report.full_disks:
        yield f"DISKS ARE FULL on {_list_items(report.full_disks)}. Raise swarm.flash_bytes."
    if stalls := [
        f"shard {stall.shard} has taken no writes since {stall.since_s:.0f} s, because "
        f"{stall.cause} (remedy: {stall.remedy})"
        for stall in report.stalled_shards
    ]:
        yield f"STALLED SHARDS ({len(stalls)}): {_list_items(stalls, '; ')}."
    if report.withholding_shards and report.deltas.unresolved:
        shards = _list_items([f"shard {shard}" for shard in report.withholding_shards])
        yield (
            f"WITHHELD ACKNOWLEDGEMENTS: one collapse could destroy every copy of {shards}, so "
            "the scouts kept deltas that the map may still lack. A replica on another floor must "
            "copy the log, or a tablet must archive it. Keep one of them in contact for longer."
        )
    if report.cut_off_nodes:
        yield (
            f"CUT OFF: at the end, no relays joined {_list_items(report.cut_off_nodes)} to the "
            "tablet. Raise swarm.replicas or radio.range_m."
        )
    if report.lost_scouts:
        yield (
            f"LOST SCOUTS: {_list_items(report.lost_scouts)} ended without a verified pose, so the "
            "tablet lacks the samples that were taken from it."
        )
    if report.no_loss_failures:
        yield _describe_loss(report)


def _describe_loss(report: Report) -> str:
    failures = "; ".join(report.no_loss_failures)
    count = report.samples.shed
    shed = f" Scouts shed {count:,} samples for lack of memory or of a position." if count else ""
    if report.cut_off_nodes:
        cause = " Drones that held it were cut off."
    elif report.stalled_shards or report.full_disks:
        cause = " The replicas could not store it."
    elif report.failures and _has_delivery_limit(report):
        cause = shed
    elif is_pose_error_large(report.pose_error_m):
        return (
            f"POSE ERROR put surface that the scouts saw in the wrong position: {failures}.{shed}"
        )
    elif shed:
        cause = shed
    elif report.end_reason != "drained":
        cause = " Some may have been in transit, since the run ended before its queues drained."
    else:
        cause = ""
    effect = "The tablet lacks surface that the scouts saw."
    return f"The NO-LOSS check FAILED: {failures}. {effect}{cause}"


def _has_delivery_limit(report: Report) -> bool:
    return report.roofline is not None and report.roofline.binding not in (
        None,
        "flight",
        "collapse",
    )


def _describe_pose_error(report: Report) -> Iterator[str]:
    if report.pose_error_m and is_pose_error_large(report.pose_error_m):
        yield (
            f"The pose error exceeded {report.pose_error_m.p90:.2f} m in a tenth of the frames, "
            "and the scores tolerate 0.15 m."
        )


def _describe_audit(report: Report) -> Iterator[str]:
    if not report.is_audited:
        yield "The promises were not audited, since records are missing."
    elif not report.violations:
        limits = "" if report.full_disks else ", and no node exceeded a limit"
        yield f"The audit found no broken promise{limits}."


def _describe_map(report: Report) -> str:
    target = "the recording's own points" if report.is_recording else "the truth"
    sentences = [
        f"On the worst floor, {report.recall_min or 0:.1%} of the reference surface is mapped and "
        f"{report.precision_min or 0:.1%} of the map is within 15 cm of {target}."
    ]
    if report.is_recording:
        sentences.append("These scores cannot show errors in the recording's poses or depths.")
    for recall, surface in (
        (report.final_recall, "all that the surviving scouts saw"),
        (report.backlog_recall, "what was seen only from out of range"),
    ):
        if recall is not None:
            sentences.append(f"The tablet holds {recall:.1%} of {surface}.")
    return " ".join(sentences)


def _describe_tablets(report: Report) -> Iterator[str]:
    if len(report.tablets) > 1:
        times = (
            f"{tablet.name} " + ("not at the end" if t is None else f"{t:.0f} s")
            for tablet in report.tablets
            for t in [tablet.time_to_usable_s]
        )
        yield f"Usable, from each tablet's start: {', '.join(times)}."


def _describe_sorties(report: Report) -> Iterator[str]:
    if len(report.sorties) > 1:
        times_s = (sortie.time_to_resurveyed_s for sortie in report.sorties)
        times = ", ".join("never" if t is None else f"{t:.0f} s" for t in times_s)
        yield f"Surveyed, from the launch of each of the {len(report.sorties)} sorties: {times}."


def _describe_colors(report: Report) -> Iterator[str]:
    if report.color_psnr_db is None or report.flat_color_psnr_db is None:
        return
    time_s, share = report.time_to_detailed_s, report.target_read_share
    outcome = "not detailed at the end" if time_s is None else f"detailed from {time_s:.0f} s"
    targets = "" if share is None else f" It shows {share:.0%} of the targets legibly."
    if report.time_to_legible_s is not None:
        targets += f" It was legible from {report.time_to_legible_s:.0f} s."
    yield (
        f"The map was {outcome}: its colours have a PSNR of {report.color_psnr_db:.1f} dB, against "
        f"{report.flat_color_psnr_db:.1f} dB for the best single colour per 0.5 m.{targets}"
    )


def _describe_people(report: Report) -> Iterator[str]:
    if (people := report.people) is None:
        return
    found_count, delay_s = round(people.true_count * (people.found_share or 0)), people.delay_s.p90
    delay = "" if delay_s is None else f", 90% within {delay_s:.0f} s of coming into view"
    yield (
        f"The tablet listed {found_count} of {people.true_count} simulated figures{delay}. "
        f"False candidates: {people.false_count}."
    )


def _describe_traffic(report: Report) -> str:
    latency_s = report.ack_latency_s.p99
    latency = "" if latency_s is None else f", and 99% had waited at most {latency_s:.1f} s"
    return (
        f"{report.deltas.acknowledged:,} deltas were acknowledged, "
        f"{report.deltas.refused:,} refused and {report.deltas.unresolved:,} unanswered{latency}. "
        f"The radios sent "
        f"{sum(report.air_bytes.values()) / 1e6:.1f} MB, and the tablet's received "
        f"{report.tablet_bytes / 1e6:.2f} MB. The fullest drone used "
        f"{report.peak_memory_bytes / 2**20:.2f} MiB of memory."
    )


def _describe_simplifications(report: Report) -> Iterator[str]:
    if report.simplifications:
        yield f"Simplifications in force: {', '.join(report.simplifications)}."


def _list_items(items: Sequence[str], separator: str = ", ") -> str:
    remainder = len(items) - _MAX_LISTED_COUNT
    suffix = [f"and {remainder} more"] if remainder > 0 else []
    return separator.join([*items[:_MAX_LISTED_COUNT], *suffix])
