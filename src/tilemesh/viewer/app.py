"""Assembles the API and the static page, and serves them."""

import dataclasses
import gc
import logging
import os
import socket
import sqlite3
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib.metadata import version
from pathlib import Path
from typing import Final

import uvicorn
from fastapi import FastAPI, Request
from fastapi.exceptions import RequestValidationError
from fastapi.middleware.gzip import GZipMiddleware
from fastapi.responses import JSONResponse
from fastapi.staticfiles import StaticFiles

from tilemesh.viewer.access import AccessMiddleware
from tilemesh.viewer.annotations import AmbiguousIdError, DeletedMarkerError, RevisionConflictError
from tilemesh.viewer.api import (
    annotations,
    changes,
    downloads,
    findings,
    flight_order,
    navigation,
    pictures,
    progress,
    receipts,
    recovery,
    site,
    status,
    tiles,
    timeline,
)
from tilemesh.viewer.api.region_guard import RegionConflictError
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.batching import BatchingMiddleware
from tilemesh.viewer.certificate import PageCertificate
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.endpoint import Endpoint, open_listener
from tilemesh.viewer.server import read_run_id
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.tablet_stores import watch_open_site
from tilemesh.viewer.warm_up import load_page_kernels

_MAX_PLAN_SLOT_COUNT: Final = 4
"""More would only wait for the GIL."""
_SWITCH_INTERVAL_S: Final = 0.0005
"""A plan takes the GIL back after each of 200 kernels, and waits this long whenever it is held."""
_logger = logging.getLogger(__name__)


def create_app(tablet_map: TabletMap, endpoint: Endpoint, clock: LiveClock | None) -> FastAPI:
    """`clock` is None for a finished run."""
    app = FastAPI(
        title="Tilemesh tablet",
        version=version("tilemesh"),
        description=(
            'The map as the tablet received it. Errors are `{"detail": ...}`. On an address other '
            "than loopback, send `Authorization: Bearer TOKEN`."
        ),
        docs_url=None,
        redoc_url=None,
    )
    app.state.tablet_map, app.state.clock = tablet_map, clock
    if clock is None:
        watch_open_site(tablet_map.archive, tablet_map.annotations, tablet_map.is_site_open)
    for module in (
        status,
        timeline,
        changes,
        progress,
        tiles,
        navigation,
        pictures,
        annotations,
        findings,
        site,
        receipts,
        recovery,
        flight_order,
        downloads,
    ):
        app.include_router(module.router, prefix="/api")
    app.mount("/", StaticFiles(directory=Path(__file__).with_name("static"), html=True))
    app.add_middleware(GZipMiddleware, compresslevel=1)  # Once for each batch.
    app.add_middleware(BatchingMiddleware, plan_slot_count=_count_plan_slots())
    app.add_middleware(AccessMiddleware, endpoint=endpoint)

    @app.exception_handler(RequestValidationError)
    def describe_invalid_request(_: Request, error: RequestValidationError) -> JSONResponse:
        # The input is not echoed: it may hold NaN or a lone surrogate, which JSON cannot carry.
        details = [{key: item[key] for key in ("loc", "msg", "type")} for item in error.errors()]
        return JSONResponse({"detail": details}, 422)

    @app.exception_handler(ValueError)
    def describe_invalid_value(_: Request, error: ValueError) -> JSONResponse:
        return JSONResponse({"detail": str(error)}, 400)

    @app.exception_handler(RevisionConflictError)
    def describe_conflict(_: Request, error: RevisionConflictError) -> JSONResponse:
        body = {"detail": str(error), **dataclasses.asdict(error.marker)}
        if error.earlier_texts:
            body["earlier_texts"] = error.earlier_texts
        return JSONResponse(body, 409)

    @app.exception_handler(RegionConflictError)
    def describe_region_conflict(_: Request, error: RegionConflictError) -> JSONResponse:
        return JSONResponse({"detail": str(error), "region": dataclasses.asdict(error.region)}, 409)

    @app.exception_handler(site.SiteShiftError)
    def describe_site_shift(_: Request, error: site.SiteShiftError) -> JSONResponse:
        return JSONResponse({"detail": str(error), "shift_m": error.shift_m}, 409)

    @app.exception_handler(AmbiguousIdError)
    def describe_ambiguous_id(_: Request, error: AmbiguousIdError) -> JSONResponse:
        return JSONResponse({"detail": str(error)}, 404)

    @app.exception_handler(DeletedMarkerError)
    def describe_deletion(_: Request, error: DeletedMarkerError) -> JSONResponse:
        return JSONResponse({"detail": str(error)}, 410)

    @app.exception_handler(sqlite3.Error)
    @app.exception_handler(OSError)
    def describe_storage_error(_: Request, error: sqlite3.Error | OSError) -> JSONResponse:
        return JSONResponse({"detail": f"the tablet's storage failed: {error}"}, 503)

    return app


def _count_plan_slots() -> int:
    cores = os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else None
    return min(max(len(cores) if cores else os.cpu_count() or 1, 2), _MAX_PLAN_SLOT_COUNT)


@contextmanager
def open_server(
    tablet_directory: Path,
    endpoint: Endpoint,
    clock: LiveClock | None,
    run_id: str,
    boot_id: int | None = None,
) -> Iterator[tuple[uvicorn.Server, socket.socket]]:
    """Yield a server that is ready to run, and its listening socket."""
    tablet_map = TabletMap(tablet_directory, run_id, boot_id)
    config = uvicorn.Config(
        create_app(tablet_map, endpoint, clock),
        log_level="warning",
        lifespan="off",
        ws="none",
        proxy_headers=False,
        timeout_graceful_shutdown=1,
    )
    if endpoint.token and endpoint.uses_tls:
        certificate = PageCertificate(endpoint.token)
        with certificate.open_pem_file() as config.ssl_certfile:
            config.load()
        _logger.warning("The page's certificate has the %s", certificate.describe_fingerprints())
    with open_listener(endpoint.host, endpoint.port) as listener:
        if clock is None:  # A live page also carries the order to land, so it serves at once.
            tablet_map.warm_entrance_floor()
        sys.setswitchinterval(_SWITCH_INTERVAL_S)
        threading.Thread(target=_warm_caches, args=(tablet_map,), daemon=True).start()
        yield uvicorn.Server(config), listener


def _warm_caches(tablet_map: TabletMap) -> None:
    tablet_map.warm_entrance_floor()
    tablet_map.warm_caches()
    load_page_kernels()
    gc.freeze()  # A full collection of the modules and kernels stops all requests for 0.2 s.


def serve_run(
    run_directory: Path, endpoint: Endpoint, on_ready: Callable[[], None], tablet: int | None = None
) -> None:
    """Serve a finished run until SIGINT. `on_ready` is called once connections are accepted."""
    tablet_directory = find_tablet_directory(run_directory, tablet)
    # It extends the live mission's id, so an open page reloads and keeps its drafts.
    run_id = f"{read_run_id(tablet_directory)}-finished"
    with open_server(tablet_directory, endpoint, None, run_id) as (server, listener):
        on_ready()
        server.run([listener])
