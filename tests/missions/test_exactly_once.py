"""A delta is applied, its acknowledgement is lost, and its scout returns five minutes later."""

from testbed.faults.mutations import check_age_before_duplicate
from testbed.missions.flights import MessageTap, build_small_world, list_violations, simulate_fault
from tilemesh.protocol.messages import Outcome, Status

LOSS_START_S, DROPOUT_START_S, RETURN_S = 30, 45, 345


class AcknowledgementDropper(MessageTap):
    """Drops one scout's acknowledgements from `LOSS_START_S` until it is out of range."""

    def __init__(self, scout_id):
        self.dropped_versions = {}
        self._scout_id = scout_id

    def accept_delivery(self, now, scout_id, source_id, message):
        is_ack = isinstance(message, Outcome) and message.status == Status.APPLIED
        if is_ack and scout_id == self._scout_id and LOSS_START_S <= now < RETURN_S:
            self.dropped_versions[str(message.delta_id)] = message.version
            return False
        return True


def run_dropout(output_directory):
    """Return the observations, and the version in each dropped acknowledgement by delta id."""
    dropout = f'at_s={DROPOUT_START_S}, duration_s={RETURN_S - DROPOUT_START_S}, target="scouts"'
    world = build_small_world(
        f'faults=[{{kind="out_of_range", {dropout}}}]',
        "merge.max_base_age=4",
        "duration_s=120",
        "drain_s=400",
    )
    scout_id = min(i for i, flight in world.flight_plan.flights.items() if flight.is_hotspot)
    dropper = AcknowledgementDropper(scout_id)
    return simulate_fault(world, output_directory, [scout_id], dropper), dropper.dropped_versions


def list_stale_deltas(observations, deltas):
    """Return the `deltas` whose base was older than `max_base_age` when the scout returned."""
    versions = {}
    for ack in observations.select_events("ack"):
        if ack["t"] < RETURN_S:
            versions[ack["tile"]] = max(ack["version"], versions.get(ack["tile"], 0))
    return [
        submit["delta"]
        for submit in map(observations.submissions.get, deltas)
        if versions.get(submit["tile"], 0) - submit["base_version"] > observations.max_base_age
    ]


def test_applied_delta_is_acknowledged_after_its_base_went_stale(tmp_path):
    observations, dropped_versions = run_dropout(tmp_path)
    assert list_stale_deltas(observations, dropped_versions)
    late_versions = {
        ack["delta"]: ack["version"]
        for ack in observations.select_events("ack")
        if ack["t"] >= RETURN_S
    }
    assert dropped_versions.items() <= late_versions.items()
    assert observations.is_drained
    assert list_violations(observations) == []


def test_checking_age_first_would_refuse_the_applied_delta(tmp_path, monkeypatch):
    check_age_before_duplicate(monkeypatch)
    observations, _ = run_dropout(tmp_path)
    assert any("refused_not_applied" in violation for violation in list_violations(observations))
