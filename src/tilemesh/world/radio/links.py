"""The true state of the links: radio models and link faults. Nodes never see it."""

import math
import weakref
from collections.abc import Callable
from typing import Final, NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inner_kernel, compile_kernel
from tilemesh.protocol.geometry import Vector
from tilemesh.scenario.schema import Fault, RadioSection
from tilemesh.world.arrays import FloatArray, convert_to_vector
from tilemesh.world.radio.site import RadioSite, SiteParameters, compute_distance

CAPTURE_RATIO: Final = 1.26
OUT_OF_RANGE: Final = -1.0
"""As a loss probability."""
_CUT: Final = 3.0
_MAX_MOVEMENT_M: Final = 0.1
"""A model in Python is asked again once an end of the link has moved this far."""


class Link(NamedTuple):
    """One direction between two nodes."""

    distance_m: float
    """The radio distance, above 0. It decides signal strength and collisions, in range or not."""
    loss: float | None
    """The loss probability of a frame, or None if the receiver is out of range."""


RadioModel = Callable[[Vector, Vector], Link | float | None]
"""(sender position, receiver position) -> a link, or its `loss` with the site's radio distance."""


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


class LinkArrays(NamedTuple):
    """What `get_link` reads. Matrices are indexed by sender and receiver."""

    positions: FloatArray
    slab_levels_m: FloatArray
    slab_penalty_m: float
    shadowing_m: float
    seed: int
    range_m: float
    loss: float
    overrides: NDArray[np.float32]
    """0 without a fault, `_CUT`, or 1 plus the loss probability."""
    model_range_m: float
    """Links with a shorter radio distance come from the model in Python."""
    model_key: int
    move_counts: FloatArray
    model_links: FloatArray
    """The distance, the loss, and the sum of both ends' `move_counts` at the time of the call."""


class Links:
    _instances: Final[weakref.WeakValueDictionary[int, "Links"]] = weakref.WeakValueDictionary()
    """By `LinkArrays.model_key`."""

    def __init__(
        self,
        radio: RadioSection,
        site_parameters: SiteParameters,
        get_positions: Callable[[float], FloatArray],
        model: RadioModel | None = None,
    ) -> None:
        """`model` defaults to the range model."""
        self.cut_pairs: set[tuple[int, int]] = set()
        """Further (sender, receiver) pairs between which no frame passes."""
        self.get_positions, self._model = get_positions, model
        self._faults: list[LinkFault] = []
        self._applied: object = None
        model_range_m = 0.0 if model is None else math.inf
        if isinstance(model, RangeModel):  # Walls only add distance.
            model_range_m = CAPTURE_RATIO * radio.range_m * (model.wall_penalty_m > 0)
        positions = np.array(get_positions(0.0), np.float64)
        count = len(positions)
        self._model_positions = positions.copy()
        self.arrays = LinkArrays(
            positions,
            *site_parameters,
            float(radio.range_m),
            float(radio.loss),
            np.zeros((count, count), np.float32),
            model_range_m,
            id(self),
            np.ones(count),
            np.zeros((count, count, 3) if model_range_m else (0, 0, 3)),
        )
        self._instances[id(self)] = self

    def add_fault(self, link_fault: LinkFault) -> None:
        now = link_fault.fault.at_s
        self._faults = [*(other for other in self._faults if other.end_s > now), link_fault]

    def update(self, t: float) -> None:
        """Set the links to those at time `t`."""
        arrays = self.arrays
        arrays.positions[:] = positions = self.get_positions(t)
        if arrays.model_range_m:
            has_moved = np.abs(positions - self._model_positions).sum(axis=1) > _MAX_MOVEMENT_M
            self._model_positions[has_moved] = positions[has_moved]
            arrays.move_counts[has_moved] += 1
        active = [
            (item.fault, self._list_affected(item))
            for item in self._faults
            if item.fault.at_s <= t < item.end_s
        ]
        if self._applied != (active, self.cut_pairs):
            self._applied = active, set(self.cut_pairs)
            self._apply_faults(active)

    def get_link(self, sender: int, receiver: int) -> Link:
        """One that a fault cuts carries no interference either."""
        distance_m, loss = _read_link(self.arrays, sender, receiver)
        return Link(distance_m, None if loss == OUT_OF_RANGE else loss)

    def _list_affected(self, item: LinkFault) -> list[int]:
        if item.fault.kind != "partition":
            return sorted(item.nodes)
        arrays = self.arrays
        floors = np.searchsorted(arrays.slab_levels_m, arrays.positions[:, 2], side="right")
        return [n for n, floor in enumerate(floors.tolist()) if floor in (item.fault.floors or ())]

    def _apply_faults(self, active: list[tuple[Fault, list[int]]]) -> None:
        overrides = self.arrays.overrides
        overrides[:] = 0
        for fault, nodes in sorted(active, key=lambda item: item[0].kind != "loss"):
            if fault.kind == "partition":
                others = np.setdiff1d(np.arange(len(overrides)), nodes)
                overrides[np.ix_(np.array(nodes, int), others)] = _CUT
                if not fault.one_way:
                    overrides[np.ix_(others, np.array(nodes, int))] = _CUT
            else:
                value = _CUT if fault.kind == "out_of_range" else 1 + (fault.loss or 0)
                overrides[nodes, :] = overrides[:, nodes] = value
        for pair in self.cut_pairs:
            overrides[pair] = _CUT

    def _call_model(self, sender: int, receiver: int, distance_m: float) -> tuple[float, float]:
        assert self._model is not None
        link = self._model(*map(convert_to_vector, self.arrays.positions[[sender, receiver]]))
        distance_m, loss = link if isinstance(link, Link) else (distance_m, link)
        return float(distance_m), OUT_OF_RANGE if loss is None else float(loss)


def _call_model(key: int, sender: int, receiver: int, distance_m: float) -> tuple[float, float]:
    return Links._instances[key]._call_model(sender, receiver, distance_m)


@compile_kernel
def _ask_model(key: int, sender: int, receiver: int, distance_m: float) -> tuple[float, float]:
    with numba.objmode(model_m="float64", loss="float64"):
        model_m, loss = _call_model(key, sender, receiver, distance_m)
    return model_m, loss


@compile_inner_kernel
def get_link(links: LinkArrays, sender: int, receiver: int) -> tuple[float, float]:
    """Return the radio distance, and the loss probability or `OUT_OF_RANGE`."""
    override = links.overrides[sender, receiver]
    if override == _CUT:
        return math.inf, OUT_OF_RANGE
    positions = links.positions
    distance_m = compute_distance(
        positions[sender, 0],
        positions[sender, 1],
        positions[sender, 2],
        positions[receiver, 0],
        positions[receiver, 1],
        positions[receiver, 2],
        links.slab_levels_m,
        links.slab_penalty_m,
        links.shadowing_m,
        links.seed,
    )
    loss = links.loss if distance_m <= links.range_m else OUT_OF_RANGE
    if distance_m < links.model_range_m:
        cached = links.model_links[sender, receiver]
        if cached[2] != links.move_counts[sender] + links.move_counts[receiver]:
            cached[0], cached[1] = _ask_model(links.model_key, sender, receiver, distance_m)
            cached[2] = links.move_counts[sender] + links.move_counts[receiver]
        distance_m, loss = cached[0], cached[1]
    return distance_m, override - 1.0 if override and loss != OUT_OF_RANGE else loss


@compile_kernel
def _read_link(links: LinkArrays, sender: int, receiver: int) -> tuple[float, float]:
    return get_link(links, sender, receiver)
