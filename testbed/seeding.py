"""A pytest plugin that replaces the entropy and the Unix time that reach simulated nodes.

It affects only this process. Tokens and ports stay random. `TILEMESH_TEST_SEED=N` selects
other values, and every test must pass for each N.
"""

import os
import random
from types import SimpleNamespace

import pytest

from tilemesh.runtime import software_transceiver
from tilemesh.runtime.deployment import deployment, udp_radio
from tilemesh.runtime.launch import membership, node_boot
from tilemesh.viewer import annotations

TEST_SEED = int(os.environ.get("TILEMESH_TEST_SEED", "0"))
_UNIX_TIME_S = 1_800_000_000 + TEST_SEED
"""Part of a marker's write, whose hash orders the transfers between tablets and holders."""
_generator = random.Random()
os.register_at_fork(after_in_child=_generator.seed)  # Each forked boot needs its own values.
_SEEDED_SECRETS = SimpleNamespace(
    token_bytes=_generator.randbytes,
    token_hex=lambda: _generator.randbytes(32).hex(),
    randbelow=_generator.randrange,
    randbits=_generator.getrandbits,
)


def seed_entropy_sources(name):
    """Make all later draws a function of `name` and `TEST_SEED`."""
    random.seed(f"{TEST_SEED} {name}")
    _generator.seed(random.getrandbits(64))
    annotations.random = SimpleNamespace(Random=lambda: random.Random(_generator.getrandbits(64)))
    annotations.time = SimpleNamespace(time=lambda: _UNIX_TIME_S)
    for module in (annotations, deployment, membership, node_boot, software_transceiver, udp_radio):
        module.secrets = _SEEDED_SECRETS


@pytest.hookimpl(tryfirst=True)
def pytest_fixture_setup(fixturedef, request):
    """A shared fixture gets the same draws, whichever test requests it first."""
    seed_entropy_sources(f"{request.node.nodeid} {fixturedef.argname} {request.param_index}")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_call(item):
    seed_entropy_sources(item.nodeid)
