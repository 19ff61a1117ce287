"""Propagation models: the built-in ones, and entry points in `tilemesh.radio_models`."""

from collections.abc import Callable
from importlib.metadata import entry_points
from typing import Final

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.radio.links import Link as Link
from tilemesh.world.radio.links import RadioModel as RadioModel
from tilemesh.world.radio.links import RangeModel
from tilemesh.world.radio.site import RadioSite as RadioSite

ENTRY_POINT_GROUP: Final = "tilemesh.radio_models"

RadioModelFactory = Callable[[Scenario, RadioSite], RadioModel]

_BUILT_IN_MODELS: Final[dict[str, RadioModelFactory]] = {
    "range": lambda scenario, site: RangeModel(site, wall_penalty_m=0),
    "walls": lambda scenario, site: RangeModel(site, scenario.radio.wall_penalty_m),
}


def load_radio_model(name: str) -> RadioModelFactory:
    if name in _BUILT_IN_MODELS:
        return _BUILT_IN_MODELS[name]
    installed = entry_points(group=ENTRY_POINT_GROUP)
    if name not in installed.names:
        choices = ", ".join([*_BUILT_IN_MODELS, *sorted(installed.names)])
        raise ScenarioError(
            f"radio.model: {name!r} is neither built in nor an entry point in "
            f"{ENTRY_POINT_GROUP}; available: {choices}"
        )
    factory: RadioModelFactory = installed[name].load()
    return factory
