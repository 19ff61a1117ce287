"""Simulates a mission, and attributes its air time to message types.

python benchmarks/message_traffic.py pollard OUTPUT_DIRECTORY duration_s=175 drain_s=0 seed=3
"""

import argparse
from collections import Counter, defaultdict
from unittest.mock import patch

from tilemesh import api
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.packets import PacketKind
from tilemesh.nodes.mesh_node import _BATCH_CODEC, _DECODER
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.run_directory import RunDirectory

COLUMNS = ("messages", "packets", "bytes", "hops", "hop_bytes")


def run_counted_mission(scenario, output_directory):
    """Return the report, and the totals of `COLUMNS` by message type."""
    totals, handle_frame = defaultdict(Counter), LinkTable.handle_frame

    def handle_and_count(table, *arguments):
        packets = handle_frame(table, *arguments)
        for packet in packets or ():
            is_data = packet.kind is PacketKind.DATA
            payloads = _BATCH_CODEC.decode_batch(packet.payload) if is_data else [packet.payload]
            name = type(_DECODER.decode(payloads[0])).__name__ if is_data else packet.kind.name
            row = totals[name + " (tablet)" * (TABLET_ID in (packet.source, packet.destination))]
            row.update(hops=1, hop_bytes=len(packet.payload))
            if packet.upstream == packet.source:
                row.update(messages=len(payloads), packets=1, bytes=len(packet.payload))
        return packets

    with patch.object(LinkTable, "handle_frame", handle_and_count):
        return api.run_mission(scenario, output_directory, workers=1).report, totals


def count_frames(directory):
    plan = directory.read_plan()
    frame_counts = {
        (node_id, record.boot): record.counters.frames_sent
        for node_id in range(plan.drone_count + 1)
        for record in directory.read_telemetry(plan.get_node_name(node_id))
    }
    return sum(frame_counts.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("output_directory")
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    scenario = api.load_scenario(arguments.scenario, arguments.overrides)
    report, totals = run_counted_mission(scenario, arguments.output_directory)
    print(f"{'':26}" + "".join(f"{column:>11}" for column in COLUMNS))
    totals["all"] = sum(totals.values(), Counter())
    for name, row in sorted(totals.items(), key=lambda item: -item[1]["hop_bytes"]):
        print(f"{name:26}" + "".join(f"{row[column]:11,}" for column in COLUMNS))
    print(
        f"{sum(report.air_bytes.values()) / 1e6:.2f} MB in "
        f"{count_frames(RunDirectory(arguments.output_directory)):,} frames: {report.air_bytes}\n"
        f"usable after {report.time_to_usable_s} s, flight bound {report.flight_bound_s} s, "
        f"recall {report.recall_min}, {len(report.violations)} violations, {report.deltas}\n"
        f"surface delay {report.surface_delay_s}, acknowledgement {report.ack_latency_s}"
    )


if __name__ == "__main__":
    main()
