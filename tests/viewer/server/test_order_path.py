"""An order reaches the tablet's node without a worker thread and without the disk."""

import asyncio
import sqlite3

import anyio.to_thread
import httpx
import pytest

from testbed.browser import is_serving, wait_until
from testbed.nodes.swarm import Swarm
from testbed.viewer.clients import ORIGIN, create_client
from tilemesh.protocol.flight_order import FlightOrder, IssuedOrder
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import start_live_viewer

URL, LAND = "/api/flight-order?timeout_s=0", {"order": "land"}


@pytest.fixture
def swarm(tmp_path):
    swarm = Swarm(tmp_path, "swarm.navigation=explore", "swarm.drones=4", "swarm.replicas=3")
    swarm.run_for(2)
    yield swarm
    swarm.close()


@pytest.fixture
def client(swarm):
    orders = []
    (clock := LiveClock(orders.append)).set_time(swarm.now)
    client = create_client(swarm.mission.directory.path, clock=clock)
    client.orders, client.clock = orders, clock
    return client


def test_order_leaves_while_every_worker_thread_is_busy(client):
    async def send_order():
        limiter = anyio.to_thread.current_default_thread_limiter()
        limiter.total_tokens = 1
        sender = httpx.AsyncClient(transport=httpx.ASGITransport(client.app), base_url=ORIGIN)
        async with limiter:
            request = asyncio.create_task(sender.put(URL, json=LAND))
            for _ in range(1000):
                await asyncio.sleep(0)
            assert [item.order for item in client.orders] == [FlightOrder.LAND]
        assert (await request).is_success

    asyncio.run(send_order())


def test_order_leaves_and_is_shown_although_the_disk_is_full(client, monkeypatch):
    def raise_error(*_):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(AnnotationStore, "write_flight_order", raise_error)
    client.clock.heard_order = IssuedOrder(9000, FlightOrder.NONE)
    response = client.put(URL, json=LAND)
    assert (response.status_code, "on the air" in response.json()["detail"]) == (503, True)
    assert client.orders == [IssuedOrder(9001, FlightOrder.LAND)]
    assert client.get("/api/flight-order").json()["order"] == "land"


def test_refused_request_gives_no_order(client):
    assert client.put("/api/flight-order?timeout_s=99", json=LAND).status_code == 422
    assert client.put(URL, json={"order": "hover"}).status_code == 422
    assert not client.orders


def test_order_passes_from_the_servers_process_to_the_node_without_the_file(swarm):
    tablet, endpoint = swarm.get_node(TABLET_ID), create_endpoint()
    directory = swarm.mission.directory.get_node_directory("tablet")
    arguments = directory, print, lambda: swarm.now, endpoint.host, endpoint.port
    viewer = start_live_viewer(*arguments, orders=tablet.orders)
    try:
        wait_until(lambda: is_serving(endpoint.url))
        httpx.put(endpoint.url + URL[1:], json=LAND, trust_env=False, timeout=None)
    finally:
        viewer.stop()
    swarm.run_for(1)
    assert tablet.get_flight_order() is FlightOrder.LAND
