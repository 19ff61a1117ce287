import asyncio

import httpx
from starlette.responses import PlainTextResponse

from tilemesh.viewer.batching import BatchingMiddleware


def test_requests_share_only_a_computation_that_starts_after_them():
    computations = []

    async def number_computation(scope, receive, send):
        computations.append(asyncio.Event())
        number = len(computations)
        await computations[-1].wait()
        await PlainTextResponse(str(number))(scope, receive, send)

    async def send_requests():
        transport = httpx.ASGITransport(BatchingMiddleware(number_computation))
        client = httpx.AsyncClient(transport=transport, base_url="http://127.0.0.1")
        requests = []
        for _ in range(20):
            requests.append(asyncio.create_task(client.get("/api/status")))
            while not computations:
                await asyncio.sleep(0)
        while not all(request.done() for request in requests):
            computations[-1].set()
            await asyncio.sleep(0.001)
        return [request.result().text for request in requests]

    assert asyncio.run(send_requests()) == ["1"] + 19 * ["2"]
