"""The layout of a run directory, and its readers.

A directory that holds a run is never overwritten. Readers of the line files ignore an
incomplete last line, so they are safe during a run and after a crash.
"""

import glob
import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from itertools import count, takewhile
from pathlib import Path
from typing import Annotated, Any, Final, TypeVar

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.site_plan import join_plans
from tilemesh.runtime.disk import connect_read_only
from tilemesh.runtime.json_files import (
    read_format_version,
    read_json,
    read_versioned_json,
    write_checked_json,
    write_json,
)
from tilemesh.runtime.records import FORMAT_VERSION, RunRecord, Telemetry
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario

DATABASE_NAME: Final = "node.sqlite"
MISSION_STAMP_PREFIX: Final = "mission-"
"""With the site id, the name of an empty file in each directory that a planned node writes to.

A plan that is copied over the directory replaces the databases, but leaves these files.
"""
_RUN_ENTRIES: Final = (
    "scenario.json",
    "plan.json",
    "run.json",
    "report.json",
    "nodes",
    "history",
    "telemetry",
    "flights",
    "trajectories",
    "sorties",
)

_PLAN_FORMAT_VERSION: Final = 6

_T = TypeVar("_T")


class _PlanVersion1(msgspec.Struct):
    stations: Annotated[list[tuple[Vector, float]], msgspec.Meta(min_length=1)]
    """The position and landing time of the tablet and of each replica."""


class RunDirectory:
    """Paths and readers. Missing or damaged files raise `ScenarioError`."""

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()

    def check_unused(self) -> None:
        """Raise `ScenarioError` unless `create` may use this path."""
        if self.path.exists() and not self.path.is_dir():
            raise ScenarioError(f"output directory {self.path} is a file")
        for name in _RUN_ENTRIES:
            if (self.path / name).exists():
                raise ScenarioError(
                    f"output directory {self.path} already holds a run ({name} exists); "
                    "choose another directory"
                )

    def create(self, scenario: Scenario, plan: MissionPlan) -> None:
        self.check_unused()
        try:
            # mkdir is atomic, so only one of two concurrent runs gets the directory.
            for name in ("nodes", "history", "telemetry", "flights"):
                (self.path / name).mkdir(parents=True)
        except OSError as error:
            raise ScenarioError(f"cannot create output directory {self.path}: {error}") from error
        write_json(self.path / "scenario.json", scenario)
        self.write_plan(plan)

    def write_plan(self, plan: MissionPlan) -> None:
        path = self._get_plan_path(plan.sortie.number)
        path.parent.mkdir(exist_ok=True)
        path.touch(mode=0o600)  # It holds the mission key.
        plan = msgspec.structs.replace(plan, earlier_plans=())
        document = {"format_version": _PLAN_FORMAT_VERSION, **msgspec.to_builtins(plan)}
        del document["joined"], document["earlier_plans"]  # Those sorties have their own files.
        write_checked_json(path, document)

    def _get_plan_path(self, sortie: int) -> Path:
        return self.path / (f"sorties/plan-{sortie}.json" if sortie else "plan.json")

    def get_node_directory(self, name: str) -> Path:
        return self.path / "nodes" / name

    def get_database_path(self, name: str) -> Path:
        """The file does not exist for a scout or a destroyed node."""
        return self.get_node_directory(name) / DATABASE_NAME

    def get_history_path(self, name: str) -> Path:
        return self.path / "history" / f"{name}.jsonl"

    def get_telemetry_path(self, name: str) -> Path:
        return self.path / "telemetry" / f"{name}.jsonl"

    def get_flight_log_path(self, name: str) -> Path:
        return self.path / "flights" / f"{name}.jsonl"

    def get_pose_log_path(self, name: str) -> Path:
        """The file exists only for a drone on the hardware API."""
        return self.path / "flights" / f"{name}.csv"

    def get_trajectory_path(self, name: str) -> Path:
        return self.path / "trajectories" / f"{name}.csv"

    def open_database(self, name: str) -> sqlite3.Connection:
        """Open the committed state of a node's disk read-only. The caller closes it."""
        return connect_read_only(self.get_database_path(name))

    @contextmanager
    def open_databases(self, names: Mapping[int, str]) -> Iterator[dict[int, sqlite3.Connection]]:
        """Open the disks that exist of the nodes in `names`, by node id."""
        with ExitStack() as stack:
            yield {
                node_id: stack.enter_context(closing(self.open_database(name)))
                for node_id, name in names.items()
                if self.get_database_path(name).exists()
            }

    def is_remote(self, name: str) -> bool:
        """Each host of a planned mission has the launch disks of all nodes, but runs its own."""
        return (self.path / "configs").is_dir() and not self.get_telemetry_path(name).exists()

    def read_scenario(self) -> Scenario:
        return read_json(self.path / "scenario.json", Scenario)

    def read_plan(self) -> MissionPlan:
        """Covers all sorties so far. Refuses a directory that has files of another mission."""
        path = self.path / "plan.json"
        plan = read_versioned_json(path, MissionPlan, _PLAN_FORMAT_VERSION, _upgrade_plan)
        if foreign_path := next(self._find_foreign_files(plan), None):
            raise ScenarioError(
                f"{self.path} has the plan of mission {plan.mission_id}, but also files of another "
                f"mission, such as {foreign_path.relative_to(self.path)}. Move the directory "
                "elsewhere, and copy the planned one to this host again"
            )
        paths = takewhile(Path.exists, map(self._get_plan_path, count(1)))
        plans = [plan]
        for later_path in paths:
            plans.append(_read_later_plan(later_path, plans))
        return join_plans(plans)

    def read_current_plan(self) -> MissionPlan:
        """Return the plan that nodes fly now: that of the last logs, with the joined sorties."""
        return self.read_plan().list_logged_sorties()[-1]

    def stamp_plan(self, plan: MissionPlan) -> None:
        """Record that each node of `plan` stamps a directory before it writes to it."""
        (self.path / f"{MISSION_STAMP_PREFIX}{plan.site_id}").touch()

    def has_stamped_plan(self, plan: MissionPlan) -> bool:
        return (self.path / f"{MISSION_STAMP_PREFIX}{plan.site_id}").exists()

    def get_node_stamp_path(self, plan: MissionPlan, name: str) -> Path:
        """An empty file that precedes the node's first record, and is locked while it runs."""
        return self.path / "telemetry" / f"{MISSION_STAMP_PREFIX}{plan.site_id}-{name}"

    def _find_foreign_files(self, plan: MissionPlan) -> Iterator[Path]:
        own_stamp = f"{MISSION_STAMP_PREFIX}{plan.site_id}"
        for pattern in ("history", "telemetry", "flights", "results", "nodes/*"):
            # Unlike `Path.glob`, this skips a directory that another node is setting aside.
            names = glob.iglob(f"{pattern}/{MISSION_STAMP_PREFIX}*", root_dir=self.path)  # noqa: PTH207
            stamps = (self.path / name for name in names)
            yield from (stamp for stamp in stamps if not stamp.name.startswith(own_stamp))
        # Only an earlier release leaves telemetry without a stamp in any directory.
        if self.has_stamped_plan(plan) and not any(self.path.glob(f"*/{own_stamp}")):
            yield from self.path.glob("telemetry/*.jsonl")
        elif any(self.path.glob(f"telemetry/{own_stamp}-*")):
            paths = self.path.glob("telemetry/*.jsonl")
            yield from (p for p in paths if not self.get_node_stamp_path(plan, p.stem).exists())

    def read_plan_version(self) -> int:
        return read_format_version(self.path / "plan.json")

    def read_run(self) -> RunRecord:
        return read_versioned_json(self.path / "run.json", RunRecord, FORMAT_VERSION)

    def write_run(self, record: RunRecord) -> None:
        write_json(self.path / "run.json", record)

    def list_clients(self) -> list[str]:
        """Return the names of the nodes that have a history file."""
        return sorted(path.stem for path in (self.path / "history").glob("*.jsonl"))

    def read_history(self, name: str) -> Iterator[dict[str, Any]]:
        """Yield a node's history records in the order in which it made them."""
        return read_records(self.get_history_path(name), dict[str, Any])

    def read_telemetry(self, name: str) -> Iterator[Telemetry]:
        return read_records(self.get_telemetry_path(name), Telemetry)

    def read_final_telemetry(self, name: str) -> list[Telemetry]:
        """Return the last record of each boot of a node. Counters restart at each boot."""
        return list({record.boot: record for record in self.read_telemetry(name)}.values())


