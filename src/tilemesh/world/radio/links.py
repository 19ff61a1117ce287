"""The true state of the links: range, link faults and the loss process. Nodes never see it."""

import math
import random
from collections.abc import Callable, Iterable
from typing import Final, NamedTuple

from tilemesh.protocol.geometry import Vector
from tilemesh.scenario.schema import Fault
from tilemesh.world.motion.positions import Positions
from tilemesh.world.radio.site import RadioSite

_RANGE_TOLERANCE_M: Final = 1e-6


class Link(NamedTuple):
    """One direction between two nodes."""

    distance_m: float
    """The radio distance, above 0. It decides signal strength and collisions, in range or not."""
    loss: float | None
    """The loss probability of a frame, or None if the receiver is out of range."""


RadioModel = Callable[[Vector, Vector], Link | float | None]
"""(sender position, receiver position) -> a link, or its `loss` with the site's radio distance."""

_CUT_LINK: Final = Link(math.inf, None)


class RangeModel:
    """A constant `radio.loss` up to `radio.range_m`, with `wall_penalty_m` for each wall."""

    def __init__(self, site: RadioSite, wall_penalty_m: float) -> None:
        self._site, self.wall_penalty_m = site, wall_penalty_m

    def __call__(self, sender: Vector, receiver: Vector) -> Link:
        site = self._site
        distance_m = site.compute_radio_distance(sender, receiver)
        if self.wall_penalty_m:
            distance_m += self.wall_penalty_m * site.count_walls(sender, receiver)
        return Link(distance_m, site.radio.loss if distance_m <= site.radio.range_m else None)


class LinkFault(NamedTuple):
    """An `out_of_range`, `partition` or `loss` fault with its drawn nodes."""

    fault: Fault
    nodes: frozenset[int]

    @property
    def end_s(self) -> float:
        return self.fault.at_s + self.fault.duration_s


class Links:
    def __init__(self, site: RadioSite, positions: Positions, model: RadioModel) -> None:
        self._site, self._positions, self._model = site, positions, model
        self._faults: list[LinkFault] = []
        self.is_vectorized = isinstance(model, RangeModel)
        """Whether `list_candidates` needs no model call per node."""

    def add_fault(self, link_fault: LinkFault) -> None:
        now = link_fault.fault.at_s
        self._faults = [*(other for other in self._faults if other.end_s > now), link_fault]

    def list_candidates(self, t: float, sender: int) -> Iterable[int]:
        """Return a superset of the nodes in range of `sender`."""
        positions = self._positions.get_positions(t)
        if self.is_vectorized:  # Walls can only remove nodes from this list.
            distances_m = self._site.compute_radio_distances(positions, sender)
            is_in_range = distances_m <= self._site.radio.range_m + _RANGE_TOLERANCE_M
            node_ids: list[int] = is_in_range.nonzero()[0].tolist()
            return node_ids
        return [
            receiver
            for receiver in range(len(positions))
            if receiver != sender and self.get_link(t, sender, receiver).loss is not None
        ]

    def are_candidates_exact(self, t: float) -> bool:
        """Return whether every node of `list_candidates` has a link at `t`."""
        has_walls = isinstance(self._model, RangeModel) and self._model.wall_penalty_m > 0
        return not has_walls and all(fault.end_s <= t for fault in self._faults)

    def get_link(self, t: float, sender: int, receiver: int) -> Link:
        """Return the link at time `t`. One that a fault cuts carries no interference either."""
        source = self._positions.get_position(sender, t)
        destination = self._positions.get_position(receiver, t)
        link = self._model(source, destination)
        if not isinstance(link, Link):
            link = Link(self._site.compute_radio_distance(source, destination), link)
        for fault, nodes in self._faults:
            if not fault.at_s <= t < fault.at_s + fault.duration_s:
                continue
            if fault.kind == "partition":
                floors = fault.floors or ()
                is_sender_cut = self._site.get_floor(source[2]) in floors
                is_receiver_cut = self._site.get_floor(destination[2]) in floors
                if is_sender_cut != is_receiver_cut and (is_sender_cut or not fault.one_way):
                    return _CUT_LINK
            elif sender in nodes or receiver in nodes:
                if fault.kind == "out_of_range":
                    return _CUT_LINK
                if link.loss is not None:
                    link = Link(link.distance_m, fault.loss)
        return link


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
