"""Options that both drivers accept."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from tilemesh.protocol.hardware import Disk, Node, Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.records import Telemetry

NodeFactory = Callable[[int, MissionPlan, Platform, float], Node]
"""(node_id, plan, platform, now) -> one boot of a node."""

DiskInitializer = Callable[[int, MissionPlan, Disk], None]
"""(node_id, plan, disk); called before launch for the tablet and each replica."""

Monitor = Callable[[float, Mapping[str, Telemetry]], bool]
"""(mission time, latest telemetry by node name) -> True to end the run now."""

TabletHook = Callable[[Node, Path, Callable[[], float]], Callable[[bool], None] | None]
"""(node, its directory, get_mission_time) -> None, or a function to call when this boot ends.

That function receives whether the mission has ended too.
"""


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    speed: float | None = None
    """Mission seconds per wall second. None: real processes run at the highest speed up to 1
    that the host holds, and the simulator runs as fast as it can."""
    worker_count: int = 1
    """The processes that run a simulation's nodes. With 1, the calling process does."""
    node_factory: NodeFactory | None = None
    """None: `nodes.factory.create_node`."""
    disk_initializer: DiskInitializer | None = None
    """None: `nodes.factory.initialize_node_disk`."""
    monitor: Monitor | None = None
    """Called in the calling process about every mission second."""
    tablet_hook: TabletHook | None = None
    """Called in each tablet's process at each of its boots."""


DEFAULT_OPTIONS: Final = RunOptions()