def _read_later_plan(path: Path, earlier_plans: list[MissionPlan]) -> MissionPlan:
    """A plan of version 5 may lack `earlier_numbers`."""
    plan = read_versioned_json(path, MissionPlan, _PLAN_FORMAT_VERSION)
    sorties = (earlier.sortie for earlier in earlier_plans)
    numbers = plan.sortie.earlier_numbers or tuple(s.number for s in sorties if s.has_logs)
    sortie = msgspec.structs.replace(plan.sortie, earlier_numbers=numbers)
    return msgspec.structs.replace(plan, sortie=sortie)


def _upgrade_plan(path: Path) -> dict[str, Any]:
    document = read_json(path, dict[str, Any])
    if document.get("format_version") in (3, 4, 5):
        return document
    document |= {"has_floor_shards": False}
    if document.get("format_version") == 2:
        return document
    (entrance, _), *replicas = read_json(path, _PlanVersion1).stations
    return document | {"entrance": entrance, "replica_count": len(replicas)}


def read_complete_lines(path: Path, offset: int = 0) -> list[bytes]:
    """Return the lines from byte `offset` up to a torn tail, without terminators."""
    if not path.exists():
        return []
    with path.open("rb") as file:
        file.seek(offset)
        # After a power cut, blocks that were never written may read as zeros.
        return file.read().partition(b"\0")[0].split(b"\n")[:-1]


def read_records(path: Path, record_type: type[_T]) -> Iterator[_T]:
    decoder = msgspec.json.Decoder(record_type)
    for line_number, line in enumerate(read_complete_lines(path), 1):
        try:
            yield decoder.decode(line)
        except msgspec.DecodeError as error:
            raise ScenarioError(f"{path}, line {line_number}: {error}") from error
