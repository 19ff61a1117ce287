"""The faults in run.json took effect. Without that, a clean run would prove nothing."""

from testbed.independent.write_checks import CLOCK_TOLERANCE_S, OUTAGE_KINDS


def check_outage_blocks_answers(observations):
    """A client that is down, paused or out of range gets no view and no outcome."""
    answers = observations.successful_reads + observations.select_events("ack", "refuse")
    for fault in observations.run["faults"]:
        if fault["kind"] not in OUTAGE_KINDS:
            continue
        nodes = set(fault["nodes"])
        start_s = fault["at_s"] + CLOCK_TOLERANCE_S
        end_s = (fault["end_s"] or float("inf")) - CLOCK_TOLERANCE_S
        for answer in answers:
            if answer["node"] in nodes and start_s < answer["t"] < end_s:
                yield f"{answer} arrived during the {fault['kind']} fault at {fault['at_s']} s"


def check_restart_changes_boot(observations):
    for fault in observations.list_restarts():
        nodes = set(fault["nodes"])
        earlier_boots, later_boots = set(), set()
        for record in observations.history:
            if record["node"] in nodes and record["t"] < fault["at_s"] - CLOCK_TOLERANCE_S:
                earlier_boots.add((record["node"], record["boot"]))
            elif record["node"] in nodes and record["t"] > fault["end_s"] + CLOCK_TOLERANCE_S:
                later_boots.add((record["node"], record["boot"]))
        for node, boot in sorted(earlier_boots & later_boots):
            yield f"{node} kept boot {boot} across the {fault['kind']} fault at {fault['at_s']} s"
