"""Each check of incidents passes on a correct record, and fails on one with its defect."""

from pathlib import Path

import pytest

from testbed.independent import incident_checks
from testbed.independent.examples import (
    TILE,
    Example,
    create_entry,
    create_read,
    create_record,
    create_submit,
)
from testbed.independent.sorties import Origin, Sortie
from testbed.independent.stored_logs import EPOCH_STRIDE
from testbed.independent.violations import collect_checks, find_violations

FIRST_EPOCH = 32
START_VERSION = FIRST_EPOCH * EPOCH_STRIDE + 1
TABLETS = "tablet", "tablet-1"


class Incident(Example):
    """Sortie 1 starts from version 1, so a tablet restores `c`. Then a scout adds `d`."""

    def __init__(self):
        super().__init__()
        self.log = [create_entry(name, *item) for name in TABLETS for item in [(1, "a"), (2, "c")]]
        self.origins = {Origin(0, 1, "state1")}
        base_version = START_VERSION + 1
        self.history |= {
            "later_read": create_read(1010, base_version),
            "submit_d": create_submit(1020, "d", base_version),
            "ack_d": create_record(1030, "ack", delta="d", version=base_version + 1),
        }
        for key in "later_read", "submit_d", "ack_d":
            self.history[key]["node"] = "scout-104"
        for name in TABLETS:
            self.log.append(create_entry(name, base_version, "c") | {"base_version": 1})
            self.log.append(create_entry(name, base_version + 1, "d"))

    def drop_entries(self, delta, names=TABLETS, min_version=0):
        self.log = [
            entry
            for entry in self.log
            if entry["delta"] != delta
            or entry["replica"] not in names
            or entry["version"] < min_version
        ]

    def start_from(self, version, digest):
        self.origins = {Origin(0, version, digest)}

    def create_observations(self):
        observations = super().create_observations()
        later = Sortie(1000, FIRST_EPOCH, {TILE: self.origins}, drone_offset=100)
        observations.sorties = [Sortie(0, 0, {}), later]
        observations.tablet_names, observations.stored_log = TABLETS, []
        return observations


def add_read(run, version, **fields):
    run.history["added_read"] = create_read(1040, version, node="tablet-1") | fields


DEFECTS = [
    ("version_has_one_content", lambda run: run.log[-1].update(digest="other")),
    ("version_has_one_content", lambda run: run.change("ack_d", version=START_VERSION + 1)),
    ("version_has_one_content", lambda run: add_read(run, START_VERSION, digest="state2")),
    ("acknowledged_archived", lambda run: run.drop_entries("d")),
    ("reads_archived", lambda run: add_read(run, START_VERSION + 3)),
    ("checkpoint_continues_log", lambda run: run.start_from(1, "other")),
    ("checkpoint_continues_log", lambda run: run.origins.add(Origin(0, 2, "state2"))),
    ("last_sortie_has_each_delta_once", lambda run: run.start_from(2, "state2")),
    ("last_sortie_has_each_delta_once", lambda run: run.start_from(0, "00000000")),
    ("last_sortie_has_each_delta_once", lambda run: run.drop_entries("c", TABLETS, START_VERSION)),
    ("last_sortie_has_each_delta_once", lambda run: run.change("refuse_b", delta="a")),
    ("every_sortie_writes", lambda run: run.history.pop("ack_d")),
    ("every_sortie_writes", lambda run: run.change("ack_c", t=1005)),
    ("tablets_archive_last_sortie", lambda run: run.drop_entries("d", TABLETS[1:])),
]


def test_correct_incident_passes():
    run = Incident()
    add_read(run, START_VERSION, digest="state1")
    assert find_violations(run.create_observations()) == {}


@pytest.mark.parametrize(("name", "inject_defect"), DEFECTS, ids=[name for name, _ in DEFECTS])
def test_check_detects_defect(name, inject_defect):
    run = Incident()
    inject_defect(run)
    assert f"check_{name}" in run.find_violations()


@pytest.mark.parametrize(("end_s", "is_violation"), [(900, True), (1025, False)])
def test_only_a_fault_in_the_last_sortie_excuses_a_short_archive(end_s, is_violation):
    run = Incident()
    run.drop_entries("d", TABLETS[1:])
    run.add_fault("out_of_range", TABLETS[1:], 800, end_s)
    assert bool(run.find_violations()) == is_violation


def test_every_check_has_a_defect_and_a_promise():
    names = {name.removeprefix("check_") for name in collect_checks(incident_checks)}
    assert {name for name, _ in DEFECTS} == names
    promises = Path(__file__).with_name("promises.md").read_text()
    assert [name for name in names if f"`{name}`" not in promises] == []
