"""A radio whose loss grows with distance, instead of being constant up to a sharp range.

pip install ./examples/radio_model
tilemesh simulate demo --set radio.model=fading
"""

from tilemesh.protocol.geometry import Vector
from tilemesh.runtime.radio_models import Link, RadioModel, RadioSite
from tilemesh.scenario.schema import Scenario


def create_model(scenario: Scenario, site: RadioSite) -> RadioModel:
    """Lose `radio.loss` of the frames nearby, and all of them at 1.25 times `radio.range_m`."""
    near_loss, max_distance_m = scenario.radio.loss, 1.25 * scenario.radio.range_m

    def get_link(sender: Vector, receiver: Vector) -> Link:
        distance_m = site.compute_radio_distance(sender, receiver)
        share = distance_m / max_distance_m
        return Link(distance_m, None if share >= 1 else near_loss + (1 - near_loss) * share**4)

    return get_link
