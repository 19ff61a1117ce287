"""No number of reads takes all of the server's threads, and none outlasts its clients' interest."""

import asyncio

from starlette.responses import PlainTextResponse

from tilemesh.viewer.batching import MAX_BATCH_COUNT, MAX_PICTURE_COUNT, BatchingMiddleware

THREAD_COUNT = 40


def run_requests(path, request_count, disconnects):
    """Return the statuses, the computations before any has ended, and all computations."""

    async def compute_answer(scope, receive, send):
        queries.append(scope["query_string"])
        await is_released.wait()
        await PlainTextResponse("")(scope, receive, send)

    async def receive_disconnection():
        await is_disconnected.wait()
        return {"type": "http.disconnect"}

    async def record_status(message):
        statuses.extend([message["status"]] if "status" in message else [])

    async def run_ready_tasks():
        for _ in range(10 * request_count):
            await asyncio.sleep(0)

    async def send_requests():
        app = BatchingMiddleware(compute_answer)
        scope = {"type": "http", "method": "GET", "path": path, "headers": []}
        tasks = [
            asyncio.create_task(
                app(scope | {"query_string": b"%d" % index}, receive_disconnection, record_status)
            )
            for index in range(request_count)
        ]
        await run_ready_tasks()
        running_count = len(queries)
        if disconnects:
            is_disconnected.set()
            await run_ready_tasks()
        is_released.set()
        await asyncio.gather(*tasks)
        await run_ready_tasks()
        return statuses, running_count, len(queries)

    queries, statuses, is_released, is_disconnected = [], [], asyncio.Event(), asyncio.Event()
    return asyncio.run(send_requests())


def test_pictures_take_turns_and_the_excess_is_refused():
    statuses, running_count, _ = run_requests("/api/picture", 300, disconnects=False)
    assert running_count == 2
    assert statuses == [503] * (300 - MAX_PICTURE_COUNT) + [200] * MAX_PICTURE_COUNT


def test_reads_leave_threads_for_writes_and_are_bounded():
    statuses, running_count, _ = run_requests("/api/route", 600, disconnects=False)
    assert running_count < THREAD_COUNT
    assert statuses.count(200) == MAX_BATCH_COUNT == 600 - statuses.count(503)


def test_abandoned_reads_are_not_computed():
    _, running_count, total_count = run_requests("/api/picture", 30, disconnects=True)
    assert total_count == running_count == 2
