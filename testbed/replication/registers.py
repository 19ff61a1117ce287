"""Tablets that edit markers through real holders, on a lossy network with random faults.

python -m testbed.replication.registers FIRST_SEED SEED_COUNT [SORTIE_COUNT | recoveries]
"""

import functools
import heapq
import itertools
import math
import random
import sqlite3
import sys
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import msgspec

from testbed.seeding import seed_entropy_sources
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.mission import MissionPlan, Sortie
from tilemesh.replication.registers.client import RegisterClient
from tilemesh.replication.registers.holder import Holder, load_writes
from tilemesh.replication.registers.membership import Candidate, create_initial_configurations
from tilemesh.replication.registers.writes import Registers
from tilemesh.replication.storage.store import REGISTERS
from tilemesh.viewer.annotation_file import Content, Settings
from tilemesh.viewer.annotations import AnnotationStore, DeletedMarkerError
from tilemesh.viewer.marker_numbers import TabletSlot
from tilemesh.viewer.markers import derive_key
from tilemesh.viewer.sortie_coverage import SortieSchedule

TABLET_IDS = (0, 2000)
_STEP_S = 0.5
_CLOSING_DELAY_S = 50
_FAULT_WEIGHTS = {"crash": 1, "wipe": 2, "rollback": 1, "destroy": 1, "tablet": 2, "spare": 1}
_FAULT_WEIGHTS |= {"partition": 2, "heal": 3, "move": 3, "backup": 1, "compound": 2, "swap": 1}


class _Plan(MissionPlan, frozen=True):
    @property
    def tablet_ids(self):
        return TABLET_IDS


def create_plan(replica_count, **fields):
    return _Plan(
        key=b"key",
        grid=TileGrid((0, 0, 0), (1, 1, 1)),
        floor_levels_m=(0,),
        entrance=(0, 0, 0),
        drone_count=replica_count,
        replica_count=replica_count,
        **fields,
    )


class _MemoryFile:
    def __init__(self, writes=(), settings=None):
        self.content = Content(Registers(writes), settings or Settings())

    def create_copy(self):
        settings = msgspec.convert(msgspec.to_builtins(self.content.settings), Settings)
        return _MemoryFile(self.content.registers.writes.values(), settings)

    def read_content(self):
        return self.content

    def was_repaired(self):
        return False

    @contextmanager
    def edit_content(self):
        yield self.content


class Tablet:
    """One boot."""

    def __init__(self, cluster, node_id, file):
        self.node_id, self.file, generator = node_id, file, cluster.random
        self.store = cluster.open_store(node_id, file, generator.getrandbits(32))
        self.store._generator.seed(generator.random())
        self.client = RegisterClient(
            node_id,
            cluster.plan,
            cluster.now,
            generator,
            lambda _, destination, request: cluster.send_message(node_id, destination, request),
            lambda: cluster.list_candidates(node_id),
        )

    def poll(self, now):
        writes, saved_ids, read_at = self.client.state
        stored = self.store.merge_writes(writes.values(), saved_ids, read_at)
        self.client.merge_writes(stored)
        self.client.poll(now)


