"""The hosts file of `tilemesh plan`."""

import re
from pathlib import Path
from typing import Final

import msgspec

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
