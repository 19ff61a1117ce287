"""The files in `configs/` of a planned directory."""

from pathlib import Path
from typing import Annotated

import msgspec

from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.json_files import read_versioned_json
from tilemesh.runtime.processes.messages import Address
from tilemesh.runtime.records import FORMAT_VERSION
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.staged_update import finish_update
from tilemesh.scenario.errors import ScenarioError


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`configs/NAME.json`, for one node or for all nodes of one host."""

    format_version: int = FORMAT_VERSION
    node_ids: tuple[int, ...]
    key: bytes
    start_unix_s: float
    speed: Annotated[float, msgspec.Meta(gt=0)]
    flight_checksum_m: float
    """Each host plans the flights again; this shows whether it got the same ones."""
    building_digest: str | None = None
    hosts: tuple[Host, ...]
    node_hosts: tuple[int, ...]
    """Each node's index into `hosts`."""


def load_config(path: Path) -> tuple[NodeConfig, RunDirectory]:
    """Return a config and the run directory that contains it, once they prove to match."""
    directory = RunDirectory(path.resolve().parent.parent)
    finish_update(directory.path)
    config = read_versioned_json(path, NodeConfig, FORMAT_VERSION)
    plan = directory.read_current_plan()
    if config.key != plan.key:
        raise ScenarioError(f"{path} and {directory.path}/plan.json are from different plans")
    node_ids, host_indices = plan.node_ids, range(len(config.hosts))
    if not config.node_ids or not set(config.node_ids) <= set(node_ids):
        raise ScenarioError(f"{path}: node_ids must list ids from 0 to {node_ids[-1]}")
    if len(config.node_hosts) != len(node_ids) or not set(config.node_hosts) <= set(host_indices):
        raise ScenarioError(f"{path}: node_hosts must hold {len(node_ids)} indices into hosts")
    return config, directory


def list_addresses(config: NodeConfig) -> list[Address]:
    """Return each node's host name and port."""
    return [
        (config.hosts[index].address, config.hosts[index].base_port + node_id)
        for node_id, index in enumerate(config.node_hosts)
    ]
