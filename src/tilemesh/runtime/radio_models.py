"""Propagation models: the built-in `range`, and entry points in `tilemesh.radio_models`."""

from collections.abc import Callable
from importlib.metadata import entry_points
from typing import Final

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.radio.links import RadioModel as RadioModel

ENTRY_POINT_GROUP: Final = "tilemesh.radio_models"

RadioModelFactory = Callable[[Scenario, MissionPlan], RadioModel]


def create_range_model(scenario: Scenario, plan: MissionPlan) -> RadioModel:
    """Return the model with a constant `radio.loss` up to `radio.range_m`."""
    loss, range_m = scenario.radio.loss, scenario.radio.range_m

    def get_loss(sender: Vector, receiver: Vector) -> float | None:
        return loss if plan.compute_radio_distance(sender, receiver) <= range_m else None

    return get_loss


def load_radio_model(name: str) -> RadioModelFactory:
    if name == "range":
        return create_range_model
    installed = entry_points(group=ENTRY_POINT_GROUP)
    if name not in installed.names:
        choices = ", ".join(["range", *sorted(installed.names)])
        raise ScenarioError(
            f"radio.model: {name!r} is neither built in nor an entry point in "
            f"{ENTRY_POINT_GROUP}; available: {choices}"
        )
    factory: RadioModelFactory = installed[name].load()
    return factory
