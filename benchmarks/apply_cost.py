"""Replays the longest log of a run through a tile store, and prints the cost of each step.

A follower only applies the deltas. A leader also serves each delta's base, as a difference from the
base of the same scout's previous delta for that tile. Use a run with a hotspot:

    tilemesh simulate pollard-dropout --set duration_s=410 --output runs/hot
    python benchmarks/apply_cost.py runs/hot
"""

import argparse
import hashlib
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import closing, contextmanager
from itertools import zip_longest
from pathlib import Path
from typing import cast

from tilemesh.model.scene_model import SceneModel
from tilemesh.model.warm_up import load_kernels
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.messages import Submit, ViewId
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage import store
from tilemesh.replication.storage.tiles import TileStore
from tilemesh.runtime.disk import SqliteDisk
from tilemesh.runtime.run_directory import RunDirectory


class StepMeter:
    """The part of a `Platform` that a tile store uses. It adds up charges and CPU time by step."""

    def __init__(self, disk: SqliteDisk) -> None:
        self.disk = disk
        self.operation_counts = Counter[str]()
        self.cpu_s = defaultdict[str, float](float)
        self._operation_count = 0

    def charge_operations(self, operation_count: int) -> None:
        self._operation_count += operation_count

    @contextmanager
    def measure_step(self, step: str) -> Iterator[None]:
        self._operation_count, start_s = 0, time.process_time()
        yield
        self.cpu_s[step] += time.process_time() - start_s
        self.operation_counts[step] += self._operation_count


def read_submits(directory: RunDirectory, name: str) -> list[Submit]:
    """Return a replica's deltas. Logs hold no times, so its shards take turns."""
    with closing(directory.open_database(name)) as database:
        logs = [list(store.read_log(database, shard)) for shard in store.list_shards(database)]
    return [delta.submit for deltas in zip_longest(*logs) for delta in deltas if delta]


def select_applied(submits: list[Submit], max_base_age: int) -> list[Submit]:
    applied, versions, seen_ids = [], Counter[int](), set()
    for submit in submits:
        age = versions[submit.tile] - submit.base_version
        if submit.delta_id not in seen_ids and 0 <= age <= max_base_age:
            applied.append(submit)
            versions[submit.tile] += 1
        seen_ids.add(submit.delta_id)
    return applied


def replay_submits(
    plan: MissionPlan, submits: list[Submit], meter: StepMeter, is_leader: bool
) -> str:
    """Return a digest of every state and base view, which no optimization may change."""
    model = SceneModel(plan.merge_rule, meter.charge_operations)
    tiles, digest = TileStore(plan, cast(Platform, meter), model), hashlib.blake2b(digest_size=8)
    readers = defaultdict[tuple[int, int], list[Submit]](list)
    for submit in submits if is_leader else []:
        readers[submit.tile, submit.base_version].append(submit)
    held_views: dict[tuple[int, int], ViewId] = {}
    for submit in submits:
        tile = submit.tile
        for reader in readers[tile, tiles.versions[tile]]:
            key = reader.delta_id.node_id, tile
            with meter.measure_step("serve a base"):
                coded = tiles.read_view(tile, reader.base_quality, held_views.get(key))
            held_views[key] = ViewId(coded.version, coded.digest, coded.quality)
        with meter.measure_step("apply: load the base"):
            _, base = tiles.load_view(tile, submit.base_version, submit.base_quality)
        with meter.measure_step("apply: load the state"):
            state = tiles.load_state(tile, tiles.versions[tile])
        with meter.measure_step("apply: decode and merge"):
            state = model.merge_delta(state, base, submit.payload)
        with meter.measure_step("apply: store and sync"):
            tiles.store_state(tile, state)
            meter.disk.sync()
        digest.update(state.to_bytes() + base.codes.data)
    return digest.hexdigest()


def report_role(plan: MissionPlan, submits: list[Submit], is_leader: bool) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        path = Path(temporary_directory, "node.sqlite")
        with closing(SqliteDisk(path, 64 << 20, use_fsync=False)) as disk:
            store.create_tables(disk.database)
            meter = StepMeter(disk)
            digest = replay_submits(plan, submits, meter, is_leader)
        size_kb = path.stat().st_size / 1000
    print(f"{'Leader' if is_leader else 'Follower'}: digest {digest}, {size_kb:,.0f} kB of tiles")
    for prefix in (*sorted(meter.cpu_s), "apply"):
        steps = [step for step in meter.cpu_s if step.startswith(prefix)]
        operation_count = sum(meter.operation_counts[step] for step in steps) / len(submits)
        cpu_ms = 1000 * sum(meter.cpu_s[step] for step in steps) / len(submits)
        print(f"  {prefix:24} {operation_count:10,.0f} operations {cpu_ms:6.3f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=RunDirectory, help="a finished run")
    directory = parser.parse_args().directory
    plan = directory.read_plan()
    names = sorted(path.parent.name for path in directory.path.glob("nodes/replica-*/*.sqlite"))
    logs = {name: read_submits(directory, name) for name in names}
    name = max(logs, key=lambda name: len(logs[name]))
    submits = select_applied(logs[name], plan.max_base_age)
    print(f"{name}: {len(submits):,} deltas for {len({submit.tile for submit in submits})} tiles")
    load_kernels()
    for is_leader in (False, True):
        report_role(plan, submits, is_leader)


if __name__ == "__main__":
    main()
