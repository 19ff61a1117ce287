"""`collect` on two hosts that ran one node at once, of which only one had the radio."""

import msgspec
import pytest

from testbed.runtime.collection import (
    END_S,
    NAME,
    append_boot,
    collect_hosts,
    hosts,  # noqa: F401
)

# ruff: noqa: F811


def record_receptions(directory, boot, times_s):
    records = list(directory.read_telemetry(NAME))
    for record in records:
        if record.boot == boot:
            record.counters.frames_received = sum(t <= record.t for t in times_s)
    directory.get_telemetry_path(NAME).write_bytes(msgspec.json.Encoder().encode_lines(records))


@pytest.mark.parametrize(
    ("reception_end_s", "muted_reception_times_s"),
    [(END_S, []), (35, []), (END_S - 3, [END_S - 2])],
    ids=["in_range", "out_of_range", "radio_released_at_the_end"],
)
def test_replaced_host_that_restarts_until_the_end_is_not_the_last(
    hosts, reception_end_s, muted_reception_times_s
):
    append_boot(hosts[1], 1, range(0, 20, 2))
    append_boot(hosts[2], 2, range(25, END_S, 2))
    append_boot(hosts[1], 3, range(40, END_S, 2))
    record_receptions(hosts[1], 1, range(20))
    record_receptions(hosts[2], 2, range(25, reception_end_s))
    record_receptions(hosts[1], 3, muted_reception_times_s)
    assert collect_hosts(hosts).get_database_path(NAME).read_text() == "boot 2"


@pytest.mark.parametrize("replacement_end_s", [END_S, END_S - 20])
def test_partitioned_host_that_hears_only_its_own_nodes_is_not_the_last(hosts, replacement_end_s):
    append_boot(hosts[1], 1, range(0, END_S, 2))
    append_boot(hosts[2], 2, range(25, replacement_end_s, 2))
    record_receptions(hosts[1], 1, [t / 6 for t in range(6 * END_S)])
    record_receptions(hosts[2], 2, range(25, replacement_end_s))
    for host, commit_end_s in ((hosts[1], 12), (hosts[2], 35)):
        records = list(host.read_telemetry(NAME))
        for record in records:
            record.status["shards"] = {"0": {"commit_index": int(min(record.t, commit_end_s))}}
        host.get_telemetry_path(NAME).write_bytes(msgspec.json.Encoder().encode_lines(records))
    assert collect_hosts(hosts).get_database_path(NAME).read_text() == "boot 2"