class Cluster:
    def __init__(self, seed, replica_count=12, loss=0.2, closing_s=math.inf):
        self.schedule = SortieSchedule(closing_s=closing_s)
        self.random, self.plan, self.now = random.Random(seed), create_plan(replica_count), 0.0
        self.loss, self.isolated_ids, self.counts = loss, set(), Counter()
        self.delay_s = 0.0
        self.costs = dict.fromkeys(self.plan.replica_ids, 1.0)
        self.holders, self.databases, self.lost_disk_ids = {}, {}, set()
        self.configurations = set()
        """All that any tablet has known."""
        self.saved_times = {}
        """By write, when a tablet first reported it as saved."""
        self.confirmed_sorties = {}
        """By write, the sortie in which a tablet's file first called it saved."""
        self.has_moved_markers = False
        """Reads may then lack saved writes, as the operator has accepted."""
        self._messages, self._sequence, self._checked_times = [], itertools.count(), {}
        for node_id in self.plan.replica_ids:
            self.start_holder(node_id, self.create_database())
        self.tablets = [Tablet(self, node_id, _MemoryFile()) for node_id in TABLET_IDS]
        self.tablets[0].client.record_launch(self.now)

    @staticmethod
    def create_database(original=None):
        REGISTERS.create(database := sqlite3.connect(":memory:", isolation_level=None))
        if original:
            original.backup(database)
        return database

    def create_launch_database(self, node_id):
        database = self.create_database()
        if node_id in create_initial_configurations(self.plan)[0].members:
            load_writes(database, ())
        return database

    def open_store(self, node_id, file, boot_id=None):
        """Without `boot_id`, as `tilemesh view` does."""
        tablet = TabletSlot(TABLET_IDS.index(node_id), len(TABLET_IDS))
        store = AnnotationStore(Path(), None, boot_id, self.schedule, tablet)
        store._file = file
        return store

    def start_holder(self, node_id, database):
        context = SimpleNamespace(
            node_id=node_id,
            plan=self.plan,
            nonce=self.random.getrandbits(32),
            database=database,
            charge_operations=lambda _: None,
            send_message=lambda destination, message, *_, **__: self.send_message(
                node_id, destination, message
            ),
        )
        self.holders[node_id], self.databases[node_id] = Holder(context, self.now), database

    def start_sortie(self, closing_s, files, delay_s=0):
        """New holders start empty, and each tablet restarts with its item of `files`.

        All are switched on `delay_s` before the launch.
        """
        number, earlier_numbers, *_ = self.schedule
        sortie = Sortie(number + 1, self.now + delay_s, earlier_numbers=(*earlier_numbers, number))
        self.plan = create_plan(self.plan.replica_count, sortie=sortie)
        self.schedule = SortieSchedule(
            sortie.number, sortie.earlier_numbers, closing_s, sortie.start_s
        )
        self.saved_times, self.configurations, self.lost_disk_ids = {}, set(), set()
        self._messages, self.isolated_ids = [], set()
        for node_id in self.plan.replica_ids:
            self.start_holder(node_id, self.create_launch_database(node_id))
        self.tablets = [Tablet(self, n, file) for n, file in zip(TABLET_IDS, files, strict=True)]

    def restart_tablet(self, index, file=None):
        """Without `file`, its disk is empty."""
        self.tablets[index] = Tablet(self, self.tablets[index].node_id, file or _MemoryFile())

    def list_candidates(self, tablet_id):
        return [
            Candidate(node_id, node_id % 3, self.costs[node_id])
            for node_id in self.holders
            if self._is_connected(tablet_id, node_id)
        ]

    def _is_connected(self, first_id, second_id):
        return (first_id in self.isolated_ids) == (second_id in self.isolated_ids)

    def send_message(self, source, destination, message):
        self.counts["bytes"] += len(data := msgspec.msgpack.encode(message))
        while self._is_connected(source, destination) and self.random.random() >= self.loss:
            is_late = self.random.random() < self.loss / 10
            at_s = self.now + self.delay_s + self.random.uniform(0, 40 if is_late else 0.5)
            copy = msgspec.msgpack.decode(data, type=type(message))
            heapq.heappush(self._messages, (at_s, next(self._sequence), source, destination, copy))
            if self.random.random() >= self.loss / 2:  # Otherwise it is duplicated.
                break

    def run_for(self, duration_s):
        for _ in range(round(duration_s / _STEP_S)):
            end_s = self.now + _STEP_S
            while self._messages and self._messages[0][0] <= end_s:
                self.now, _, source, destination, message = heapq.heappop(self._messages)
                if holder := self.holders.get(destination):
                    holder.handle_request(self.now, source, message, can_store=True)
                for tablet in self.tablets:
                    if tablet.node_id == destination:
                        tablet.client.handle_message(self.now, source, message)
            self.now = end_s
            for holder in self.holders.values():
                holder.run_timer(self.now)
            for tablet in self.tablets:
                tablet.poll(self.now)
                self._check_read(tablet)
                self._check_earlier_sorties(tablet)
            self.lost_disk_ids -= {n for n, holder in self.holders.items() if holder._is_verified}

    def _check_read(self, tablet):
        """A complete read has every write that was saved before it, or a superseding one."""
        writes, saved_ids, read_at = tablet.client.state
        self.configurations.update(tablet.client.configurations)
        for write_id in saved_ids:
            self.saved_times.setdefault(writes[write_id], self.now)
        checked_at, self._checked_times[tablet] = self._checked_times.get(tablet, -1), read_at
        for write, saved_at in self.saved_times.items():
            if checked_at <= saved_at < read_at and not self.has_moved_markers:
                siblings = tablet.client.registers.get_siblings(write.key).values()
                assert any(w == write or w.supersedes(write) for w in siblings), "incomplete read"

    def _check_earlier_sorties(self, tablet):
        """A tablet has every write that was confirmed in a sortie that it does not name missing."""
        registers, settings, _ = tablet.file.content
        for write_id in settings.saved_ids:
            self.confirmed_sorties.setdefault(registers.writes[write_id], self.schedule.number)
        if not self.schedule.number:
            return
        missing_numbers = tablet.store.read_marker_list().missing_sorties
        self.counts["partial" if missing_numbers else "complete"] += 1
        for write, number in self.confirmed_sorties.items():
            if number < self.schedule.number and number not in missing_numbers:
                siblings = registers.get_siblings(write.key).values()
                assert any(w == write or w.supersedes(write) for w in siblings), "missed sortie"

    def can_fail(self, node_id, *, loses_disk, is_destroyed):
        """A majority keeps its disks. If one is destroyed, a majority must also keep running."""
        lost_disk_ids = self.lost_disk_ids | ({node_id} if loses_disk else set())
        installed = max(tablet.client.configurations[0] for tablet in self.tablets)
        for configuration in self.configurations:
            members = set(configuration.members)
            destroyed_ids = members - self.holders.keys() | ({node_id} if is_destroyed else set())
            restarted_ids = {n for n, h in self.holders.items() if not h._is_verified} | {node_id}
            failed_ids = lost_disk_ids
            if configuration >= installed and members & destroyed_ids:
                failed_ids = destroyed_ids | restarted_ids
            if node_id in members and 2 * len(members & failed_ids) >= len(members):
                return False
        return True


