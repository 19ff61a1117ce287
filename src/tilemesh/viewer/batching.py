"""Answers concurrent identical reads with one computation, so that many pages cost little more.

A request joins only a batch that has not started. Its answer is therefore as recent as without
batching, and no reader sees a version go back, as it could with a cache. Plans take turns on the
cores, and a batch stays open until its turn: it then reads the newest map, for all who waited.

Reads never take all of the server's threads, so a write need not wait for them. A batch whose
clients have all left before its turn is not computed.
"""

import asyncio
import time
from contextlib import nullcontext
from dataclasses import dataclass, field
from typing import Final

from starlette.datastructures import Headers
from starlette.responses import JSONResponse
from starlette.types import ASGIApp, Message, Receive, Scope, Send

_CONTENTION_DELAY_S: Final = 0.08
"""The pause between batches of overlapping requests. It leaves the GIL to routes and plans."""
_BACKGROUND_PATHS: Final = ("/api/progress", "/api/changes", "/api/comparison", "/api/findings")
"""Their answers take the whole map. The pause after each is a multiple of its duration."""
_BACKGROUND_DELAY_FACTOR: Final = 2.0
_MAX_DELAY_S: Final = 5.0
_READ_SLOT_COUNT: Final = 32
"""Of the 40 threads."""
_LAYOUT_PATH: Final = "/api/layout"
"""It is in memory, and all that a page needs for the order to land, so it takes no slot."""
_PICTURE_PATH: Final = "/api/picture"
_PICTURE_SLOT_COUNT: Final = 2
"""A picture of the default size takes about 80 MB."""
MAX_PICTURE_COUNT: Final = 40
MAX_BATCH_COUNT: Final = 512
"""Of different reads that wait or run. A further one gets 503."""

_Key = tuple[str, bytes, str | None]
"""A request's path, query and accepted encodings."""


@dataclass
class _Batch:
    request_count: int = 0
    response: asyncio.Future[list[Message]] = field(default_factory=asyncio.Future)


async def _wait_for_disconnection(receive: Receive) -> None:
    while (await receive())["type"] != "http.disconnect":
        pass


class BatchingMiddleware:
    def __init__(self, app: ASGIApp, plan_slot_count: int = 2) -> None:
        self._app = app
        self._plan_slots = asyncio.Semaphore(plan_slot_count)
        self._picture_slots = asyncio.Semaphore(_PICTURE_SLOT_COUNT)
        self._read_slots = asyncio.Semaphore(_READ_SLOT_COUNT)
        self._waiting_batches: dict[_Key, _Batch] = {}
        self._workers: dict[_Key, asyncio.Task[None]] = {}

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_read = scope["method"] == "GET" and scope["path"].startswith("/api/")
        if not is_read or scope["path"] == _LAYOUT_PATH:
            await self._app(scope, receive, send)
            return
        key = scope["path"], scope["query_string"], Headers(scope=scope).get("accept-encoding")
        if key not in self._workers and (reason := self._describe_overload(scope["path"])):
            await JSONResponse({"detail": reason}, 503, {"Retry-After": "1"})(scope, receive, send)
            return
        batch = self._waiting_batches.setdefault(key, _Batch())
        batch.request_count += 1
        if key not in self._workers:
            self._workers[key] = asyncio.create_task(self._run_batches(key, scope))
        disconnection = asyncio.create_task(_wait_for_disconnection(receive))
        try:
            await asyncio.wait((batch.response, disconnection), return_when=asyncio.FIRST_COMPLETED)
        finally:
            disconnection.cancel()
        if not batch.response.done():
            batch.request_count -= 1
            return
        for message in batch.response.result():
            await send(dict(message))

    def _describe_overload(self, path: str) -> str | None:
        if len(self._workers) >= MAX_BATCH_COUNT:
            return f"{MAX_BATCH_COUNT} reads are waiting; try again shortly"
        if path == _PICTURE_PATH and sum(k[0] == path for k in self._workers) >= MAX_PICTURE_COUNT:
            return f"{MAX_PICTURE_COUNT} pictures are waiting; try again shortly"
        return None

    async def _run_batches(self, key: _Key, scope: Scope) -> None:
        slots = self._plan_slots if scope["path"].endswith("/plan") else nullcontext()
        slots = self._picture_slots if scope["path"] == _PICTURE_PATH else slots
        while key in self._waiting_batches:
            async with slots, self._read_slots:
                batch, start_s = self._waiting_batches.pop(key), time.monotonic()
                if not batch.request_count:
                    continue
                try:
                    batch.response.set_result(await self._compute_response(scope))
                except Exception as error:
                    batch.response.set_exception(error)
            if batch.request_count > 1 or key in self._waiting_batches:
                factor = _BACKGROUND_DELAY_FACTOR * (scope["path"] in _BACKGROUND_PATHS)
                delay_s = _CONTENTION_DELAY_S + factor * (time.monotonic() - start_s)
                await asyncio.sleep(min(delay_s, _MAX_DELAY_S))
        del self._workers[key]

    async def _compute_response(self, scope: Scope) -> list[Message]:
        messages: list[Message] = []

        async def receive_empty_body() -> Message:
            return {"type": "http.request"}

        async def record_message(message: Message) -> None:
            messages.append(message)

        await self._app(dict(scope), receive_empty_body, record_message)
        return messages
