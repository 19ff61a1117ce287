"""The true state of the links: range, link faults and the loss process. Nodes never see it."""

import random
from collections.abc import Callable
from typing import NamedTuple

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.scenario.schema import Fault
from tilemesh.world.world import World

RadioModel = Callable[[Vector, Vector], float | None]
"""(sender position, receiver position) -> loss probability, or None if out of range."""


class LinkFault(NamedTuple):
    """An `out_of_range`, `partition` or `loss` fault with its drawn nodes."""

    fault: Fault
    nodes: frozenset[int]

    @property
    def end_s(self) -> float:
        return self.fault.at_s + self.fault.duration_s


class Links:
    def __init__(self, world: World, plan: MissionPlan, model: RadioModel) -> None:
        self._plan = plan
        self._model = model
        self._faults: list[LinkFault] = []
        flights = world.flight_plan.flights
        tablet_position = plan.stations[TABLET_ID].position
        self.position_getters = [
            (lambda t: tablet_position) if node_id == TABLET_ID else flights[node_id].get_position
            for node_id in range(plan.drone_count + 1)
        ]
        """Per node id, a function from mission time to the true position."""

    def add_fault(self, link_fault: LinkFault) -> None:
        now = link_fault.fault.at_s
        self._faults = [*(other for other in self._faults if other.end_s > now), link_fault]

    def get_loss(self, t: float, sender: int, receiver: int) -> float | None:
        """Return the loss probability of a frame at time `t`, or None if there is no link."""
        source = self.position_getters[sender](t)
        destination = self.position_getters[receiver](t)
        loss = self._model(source, destination)
        if loss is None:
            return None
        for fault, nodes in self._faults:
            if not fault.at_s <= t < fault.at_s + fault.duration_s:
                continue
            if fault.kind == "partition":
                floors = fault.floors or ()
                is_sender_cut = self._plan.get_floor(source[2]) in floors
                is_receiver_cut = self._plan.get_floor(destination[2]) in floors
                if is_sender_cut != is_receiver_cut and (is_sender_cut or not fault.one_way):
                    return None
            elif sender in nodes or receiver in nodes:
                if fault.kind == "out_of_range":
                    return None
                loss = fault.loss
        return loss


class LossProcess:
    """Losses at one receiver: a two-state Markov chain per sender, stepped once per frame.

    The long-run loss share equals `loss`. The mean burst length is `burst_frames`, or that of
    independent losses, 1 / (1 - loss), if that is longer.
    """

    def __init__(self, burst_frames: float, generator: random.Random) -> None:
        self._stay_probability = 1 - 1 / burst_frames
        self._random = generator.random
        self._lossy_senders: set[int] = set()

    def draw_loss(self, sender: int, loss: float) -> bool:
        """Return whether the next frame from `sender` is lost."""
        stay = self._stay_probability
        if stay <= loss or loss == 0:
            return self._random() < loss
        probability = stay if sender in self._lossy_senders else loss * (1 - stay) / (1 - loss)
        if self._random() < probability:
            self._lossy_senders.add(sender)
            return True
        self._lossy_senders.discard(sender)
        return False