class _Workload:
    def __init__(self, cluster):
        self.cluster, self.random = cluster, cluster.random
        self.text_writes, self.replacing_writes = {}, {}
        """By text, the writes that have stored it, and those whose author has replaced it."""
        self._number_keys, self._revision_texts, self._creations = {}, {}, []
        self._old_databases, self._old_files = {}, [_MemoryFile()]
        self._key_ids, self._key_numbers, self._first_numbers = {}, {}, {}
        self._unrelated_keys = set()
        """Of the markers that a client has added on two disks, without naming the number."""

    def write_marker(self):
        store = self.random.choice(self.cluster.tablets).store
        text, previous = f"<{self.cluster.now}>", set(store.read_writes().values())
        markers, replaced_texts = store.read_markers(), []
        action = self.random.choice(["add", "retry", "edit", "edit", "edit", "delete"])
        if action in ("add", "retry") or not markers:
            if action == "retry" and self._creations:
                text = self.random.choice(self._creations[-3:])
            self._creations.append(text)
            self._add_marker(store, text)
        else:
            marker = self.random.choice(markers[-3:])
            replaced_texts = [version.text for version in marker.list_versions()]
            self.cluster.counts["conflicts"] += bool(marker.conflicts)
            if action == "delete":
                text = None
                store.delete_marker(marker.id, marker.revision, resolves_conflicts=True)
            else:
                store.update_marker(marker.id, marker.revision, resolves_conflicts=True, text=text)
        writes = set(store.read_writes().values()) - previous
        self.text_writes.setdefault(text, set()).update(writes)
        for replaced_text in replaced_texts:
            self.replacing_writes.setdefault(replaced_text, set()).update(writes)

    def _add_marker(self, store, text):
        """Half of the repetitions name the number of the first attempt, as the page's do."""
        key, is_named = derive_key(text), self.random.random() < 0.5
        number = self._first_numbers.get(key) if is_named else None
        is_new = not any(write.key == key for write in store.read_writes().values())
        with suppress(DeletedMarkerError):
            marker = store.add_marker(
                self.cluster.now, 0, (1, 1, 0), "victim", text, text, number=number
            )
            if is_new and self._first_numbers.setdefault(key, marker.number) != marker.number:
                self._unrelated_keys.add(key)

    def add_viewed_markers(self):
        """Between sorties, each tablet takes markers without a node."""
        for tablet in self.cluster.tablets[: len(TABLET_IDS)]:
            if tablet.client.state.read_at >= self.cluster.schedule.closing_s:
                store = self.cluster.open_store(tablet.node_id, tablet.file)
                for index in range(self.random.randrange(3)):
                    self._add_marker(store, f"<{self.cluster.now} {tablet.node_id} {index}>")
                    self.cluster.counts["viewed"] += 1
        self.check_identities()

    def move_markers(self):
        """Approve each recovery that a tablet offers."""
        for tablet in self.cluster.tablets:
            recovery_id = tablet.client.recovery_id
            if recovery_id is not None and recovery_id not in tablet.client.approved_ids:
                tablet.store.add_recovery_id(recovery_id, replaces_holders=True)
                tablet.client.approved_ids = tablet.store.read_recovery_ids()
                self.cluster.has_moved_markers = True
                self.cluster.counts["recoveries"] += 1

    def check_identities(self):
        """No id or number names two markers, and no revision two states of one.

        A marker keeps its id, and once it is saved also its number.
        """
        for tablet in self.cluster.tablets:
            for entry in tablet.store._list_entries(tablet.file.content):
                for number in entry.ids:
                    assert self._number_keys.setdefault(number, entry.key) == entry.key, "number"
                if marker := entry.marker:
                    assert self._key_ids.setdefault(entry.key, marker.id) == marker.id, "other id"
                    if marker.is_saved and marker.number and entry.key not in self._unrelated_keys:
                        number = self._key_numbers.setdefault(entry.key, marker.number)
                        assert number == marker.number, "other number"
                    texts = {version.text for version in marker.list_versions()}
                    name = entry.key, marker.revision
                    assert self._revision_texts.setdefault(name, texts) == texts, "revision"

    def run_for(self, duration_s, fault_rate=0.2):
        for _ in range(duration_s):
            if self.random.random() < fault_rate:
                self.inject_fault()
            if self.random.random() < 0.4:
                self.write_marker()
            self.cluster.run_for(1)
            self.check_identities()

    def start_sortie(self, closing_s):
        """A tablet may have lost its disk since the last one, or have an old copy of it."""
        files = [
            self.random.choices(
                (tablet.file, _MemoryFile(), self.random.choice(self._old_files)), (4, 1, 1)
            )[0].create_copy()
            for tablet in self.cluster.tablets[: len(TABLET_IDS)]
        ]
        self.cluster.start_sortie(closing_s, files, self.random.choice((0, 10)))
        self._old_databases = {
            n: Cluster.create_database(d) for n, d in self.cluster.databases.items()
        }

    def inject_fault(self, kind=None):
        cluster, generator = self.cluster, self.random
        members = generator.choice(cluster.tablets).client.configurations[-1].members
        kind = kind or generator.choices(list(_FAULT_WEIGHTS), list(_FAULT_WEIGHTS.values()))[0]
        if kind == "compound":
            for part in ("wipe", "tablet", "partition"):
                self.inject_fault(part)
        elif kind == "swap":
            self._swap_quorum(generator.sample(members, len(members)))
        elif kind in ("crash", "wipe", "rollback", "destroy"):
            for node_id in generator.sample(members, min(len(members), generator.randint(1, 3))):
                self._fail_holder(node_id, kind)
        elif kind == "tablet":
            index = generator.randrange(len(cluster.tablets))
            files = None, cluster.tablets[index].file, generator.choice(self._old_files)
            file = generator.choice(files)
            cluster.restart_tablet(index, file and file.create_copy())
        elif kind == "spare":  # It has the first tablet's id, and runs at the same time.
            cluster.tablets[2:] = [Tablet(cluster, TABLET_IDS[0], _MemoryFile())]
        elif kind == "partition":
            node_ids = [*cluster.plan.replica_ids, *TABLET_IDS]
            cluster.isolated_ids = {n for n in node_ids if generator.random() < 0.45}
        elif kind == "heal":
            cluster.isolated_ids = set()
        elif kind == "move":
            cluster.costs = {node_id: generator.uniform(1, 12) for node_id in cluster.costs}
        else:
            self._old_files += [tablet.file.create_copy() for tablet in cluster.tablets]
            self._old_databases = {
                n: Cluster.create_database(d) for n, d in cluster.databases.items()
            }

    def _swap_quorum(self, members):
        """Write on a bare majority, and then let a new tablet reach only one of those, wiped."""
        cluster, middle = self.cluster, len(members) // 2
        cluster.isolated_ids = set(members[:middle])
        self.write_marker()
        cluster.run_for(3)
        self._fail_holder(members[middle], "wipe")
        cluster.isolated_ids = {*members[middle + 1 :], TABLET_IDS[1]}
        cluster.restart_tablet(0)

    def _fail_holder(self, node_id, kind):
        cluster, loses_disk = self.cluster, kind in ("wipe", "rollback")
        if node_id in cluster.holders and cluster.can_fail(
            node_id, loses_disk=loses_disk, is_destroyed=kind == "destroy"
        ):
            cluster.counts[kind] += 1
            if kind == "destroy":
                del cluster.holders[node_id]
            elif loses_disk:
                original = self._old_databases.get(node_id) if kind == "rollback" else None
                cluster.start_holder(node_id, Cluster.create_database(original))
                cluster.lost_disk_ids.add(node_id)
            else:
                cluster.start_holder(node_id, cluster.databases[node_id])


