"""Asks the running hosts of a mission for its time."""

import socket
from collections.abc import Sequence
from contextlib import ExitStack, closing

from tilemesh.runtime.deployment.address_book import AddressBook
from tilemesh.runtime.deployment.air_server import SILENCE_TIMEOUT_S, AirReply
from tilemesh.runtime.deployment.stream import Stream, wait_for_input
from tilemesh.runtime.processes.messages import Address
from tilemesh.runtime.processes.process_tools import raise_open_file_limit


def query_mission_time(addresses: Sequence[Address], key: bytes) -> float | None:
    """Return None if no air answers at any of `addresses`."""
    raise_open_file_limit()
    with ExitStack() as stack:
        address_book = stack.enter_context(closing(AddressBook(addresses)))
        streams = []
        for address in filter(None, map(address_book.get_ip_address, range(len(addresses)))):
            streams.append(stack.enter_context(closing(Stream(socket.socket(), key, AirReply))))
            streams[-1].socket.connect_ex(address)
        while streams:
            wait_for_input(streams)
            for reply in (reply for stream in streams for reply in stream.receive()):
                if reply.clock is not None:
                    return reply.clock.mission_s
            streams = [
                s for s in streams if not s.is_closed and s.get_silence_s() < SILENCE_TIMEOUT_S
            ]
    return None
