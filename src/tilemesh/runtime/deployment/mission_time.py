"""The mission time for commands that run beside a deployment's nodes."""

import time
from contextlib import suppress

from tilemesh.runtime.deployment.deployment import NodeConfig
from tilemesh.runtime.json_files import read_json
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def estimate_mission_time(directory: RunDirectory) -> float | None:
    """Return None without a config, or if this host's clock is before the mission's start."""
    for path in sorted(directory.path.glob("configs/*.json")):
        with suppress(ScenarioError):
            config = read_json(path, NodeConfig)
            mission_s = (time.time() - config.start_unix_s) * config.speed
            return mission_s if mission_s > 0 else None
    return None
