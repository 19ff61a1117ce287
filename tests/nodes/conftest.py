import pytest

from tests.nodes.swarm import Swarm


@pytest.fixture
def start_swarm(tmp_path):
    swarms = []

    def start(*overrides):
        swarms.append(Swarm(tmp_path / f"run-{len(swarms)}", *overrides))
        return swarms[-1]

    yield start
    for swarm in swarms:
        swarm.close()
