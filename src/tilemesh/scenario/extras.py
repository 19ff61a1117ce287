"""The optional extras, whose libraries only some commands need."""

from importlib.util import find_spec
from typing import Final

from tilemesh.scenario.errors import ScenarioError

_EXTRA_PACKAGES: Final = {
    "foxglove": ("foxglove",),
    "mavlink": ("pymavlink", "serial"),
    "ros": ("cyclonedds",),
    "mujoco": ("mujoco", "pymavlink", "serial", "cyclonedds"),
}


def require_extra(extra: str, user: str) -> None:
    """Raise `ScenarioError` unless the libraries of `extra`, which `user` needs, are installed."""
    if missing := [name for name in _EXTRA_PACKAGES[extra] if find_spec(name) is None]:
        raise ScenarioError(
            f"{user} needs the Python package {missing[0]}. In Tilemesh's source directory, run: "
            f'pip install ".[{extra}]"'
        )
