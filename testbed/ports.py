"""TCP ports that no concurrent test gets before a server has bound them, or while it is down."""

import socket
from collections import deque

from tilemesh.viewer.endpoint import open_listener

_MAX_RESERVATION_COUNT = 64
_reservations = deque()


def reserve_port():
    """The socket that stays bound does not listen, so a server with SO_REUSEADDR can."""
    if len(_reservations) == _MAX_RESERVATION_COUNT:
        _reservations.popleft().close()
    _reservations.append(reservation := socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation.getsockname()[1]


def open_reserved_listener(host, port):
    return open_listener(host, port or reserve_port())
