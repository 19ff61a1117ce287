"""A radio for one node on the bench, which reaches the nodes that `tilemesh node` runs."""

import select
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import BROADCAST, SendResult, Transmission
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES
from tilemesh.runtime.deployment.deployment import read_config, resolve_addresses
from tilemesh.runtime.processes.datagrams import MAX_DATAGRAM_BYTES, Datagram, DatagramCodec
from tilemesh.runtime.processes.launcher import bind_socket
from tilemesh.scenario.errors import ScenarioError


class ReceivedFrame(NamedTuple):
    frame: bytes
    distance_m: float
    """The signal strength, as the distance in open air that would give it."""
    age_s: float = 0.0
    """The time since the frame ended."""


class UdpRadio:
    """The other nodes apply range and loss to what it sends. Nothing that it receives is lost."""

    def __init__(self, config_path: str | Path) -> None:
        self._config, directory = read_config(Path(config_path))
        if len(self._config.node_ids) != 1:
            raise ScenarioError(f"{config_path} lists several nodes; expected one node's config")
        (self.node_id,) = self._config.node_ids
        self._spec = directory.read_plan().radio
        self._addresses = resolve_addresses(self._config)
        self._codec = DatagramCodec(self._config.key, Datagram)
        host = self._config.hosts[self._config.node_hosts[self.node_id]]
        self._socket = bind_socket((host.bind_address, self._addresses[self.node_id][1]))

    def get_time(self) -> float:
        """Return the mission time, which is negative before the planned start."""
        return (time.time() - self._config.start_unix_s) * self._config.speed

    def send_frame(self, transmission: Transmission, position: Vector) -> SendResult:
        """Block for the frame's air time. In an exploring swarm, `position` decides the range."""
        recipients, frame, class_bytes, *_ = transmission
        air_s = (len(frame) + FRAME_OVERHEAD_BYTES) / self._spec.bytes_per_s
        time.sleep(air_s / self._config.speed)
        datagram = Datagram(self.node_id, self.get_time(), frame, class_bytes, position)
        data = self._codec.encode(datagram)
        for node_id in range(len(self._addresses)) if recipients == BROADCAST else recipients:
            if node_id != self.node_id:
                with suppress(OSError):
                    self._socket.sendto(data, self._addresses[node_id])
        return SendResult.SENT

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None:
        """Every frame has the signal strength of a quarter of the nominal range."""
        select.select([self._socket], [], [], timeout_s / self._config.speed)
        with suppress(OSError):
            if datagram := self._codec.decode(self._socket.recv(MAX_DATAGRAM_BYTES)):
                age_s = max(0.0, self.get_time() - datagram.sent_s)
                return ReceivedFrame(datagram.frame, self._spec.range_m / 4, age_s)
        return None

    def close(self) -> None:
        self._socket.close()