def run_random_mission(seed, duration_s=240):
    """Raise `AssertionError` for a broken promise, and return how often each event occurred."""
    workload = _Workload(cluster := Cluster(seed))
    cluster.run_for(6)
    workload.run_for(duration_s)
    cluster.isolated_ids = set()
    cluster.run_for(90)
    workload.check_identities()
    markers = cluster.tablets[0].store.read_markers()
    for tablet in cluster.tablets:
        assert tablet.store.read_markers() == markers, "diverged"
        assert all(m.is_saved and m.number for m in tablet.store.read_markers()), "still pending"
    texts = {version.text for marker in markers for version in marker.list_versions()}
    for text, writes in workload.text_writes.items():
        replacing_writes = workload.replacing_writes.get(text, set())
        if text and writes & cluster.saved_times.keys() and not replacing_writes:
            assert text in texts, f"saved text {text} is lost"
        if replacing_writes & cluster.saved_times.keys():
            assert text not in texts, f"replaced text {text} has returned"
    cluster.counts["epochs"] = max(cluster.configurations).epoch
    cluster.counts["saved"] = len(cluster.saved_times)
    return cluster.counts


def run_random_incident(seed, sortie_count=3):
    """Like `run_random_mission`, over sorties whose radios stop around their closing times."""
    workload = _Workload(cluster := Cluster(seed, closing_s=_CLOSING_DELAY_S))
    for _ in range(sortie_count - 1):
        duration_s = _CLOSING_DELAY_S + cluster.random.randint(-5, 30)
        workload.run_for(duration_s, cluster.random.choice((0.01, 0.05, 0.2)))
        workload.add_viewed_markers()
        workload.start_sortie(cluster.now + _CLOSING_DELAY_S)
    workload.run_for(_CLOSING_DELAY_S, 0.05)
    cluster.isolated_ids = set()
    cluster.run_for(90)
    coverages = [tablet.store.read_marker_list().missing_sorties for tablet in cluster.tablets]
    assert all(numbers == coverages[0] for numbers in coverages), "warning was not withdrawn"
    cluster.counts["covered"] = sortie_count - 1 - len(coverages[0])
    return cluster.counts


