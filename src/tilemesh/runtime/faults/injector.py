"""Applies a scenario's faults through a driver.

A node is down from a `crash`, `wipe`, `rollback` or `destroy` until its restart. Faults that act
on a process are drawn from running nodes only, so two of them never overlap on one node, except
that a paused node can be killed.
"""

import math
import shutil
from collections.abc import Callable, Collection
from functools import partial
from heapq import heappop, heappush
from itertools import count
from pathlib import Path
from typing import Final, Protocol

from tilemesh.protocol.mission import Sortie
from tilemesh.runtime.disk import copy_database, list_node_files
from tilemesh.runtime.faults.events import list_fault_events
from tilemesh.runtime.faults.shutdowns import find_landing_entrance, write_shutdown
from tilemesh.runtime.faults.targets import LeaderLoads, is_counted, select_targets
from tilemesh.runtime.lost_logs import LostLogWriter
from tilemesh.runtime.lost_maps import save_lost_map
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.records import CollisionRecord, FaultRecord, ShutdownRecord
from tilemesh.scenario.schema import Fault
from tilemesh.world.radio.links import LinkFault

LINK_FAULT_KINDS: Final = ("out_of_range", "partition", "loss")


class Driver(Protocol):
    """What a driver can do to the nodes that it runs."""

    def start_node(self, node_id: int) -> None: ...

    def kill_node(self, node_id: int) -> None: ...

    def pause_node(self, node_id: int, until_s: float) -> None: ...

    def resume_node(self, node_id: int) -> None: ...

    def add_link_fault(self, link_fault: LinkFault) -> None: ...


class _IdleDriver:
    def _ignore_call(self, *arguments: object, **keywords: object) -> None:
        pass

    start_node = kill_node = pause_node = resume_node = add_link_fault = _ignore_call


