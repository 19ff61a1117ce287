"""Authenticated messages over one non-blocking TCP connection between two hosts.

Each end first sends a nonce. A message's tag covers both nonces, its direction and its number, so
a recorded message is void in any other position.
"""

import secrets
import select
import socket
import time
from collections.abc import Iterable
from typing import Any, Final, Generic

from tilemesh.runtime.processes.messages import Content, MessageCodec

_NONCE_BYTES: Final = 16
_LENGTH_BYTES: Final = 4
_MAX_BUFFER_BYTES: Final = 1 << 23
_POLL_TIMEOUT_MS: Final = 20


class Stream(Generic[Content]):
    def __init__(self, connection: socket.socket, key: bytes, content_type: type[Content]) -> None:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = connection
        self.is_closed = False
        self.received_count = 0
        self._received_at = time.monotonic()
        self._key, self._content_type = key, content_type
        self._nonce = secrets.token_bytes(_NONCE_BYTES)
        self._codecs: list[MessageCodec[Content]] = []
        """For sending and for receiving, once the peer's nonce has arrived."""
        self._unsent: list[object] = []
        self._sent_count = 0
        self._input, self._output = bytearray(), bytearray(self._nonce)

    def fileno(self) -> int:
        return self.socket.fileno()

    def get_silence_s(self) -> float:
        """Return the wall seconds since the last authentic message, or since the start."""
        return time.monotonic() - self._received_at

    def close(self) -> None:
        self.is_closed = True
        self.socket.close()

    def send(self, message: object) -> None:
        self._unsent.append(message)
        self._flush()

    def receive(self) -> list[Content]:
        """Return the messages that have arrived. Any error or forgery closes the stream."""
        try:
            while len(self._input) < _MAX_BUFFER_BYTES and (data := self.socket.recv(1 << 18)):
                self._input += data
            has_ended = True
        except OSError as error:
            has_ended = not isinstance(error, BlockingIOError)
        messages = self._decode_input()
        if has_ended:
            self.close()
        self._flush()
        return messages

    def _decode_input(self) -> list[Content]:
        data, messages = self._input, []
        if not self._codecs and len(data) >= _NONCE_BYTES:
            nonce, data[:_NONCE_BYTES] = bytes(data[:_NONCE_BYTES]), b""
            keys = self._key + self._nonce + nonce, self._key + nonce + self._nonce
            self._codecs = [MessageCodec(key, self._content_type) for key in keys]
            if nonce == self._nonce:  # The stream is reflected to its sender.
                self.close()
        while self._codecs and len(data) >= _LENGTH_BYTES and not self.is_closed:
            end = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES])
            if len(data) < end:
                break
            message = self._codecs[1].decode(bytes(data[_LENGTH_BYTES:end]), self.received_count)
            del data[:end]
            if message is None:
                self.close()
            else:
                messages.append(message)
                self.received_count, self._received_at = self.received_count + 1, time.monotonic()
        return messages

    def _flush(self) -> None:
        while self._codecs and self._unsent:
            data = self._codecs[0].encode(self._unsent.pop(0), self._sent_count)
            self._output += len(data).to_bytes(_LENGTH_BYTES) + data
            self._sent_count += 1
        try:
            if self._output:
                del self._output[: self.socket.send(self._output)]
        except OSError as error:
            if not isinstance(error, BlockingIOError):
                self.close()
        if len(self._output) > _MAX_BUFFER_BYTES:
            self.close()


def wait_for_input(streams: Iterable[Stream[Any]]) -> None:
    """Return once a stream is readable, or after a short timeout."""
    poller = select.poll()  # `select.select` fails for a descriptor of 1,024 or more.
    for stream in streams:
        poller.register(stream, select.POLLIN)
    poller.poll(_POLL_TIMEOUT_MS)
