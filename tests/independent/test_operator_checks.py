"""Each check of the HTTP record passes a correct example, and reports its own defect."""

import pytest

from testbed.independent import operator_checks
from testbed.independent.violations import collect_checks, run_checks

CHECKS = collect_checks(operator_checks)


def create_record(t, method, path, status, answer=None, body=None, tablet=0, **keys):
    record = {"tablet": tablet, "method": method, "path": path, "body": body, "status": status}
    return record | {"answer": answer, "sent_s": t, "answered_s": t + 1} | keys


def create_marker(number, text):
    position = [number, 0, 0]
    return {"id": number, "number": number, "position": position, "text": text, "conflicts": []}


def create_status(t, markers, tablet=0, version=2, x=7):
    answer = {"t": t, "markers": markers, "may_lack_markers": False, "versions": [(0, version)]}
    answer["priority_region"] = {"minimum": [x, 0]}
    return create_record(t, "GET", "status", 200, answer, tablet=tablet)


def create_example():
    """Tablet 0 adds two markers, edits one, deletes the other, and marks two regions."""
    first, second, edited = create_marker(1, "a"), create_marker(2, "b"), create_marker(1, "c")
    return {
        "add a": create_record(0, "POST", "markers", 201, first, {"text": "a"}, replaces=[]),
        "add b": create_record(2, "POST", "markers", 201, second, {"text": "b"}, replaces=[]),
        "edit": create_record(4, "PUT", "markers/1", 204, body={"text": "c"}, replaces=["a"]),
        "delete": create_record(6, "DELETE", "markers/2", 204, replaces=["b"]),
        "region": create_record(8, "PUT", "priority-region", 200, body={"corners": [[5, 0]]}),
        "next": create_record(12, "PUT", "priority-region", 200, body={"corners": [[7, 0]]}),
        "own": create_status(20, [edited]),
        "early": create_status(22, [], tablet=1, x=5),
        "tile": create_record(24, "GET", "tiles/0", 200, {"versions": [(0, 2)], "digest": "two"}),
        "late": create_status(60, [dict(edited)], tablet=1),
    }


def find_failed_checks(records):
    digests = {(0, 1): {"one"}, (0, 2): {"two"}}
    return set(run_checks(CHECKS, operator_checks.Requests(list(records.values()), digests)))


def test_correct_record_passes():
    assert find_failed_checks(create_example()) == set()


DEFECTS = [
    ("no_server_error", "error", create_record(30, "GET", "progress", 500)),
    ("http_versions_monotonic", "late", create_status(60, [create_marker(1, "c")], 1, version=1)),
    ("http_versions_exist", "late", create_status(60, [create_marker(1, "c")], 1, version=3)),
    ("markers_were_written", "early", create_status(22, [create_marker(3, "d")], 1)),
    ("markers_were_written", "own", create_status(20, [create_marker(n, "c") for n in (1, 3)])),
    ("saved_markers_listed", "own", create_status(20, [])),
    ("saved_markers_listed", "late", create_status(60, [], 1)),
    (
        "replaced_texts_stay_gone",
        "late",
        create_status(60, [create_marker(1, "c"), create_marker(2, "b")], 1),
    ),
    ("marker_numbers_unique", "own", create_status(20, [create_marker(1, "c") | {"number": 2}])),
    ("saved_region_in_force", "late", create_status(60, [create_marker(1, "c")], 1, x=5)),
    ("saved_region_in_force", "early", create_status(22, [], 1, x=9)),
]


@pytest.mark.parametrize(("check", "name", "record"), DEFECTS)
def test_defect_fails_its_check_only(check, name, record):
    assert find_failed_checks(create_example() | {name: record}) == {f"check_{check}"}


def test_every_check_has_a_defect():
    assert {f"check_{check}" for check, _, _ in DEFECTS} == CHECKS.keys()


def test_tile_with_another_state_than_its_version_fails():
    records = create_example()
    records["tile"]["answer"]["digest"] = "one"
    assert find_failed_checks(records) == {"check_http_versions_exist"}


def test_list_that_says_it_may_lack_markers_needs_none():
    records = create_example()
    records["late"]["answer"] |= {"markers": [], "may_lack_markers": True}
    assert find_failed_checks(records) == set()
