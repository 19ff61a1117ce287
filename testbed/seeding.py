"""A pytest plugin that replaces the entropy and the Unix time that reach simulated nodes.

It affects only this process. Keys, tokens and ports stay random. `TILEMESH_TEST_SEED=N` selects
other values, and every test must pass for each N.
"""

import os
import random
from types import SimpleNamespace

import pytest

from tilemesh.runtime.launch import membership
from tilemesh.viewer import annotations

TEST_SEED = int(os.environ.get("TILEMESH_TEST_SEED", "0"))
_UNIX_TIME_S = 1_800_000_000 + TEST_SEED
"""Part of a marker's write, whose hash orders the transfers between tablets and holders."""


def seed_entropy_sources(name):
    """Make all later draws a function of `name` and `TEST_SEED`."""
    random.seed(f"{TEST_SEED} {name}")
    generator = random.Random(random.getrandbits(64))
    annotations.random = SimpleNamespace(Random=lambda: random.Random(generator.getrandbits(64)))
    annotations.secrets = SimpleNamespace(token_hex=lambda: generator.randbytes(32).hex())
    annotations.time = SimpleNamespace(time=lambda: _UNIX_TIME_S)
    membership.secrets = SimpleNamespace(randbelow=generator.randrange)


@pytest.hookimpl(tryfirst=True)
def pytest_fixture_setup(fixturedef, request):
    """A shared fixture gets the same draws, whichever test requests it first."""
    seed_entropy_sources(f"{request.node.nodeid} {fixturedef.argname} {request.param_index}")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_call(item):
    seed_entropy_sources(item.nodeid)
