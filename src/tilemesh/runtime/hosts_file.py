"""The hosts file of `tilemesh plan`, and the assignment of nodes to hosts."""

import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.placement import plan_shards
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.text_files import read_text_file

DEFAULT_BASE_PORT: Final = 20_000
_MAX_FILE_CHARACTERS: Final = 1_000_000
_LINE: Final = re.compile(r"([\w.-]+)(?::(\d{1,5}))?(?:\s+([\w.-]+))?", re.ASCII)


class Host(msgspec.Struct, frozen=True):
    address: str
    """The name or IPv4 address at which the other hosts reach this one."""
    base_port: int
    """A node's UDP port is this plus its id."""
    bind_address: str


def read_hosts(path: Path, node_count: int) -> list[Host]:
    """Parse lines of `ADDRESS[:BASE_PORT] [BIND_ADDRESS]`; `#` starts a comment."""
    hosts = []
    for line_number, line in enumerate(read_text_file(path, _MAX_FILE_CHARACTERS).split("\n"), 1):
        if not (entry := line.partition("#")[0].strip()):
            continue
        match = _LINE.fullmatch(entry)
        if match is None:
            raise ScenarioError(
                f"{path}, line {line_number}: expected ADDRESS[:BASE_PORT] [BIND_ADDRESS] "
                f"with host names or IPv4 addresses, got {entry!r}"
            )
        address, port, bind_address = match.groups()
        base_port = DEFAULT_BASE_PORT if port is None else int(port)
        if not 1 <= base_port <= 65_536 - node_count:
            raise ScenarioError(
                f"{path}, line {line_number}: {node_count} nodes need a base port "
                f"from 1 to {65_536 - node_count}, got {base_port}"
            )
        hosts.append(Host(address, base_port, bind_address or address))
    if not 1 <= len(hosts) <= node_count:
        raise ScenarioError(f"{path} lists {len(hosts)} hosts; expected 1 to {node_count}")
    return hosts


def assign_hosts(plan: MissionPlan, host_count: int) -> list[int]:
    """Return each node's host index. The tablet is on host 0, and host loads are even."""
    node_hosts = [0, *_color_replicas(plan, host_count).values()]
    node_counts = Counter(node_hosts)
    for _ in range(plan.drone_count - plan.replica_count):
        host = min(range(host_count), key=node_counts.__getitem__)
        node_counts[host] += 1
        node_hosts.append(host)
    return node_hosts


def list_colocated_shards(plan: MissionPlan, node_hosts: Sequence[int]) -> list[int]:
    """Return the shards that have two initial members on one host."""
    return [
        shard
        for shard, members in enumerate(plan_shards(plan).members)
        if len({node_hosts[member] for member in members}) < len(members)
    ]


def _color_replicas(plan: MissionPlan, host_count: int) -> dict[int, int]:
    """Colour the graph of replicas that share a shard, the most constrained replica first."""
    peers: dict[int, set[int]] = {replica: set() for replica in range(1, len(plan.stations))}
    for members in plan_shards(plan).members:
        for member in members:
            peers[member] |= set(members) - {member}
    hosts: dict[int, int] = {}
    while len(hosts) < len(peers):
        replica = max(
            peers.keys() - hosts.keys(),
            key=lambda r: (len({hosts[p] for p in peers[r] if p in hosts}), len(peers[r]), -r),
        )
        conflict_counts = Counter(hosts[peer] for peer in peers[replica] if peer in hosts)
        loads = Counter([0, *hosts.values()])
        hosts[replica] = min(range(host_count), key=lambda h: (conflict_counts[h], loads[h]))
    return dict(sorted(hosts.items()))