class FaultInjector:
    def __init__(
        self,
        mission: Mission,
        driver: Driver,
        local_ids: Collection[int],
        get_leader_loads: Callable[[], LeaderLoads],
    ) -> None:
        """Faults are drawn over all nodes, and applied to the processes of `local_ids`."""
        self.records: list[FaultRecord] = []
        self.collisions: list[CollisionRecord] = []
        self.shutdowns: list[ShutdownRecord] = []
        """Of the local drones."""
        self.lost_ids: set[int] = set()
        """Nodes that never return."""
        self._mission, self._driver = mission, driver
        self._local_ids = self._hosted_ids = frozenset(local_ids)
        self._get_leader_loads = get_leader_loads
        self._down_ids: set[int] = set()
        self._destroyed_ids: set[int] = set()
        self._drawn_lost_ids = self.lost_ids if len(local_ids) == len(mission.node_ids) else set()
        """The lost nodes that every host knows of, so that all hosts draw the same targets."""
        self._pause_indices: dict[int, int] = {}
        self._actions: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence = count()
        self._lost_logs = LostLogWriter(mission.directory, mission.plan)
        start_s, stop_s = mission.start_s, mission.world.launch.next_start_s
        self._events = [
            e for e in list_fault_events(mission.scenario) if start_s <= e.fault.at_s < stop_s
        ]
        """Every `index` below is a position in this list."""
        plan, tablets = mission.plan, mission.scenario.all_tablets
        self._unstarted_ids: set[int] = set()
        starts_s = {n: tablet.start_s for n, tablet in zip(plan.tablet_ids, tablets, strict=True)}
        for sortie in (item.sortie for item in plan.joined if item.sortie.launch_s >= start_s):
            self._schedule(sortie.launch_s, partial(self._join_sortie, sortie))
        for node_id in mission.node_ids:
            joined, _ = plan.locate_node(node_id)
            node_start_s = joined.sortie.launch_s if joined else starts_s.get(node_id, 0)
            if mission.names[node_id] in mission.destroyed_names:
                self.lost_ids.add(node_id)
                self._destroyed_ids.add(node_id)
            elif node_start_s > start_s:
                self._unstarted_ids.add(node_id)
                self._down_ids.add(node_id)
                self._schedule(node_start_s, partial(self._restart_node, node_id))
        for index, (_, fault) in enumerate(self._events):
            if fault.kind == "rollback":
                snapshot_s = max(0, fault.at_s - fault.rollback_s)
                self._schedule(snapshot_s, partial(self._take_snapshots, index))
            self._schedule(fault.at_s, partial(self._begin_fault, index))
        for node_id in plan.drone_ids if plan.radio_time_s else ():
            self._schedule(plan.get_radio_end_s(node_id), partial(self._shut_down_drone, node_id))

    @property
    def next_action_s(self) -> float:
        return self._actions[0][0] if self._actions else math.inf

    def advance(self, now: float) -> None:
        self.destroy_collided_drones(now)
        while self.next_action_s <= now:
            heappop(self._actions)[2]()

    def destroy_collided_drones(self, until_s: float) -> None:
        mission, positions = self._mission, self._mission.positions
        for node_id in (positions.collisions_s <= until_s).nonzero()[0].tolist():
            if node_id in self._destroyed_ids:
                continue
            if node_id in self._local_ids and not self.is_down(node_id):
                self._driver.kill_node(node_id)
            self._destroyed_ids.add(node_id)
            self.lost_ids.add(node_id)
            name, t = mission.names[node_id], min(positions.collisions_s.item(node_id), until_s)
            self.collisions.append(CollisionRecord(name, t, positions.get_position(node_id, t)))
            if (directory := mission.directory.get_node_directory(name)).exists():
                _remove_directory(directory)

    def skip_until(self, now: float) -> None:
        """Repeat the draws up to `now` without touching processes or disks, after a restart."""
        local_ids, self._local_ids = self._local_ids, frozenset()
        self.advance(now)
        self._local_ids = local_ids
        self._pause_indices.clear()
        for index, (_, fault) in enumerate(self._events):
            if (
                fault.kind == "rollback"
                and max(0, fault.at_s - fault.rollback_s) <= now < fault.at_s
            ):
                self._take_snapshots(index)  # The disks have not changed while this host was down.

    def skip_idle_time(self, until_s: float) -> None:
        """Apply the faults before `until_s` to the disks. All nodes have ended."""
        self._driver = _IdleDriver()
        self.lost_ids &= self._destroyed_ids  # The other tablets start again.
        self.advance(math.nextafter(until_s, -math.inf))

    def is_down(self, node_id: int) -> bool:
        return node_id in self._down_ids or node_id in self.lost_ids

    def list_candidates(self, fault: Fault) -> set[int]:
        """Return the nodes that `fault` could hit now, whatever its target."""
        candidates = set(self._mission.node_ids) - self._drawn_lost_ids
        if fault.kind != "partition":
            candidates -= self._unstarted_ids
        if fault.kind not in LINK_FAULT_KINDS:
            candidates -= self._down_ids
        if fault.kind == "pause":
            candidates -= self._pause_indices.keys()
        return candidates

    def crash_node(self, node_id: int, restart_s: float) -> None:
        """Kill a running node, and start it again at `restart_s` unless it is lost by then."""
        self._pause_indices.pop(node_id, None)
        self._down_ids.add(node_id)
        self._schedule(restart_s, partial(self._restart_node, node_id))
        if node_id in self._local_ids and node_id not in self.lost_ids:
            self._driver.kill_node(node_id)
            self._mission.get_handover_path(node_id).unlink(missing_ok=True)

    def list_unreached_faults(self) -> list[FaultRecord]:
        begun = {record.index for record in self.records}
        indices = {
            e.fault_index: i for i, e in enumerate(self._events) if e.fault_index not in begun
        }
        return [
            self._create_record(i, [], "the run ended before it began") for i in indices.values()
        ]

    def close(self) -> None:
        """Delete the snapshots of `rollback` faults that never began."""
        for index in range(len(self._events)):
            self._delete_snapshots(index)

    def _schedule(self, t: float, action: Callable[[], None]) -> None:
        heappush(self._actions, (t, next(self._sequence), action))

    def _join_sortie(self, sortie: Sortie) -> None:
        self._mission.record_joined_sortie(sortie.number)
        for node_id in self._mission.plan.tablet_ids:
            self._reload_plan(node_id, sortie.launch_s)

    def _reload_plan(self, node_id: int, now: float) -> None:
        """A tablet restarts with the new plan, as soon as it runs."""
        if node_id in self._pause_indices:
            self._schedule(now + 1, partial(self._reload_plan, node_id, now + 1))
        elif not self.is_down(node_id):
            self.crash_node(node_id, now)

    def _shut_down_drone(self, node_id: int) -> None:
        mission, is_running = self._mission, not self.is_down(node_id)
        self.lost_ids.add(node_id)
        self._drawn_lost_ids.add(node_id)
        if node_id in self._destroyed_ids:
            return
        self._destroyed_ids.add(node_id)
        self._pause_indices.pop(node_id, None)
        if is_running and node_id in self._local_ids:
            self._driver.kill_node(node_id)
        if node_id in self._hosted_ids:
            name, t = mission.names[node_id], mission.plan.get_radio_end_s(node_id)
            world, own_id = mission.locate_drone(node_id)
            entrance = find_landing_entrance(world, mission.directory, own_id, name, t)
            self.shutdowns.append(ShutdownRecord(name, t, entrance))
            directory = mission.directory.get_node_directory(name)
            if entrance is None and directory.exists():
                if mission.get_database_path(node_id).exists():
                    self._lost_logs.save_logs(name)
                    write_shutdown(mission.directory, self.shutdowns[-1])
                _remove_directory(directory)

    def _begin_fault(self, index: int) -> None:
        mission = self._mission
        fault_index, fault = event = self._events[index]
        if fault.kind == "collapse":  # The world is a function of time, and needs no call.
            floors = f"floors {list(fault.floors)}" if fault.floors else "all floors"
            note = f"slabs fell on {floors}, and later scores are against the changed building"
            self.records.append(self._create_record(index, [], note))
            return
        end_s = fault.at_s + fault.duration_s
        down_ids = self._down_ids | self._drawn_lost_ids
        loads = {n: load for n, load in self._get_leader_loads().items() if n not in down_ids}
        earlier = [record for record in self.records if record.index == fault_index]
        hit_names = {name for record in earlier for name in record.nodes}
        candidates = {n for n in self.list_candidates(fault) if mission.names[n] not in hit_names}
        nodes = select_targets(mission, event, candidates, loads)
        note = ""
        if is_counted(fault) and len(nodes) < fault.count:
            total_count = mission.scenario.faults[fault_index].count
            note = f"count is {total_count}, but {len(hit_names) + len(nodes)} nodes matched"
        self.records.append(self._create_record(index, nodes, note))
        if fault.kind in LINK_FAULT_KINDS:
            self._driver.add_link_fault(LinkFault(fault, frozenset(nodes)))
        elif fault.kind == "pause":
            self._pause_nodes(index, nodes, end_s)
        else:
            self._kill_nodes(index, nodes, end_s)

    def _create_record(self, index: int, nodes: list[int], note: str) -> FaultRecord:
        fault_index, fault = self._events[index]
        duration_s = 0 if fault.kind == "collapse" else fault.duration_s
        return FaultRecord(
            index=fault_index,
            kind=fault.kind,
            target=fault.target,
            at_s=fault.at_s,
            end_s=None if fault.kind == "destroy" else fault.at_s + duration_s,
            nodes=tuple(self._mission.names[node_id] for node_id in nodes),
            note=note,
        )

    def _pause_nodes(self, index: int, nodes: list[int], end_s: float) -> None:
        for node_id in nodes:
            self._pause_indices[node_id] = index
            if node_id in self._local_ids and node_id not in self.lost_ids:
                self._driver.pause_node(node_id, end_s)
            self._schedule(end_s, partial(self._resume_node, index, node_id))

    def _resume_node(self, index: int, node_id: int) -> None:
        if self._pause_indices.get(node_id) == index:
            del self._pause_indices[node_id]
            if node_id in self._local_ids and node_id not in self.lost_ids:
                self._driver.resume_node(node_id)

    def _kill_nodes(self, index: int, nodes: list[int], end_s: float) -> None:
        for node_id in nodes:
            has_disk = node_id in self._local_ids and node_id not in self._destroyed_ids
            self.crash_node(node_id, end_s)
            if self._events[index].fault.kind == "destroy":
                self.lost_ids.add(node_id)
                self._drawn_lost_ids.add(node_id)
                self._destroyed_ids.add(node_id)
            if has_disk:
                self._damage_disk(index, node_id)
        self._delete_snapshots(index)

    def _restart_node(self, node_id: int) -> None:
        self._down_ids.discard(node_id)
        self._unstarted_ids.discard(node_id)
        if node_id in self._local_ids and node_id not in self.lost_ids:
            self._driver.start_node(node_id)

    def _damage_disk(self, index: int, node_id: int) -> None:
        kind = self._events[index].fault.kind
        database_path = self._mission.get_database_path(node_id)
        directory = database_path.parent
        if kind != "crash":
            if node_id in self._mission.plan.tablet_ids:
                self._lost_logs.save_archives(self._mission.names[node_id])
                save_lost_map(
                    self._mission.directory,
                    self._mission.names[node_id],
                    self._events[index].fault.at_s,
                )
            _remove_directory(directory)
        if kind in ("wipe", "rollback"):
            directory.mkdir()
        snapshot_path = self._get_snapshot_path(index, node_id)
        if kind == "rollback" and snapshot_path.exists():
            snapshot_path.rename(database_path)
            for path in list_node_files(snapshot_path):
                path.rename(database_path.with_suffix(path.suffix))

    def _take_snapshots(self, index: int) -> None:
        """Copy every disk, since the targets are drawn only when the fault begins."""
        for node_id in self._mission.filter_disk_owners(self._local_ids):
            database_path = self._mission.get_database_path(node_id)
            snapshot_path = self._get_snapshot_path(index, node_id)
            if database_path.exists() and not snapshot_path.exists():
                copy_database(database_path, snapshot_path)
                for path in list_node_files(database_path):
                    shutil.copy(path, snapshot_path.with_suffix(path.suffix))

    def _delete_snapshots(self, index: int) -> None:
        for node_id in self._mission.filter_disk_owners(self._local_ids):
            snapshot_path = self._get_snapshot_path(index, node_id)
            for path in snapshot_path, *list_node_files(snapshot_path):
                path.unlink(missing_ok=True)

    def _get_snapshot_path(self, index: int, node_id: int) -> Path:
        return self._mission.directory.path / f"snapshot-{index}-{node_id}.sqlite"


def _remove_directory(directory: Path) -> None:
    # A reader, such as the scorer, creates SQLite's WAL file under the old name.
    shutil.rmtree(directory.rename(directory.with_suffix(".removed")))