def run_random_recoveries(seed):
    """Tablets lose their disks in long partitions, and the operator moves the markers."""
    workload = _Workload(cluster := Cluster(seed))
    workload.run_for(30, 0)
    for _ in range(3):
        workload.inject_fault("partition")
        index = cluster.random.randrange(len(TABLET_IDS))
        if cluster.random.random() < 0.5:  # The tablet hears no holder and no other tablet.
            members = cluster.tablets[index].client.configurations[-1].members
            cluster.isolated_ids = {*members, TABLET_IDS[1 - index]}
        cluster.restart_tablet(index)
        for _ in range(20):
            workload.run_for(5, 0)
            workload.move_markers()
    cluster.isolated_ids = set()
    workload.run_for(30, 0)
    return cluster.counts


def main():
    first_seed, seed_count = map(int, sys.argv[1:3])
    run_seed = run_random_mission
    if sys.argv[3:] == ["recoveries"]:
        run_seed = run_random_recoveries
    elif sys.argv[3:]:
        run_seed = functools.partial(run_random_incident, sortie_count=int(sys.argv[3]))
    counts = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        seed_entropy_sources(seed)
        try:
            counts += run_seed(seed)
        except AssertionError as error:
            counts["failures"] += 1
            print(f"seed {seed}: {error}")
    print(dict(counts))
    return bool(counts["failures"])


if __name__ == "__main__":
    sys.exit(main())
