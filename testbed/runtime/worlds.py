"""Worlds for exploring nodes."""

from functools import partial

from testbed.runtime.fakes import create_world

START = (6.0, -2.0, 4.5)
"""Outside the front wall, at the height of floor 1."""
create_exploring_world = partial(
    create_world, swarm={"navigation": "explore"}, positions=[START] * 7
)
