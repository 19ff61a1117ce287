"""Changes the system clock of a host, and checks its ports."""

import json

from tilemesh.runtime.processes.launcher import bind_socket
from tilemesh.scenario.errors import ScenarioError


def advance_system_clock(config_path, offset_s):
    """A host uses its system clock only as a difference from `start_unix_s`."""
    config = json.loads(config_path.read_text())
    config_path.write_text(json.dumps(config | {"start_unix_s": config["start_unix_s"] - offset_s}))


def are_ports_free(config):
    """The nodes of a killed host may outlive its command by a moment."""
    host = config.hosts[0]
    try:
        for node_id in config.node_ids:
            bind_socket((host.bind_address, host.base_port + node_id)).close()
    except ScenarioError:
        return False
    return True
