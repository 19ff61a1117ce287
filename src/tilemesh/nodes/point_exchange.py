"""Lets scouts that all restarted before the first write start the map.

No map can verify their poses then. But restarts leave independent errors, so two scouts whose
surface points agree are both right. They exchange them through the leader of the entrance's
tile, which is the same for all.
"""

import math
from typing import TYPE_CHECKING, Annotated, Final

import msgspec
import numpy as np

from tilemesh.localization.consistency import POINT_DTYPE
from tilemesh.model.field.layout import DIRECTION_COUNT
from tilemesh.model.kernel import Records
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Message

if TYPE_CHECKING:
    from tilemesh.nodes.mesh_node import NodeContext
    from tilemesh.nodes.shard_directory import ShardDirectory

_UNIT_M: Final = 0.02
_CODED_DTYPE: Final = np.dtype([("position", "<u2", 3), ("direction", "u1"), ("is_structure", "?")])
"""A position is in `_UNIT_M` from the grid's origin."""
_MAX_POINT_COUNT: Final = 256
_OFFER_COUNT: Final = 4
_OFFER_BYTES: Final = 200
_FIRST_DELAY_S: Final = 4.0
_INTERVAL_S: Final = 8.0


class PointOffer(Message, frozen=True, tag=117):
    """To a replica, a scout's recent points. From a replica, those of another scout nearby."""

    points: Annotated[bytes, msgspec.Meta(max_length=_MAX_POINT_COUNT * _CODED_DTYPE.itemsize)]


def _read_coded_points(data: bytes) -> Records:
    return np.frombuffer(data, _CODED_DTYPE, len(data) // _CODED_DTYPE.itemsize)


class OfferTable:
    """A replica's latest offers. It keeps them only in memory, since scouts repeat them."""

    def __init__(self, context: "NodeContext") -> None:
        self._context = context
        self._offers: dict[int, tuple[list[float], PointOffer, int | None]] = {}
        """By scout, with the mean position of the points, and the peer that they were sent to."""
        self.nbytes = 0

    def handle_offer(self, now: float, source: int, offer: PointOffer) -> None:
        if len(points := _read_coded_points(offer.points)) == 0:
            return
        offers, center = self._offers, points["position"].mean(axis=0).tolist()
        peer = offers.pop(source)[2] if source in offers else None
        if offers:  # The nearest scout may never see the same surface, so it alternates.
            peer = min(offers, key=lambda n: (n == peer, math.dist(offers[n][0], center)))
            for scout, points_offer in ((source, offers[peer][1]), (peer, offer)):
                self._context.send_message(
                    now, scout, points_offer, TrafficClass.DELTA, key="points"
                )
        if len(offers) == _OFFER_COUNT:
            del offers[next(iter(offers))]
        offers[source] = center, offer, peer
        self.nbytes = sum(_OFFER_BYTES + len(stored.points) for _, stored, _ in offers.values())


class PointExchange:
    """A scout's side, which is idle unless it has restarted before there was a map."""

    def __init__(self, context: "NodeContext", directory: "ShardDirectory", now: float) -> None:
        self._context, self._directory = context, directory
        self._offer_s = now + _FIRST_DELAY_S

    def poll(self, now: float) -> None:
        context, localizer = self._context, self._context.platform.localizer
        if now < self._offer_s or not (localizer and context.platform.has_restarted_before_map):
            return
        if not (localizer.is_only_restarted and len(points := localizer.list_thinned_points())):
            return
        points = points[:: 1 + len(points) // _MAX_POINT_COUNT]
        coded = np.zeros(len(points), _CODED_DTYPE)
        units = np.rint((points["position"] - context.plan.grid.origin) / _UNIT_M)
        coded["position"] = units.clip(0, np.iinfo(np.uint16).max)
        coded["direction"], coded["is_structure"] = points["direction"], points["is_structure"]
        leader = self._directory.get_tile_route(context.platform.entrance_tile).target
        offer = PointOffer(coded.tobytes())
        context.send_message(now, leader, offer, TrafficClass.DELTA, key="points")
        self._offer_s = now + _INTERVAL_S * context.mesh.get_retry_factor()

    def handle_offer(self, offer: PointOffer) -> None:
        coded = _read_coded_points(offer.points)
        coded = coded[coded["direction"] < DIRECTION_COUNT]
        points = np.zeros(len(coded), POINT_DTYPE)
        points["position"] = coded["position"] * _UNIT_M + self._context.plan.grid.origin
        points["direction"], points["is_structure"] = coded["direction"], coded["is_structure"]
        if localizer := self._context.platform.localizer:
            localizer.compare_peer_points(points)
