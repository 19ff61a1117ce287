"""Answers concurrent identical reads with one computation, so that many pages cost little more.

A request joins only a batch that has not started. Its answer is therefore as recent as without
batching, and no reader sees a version go back, as it could with a cache.
"""

import asyncio
from dataclasses import dataclass, field
from typing import Final

from starlette.types import ASGIApp, Message, Receive, Scope, Send

_CONTENTION_DELAY_S: Final = 0.08
"""The pause between batches of overlapping requests. It leaves the GIL to routes and plans."""


@dataclass
class _Batch:
    request_count: int = 0
    response: asyncio.Future[list[Message]] = field(default_factory=asyncio.Future)


class BatchingMiddleware:
    def __init__(self, app: ASGIApp) -> None:
        self._app = app
        self._waiting_batches: dict[tuple[str, bytes], _Batch] = {}
        self._workers: dict[tuple[str, bytes], asyncio.Task[None]] = {}

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] != "GET" or not scope["path"].startswith("/api/"):
            await self._app(scope, receive, send)
            return
        url = scope["path"], scope["query_string"]
        batch = self._waiting_batches.setdefault(url, _Batch())
        batch.request_count += 1
        if url not in self._workers:
            self._workers[url] = asyncio.create_task(self._run_batches(url, scope))
        for message in await asyncio.shield(batch.response):
            await send(dict(message))

    async def _run_batches(self, url: tuple[str, bytes], scope: Scope) -> None:
        while batch := self._waiting_batches.pop(url, None):
            try:
                batch.response.set_result(await self._compute_response(scope))
            except Exception as error:
                batch.response.set_exception(error)
            if batch.request_count > 1 or url in self._waiting_batches:
                await asyncio.sleep(_CONTENTION_DELAY_S)
        del self._workers[url]

    async def _compute_response(self, scope: Scope) -> list[Message]:
        messages: list[Message] = []

        async def receive_empty_body() -> Message:
            return {"type": "http.request"}

        async def record_message(message: Message) -> None:
            messages.append(message)

        await self._app(dict(scope), receive_empty_body, record_message)
        return messages
