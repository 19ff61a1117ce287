"""The hosts file of `tilemesh plan`."""

import re
from collections import Counter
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
    hosts: list[Host] = []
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
        if (host := Host(address.lower(), base_port, (bind_address or address).lower())) in hosts:
            raise ScenarioError(
                f"{path}, line {line_number}: {entry!r} repeats an earlier line; each line counts "
                "as a separate computer for the copies of a delta"
            )
        hosts.append(host)
    if not 1 <= len(hosts) <= node_count:
        raise ScenarioError(f"{path} lists {len(hosts)} hosts; expected 1 to {node_count}")
    return hosts


def list_address_warnings(hosts: list[Host]) -> list[str]:
    """Only behind NAT do several computers share an address."""
    return [
        f"{count} hosts have the address {address}; if they are one computer, its loss can take "
        "every copy of a delta, so list it once"
        for address, count in Counter(host.address for host in hosts).items()
        if count > 1
    ]
