"""Records a mission's messages, and replays them on the bare mesh to account for its air bytes.

python -m benchmarks.air_replay record field RUN_DIRECTORY seed=3101 duration_s=215 drain_s=0
python -m benchmarks.air_replay replay RUN_DIRECTORY --start-s 125 --end-s 150 [--loss 0.5]

A replay has the mission's flights, crashes and shadowing, and costs a twentieth of its CPU time.
Its senders do not react to delay, and it omits the broadcasts of the layers above.
"""

import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Annotated
from unittest.mock import patch

import numpy as np
import typer

from testbed.mesh.simulation import MeshTestbed
from tilemesh import api
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.radio import TrafficClass
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.radio.site import create_site_parameters

WARM_UP_S = 15
MAX_DELAY_S = 15
STEP_S = 0.1
INDEX_BYTES = 3
MESSAGE_FILE_NAME = "messages.json"

app = typer.Typer(add_completion=False)


@app.command("record")
def record_mission(
    scenario: str, directory: Path, overrides: Annotated[list[str] | None, typer.Argument()] = None
):
    """Simulate a mission in one process, and store the messages that the meshes accepted."""
    rows, send = [], Mesh.send

    def send_and_record(mesh, now, destination, payload, traffic_class, **options):
        is_accepted = send(mesh, now, destination, payload, traffic_class, **options)
        if is_accepted:
            kept = {name: value for name, value in options.items() if name != "key"}
            rows.append((now, mesh._node_id, destination, len(payload), traffic_class, kept))
        return is_accepted

    with patch.object(Mesh, "send", send_and_record):
        api.run_mission(api.load_scenario(scenario, overrides or []), directory, workers=1)
    (directory / MESSAGE_FILE_NAME).write_text(json.dumps(rows))


def read_positions(directory, plan, times_s):
    """Return the positions by time and node id."""
    positions = np.array([[plan.get_start_position(n) for n in plan.node_ids]] * len(times_s))
    for node_id in plan.drone_ids:
        path = directory.get_trajectory_path(plan.get_node_name(node_id))
        t, *columns = np.loadtxt(path, delimiter=",", skiprows=1, ndmin=2).T
        positions[:, node_id] = np.transpose([np.interp(times_s, t, c) for c in columns[:3]])
    return positions


def schedule_faults(testbed, directory, origin_s, end_s):
    """Stop each drone after a boot's last telemetry record, and restart it at the next one."""
    for node_id in testbed.plan.drone_ids:
        boots = defaultdict(list)
        for record in directory.read_telemetry(testbed.plan.get_node_name(node_id)):
            boots[record.boot].append(record.t)
        for index, times_s in enumerate(boots.values()):
            if index:
                testbed.schedule(max(0, times_s[0] - origin_s), testbed.start_node, node_id)
            if times_s[-1] < end_s - 3:
                testbed.schedule(max(0, times_s[-1] - origin_s), testbed.crash_node, node_id)


def create_testbed(directory, origin_s, end_s, **options):
    plan, scenario = directory.read_plan(), directory.read_scenario()
    positions = read_positions(
        directory, plan, np.arange(origin_s, end_s + 2 * MAX_DELAY_S, STEP_S)
    )
    testbed = MeshTestbed(
        [plan.entrance] * (plan.replica_count + 1),
        len(plan.scout_ids),
        lambda node_id, t: tuple(positions[int(t / STEP_S), node_id].tolist()),
        flying_ids=plan.drone_ids,
        plan=plan,
        site=create_site_parameters(scenario, plan.floor_levels_m),
        **options,
    )
    schedule_faults(testbed, directory, origin_s, end_s)
    return testbed


@app.command("replay")
def replay_mission(
    path: Path,
    end_s: Annotated[float, typer.Option()],
    start_s: float = 0,
    channels: int = 16,
    loss: float = 0.3,
    frame_bytes: int = 250,
    seed: int = 1,
):
    """Print the air bytes by kind, and each class's delay and share of late or lost messages."""
    origin_s = max(0, start_s - WARM_UP_S)
    radio = {"channels": channels, "loss": loss, "frame_bytes": frame_bytes}
    testbed = create_testbed(
        RunDirectory(path), origin_s, end_s, seed=seed, shared_channel=True, **radio
    )
    sent, delivered_at = [], {}

    def send_message(source, destination, length, traffic_class, options):
        if source in testbed.hosts:
            payload = len(sent).to_bytes(INDEX_BYTES).ljust(length)
            sent.append((testbed.now, TrafficClass(traffic_class), destination))
            testbed.send(source, destination, payload, TrafficClass(traffic_class), **options)

    for t, *message in json.loads((path / MESSAGE_FILE_NAME).read_text()):
        if start_s <= t < end_s:
            testbed.schedule(t - origin_s, send_message, *message)
    testbed.on_delivery = lambda _, __, payload: delivered_at.setdefault(
        int.from_bytes(payload[:INDEX_BYTES]), testbed.now
    )
    testbed.run_for(start_s - origin_s)
    first_counts = testbed.air.count_air_bytes()
    testbed.run_for(end_s - start_s)
    counts = {kind: n - first_counts[kind] for kind, n in testbed.air.count_air_bytes().items()}
    for kind, byte_count in (counts | {"all": sum(counts.values())}).items():
        print(f"{kind:16}{byte_count / 1e6:8.2f} MB")
    testbed.run_for(MAX_DELAY_S)
    delays_s = defaultdict(list)
    for index, (sent_at, traffic_class, destination) in enumerate(sent):
        if destination in testbed.hosts:
            delays_s[traffic_class].append(delivered_at.get(index, math.inf) - sent_at)
    for traffic_class, values in sorted(delays_s.items()):
        late_percent = 100 * np.mean(np.array(values) > MAX_DELAY_S)
        print(
            f"{traffic_class.name:16}{np.median(values):8.2f} s {late_percent:6.1f}% late or lost"
        )


if __name__ == "__main__":
    app()
