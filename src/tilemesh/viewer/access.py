"""Decides who may read and write.

Without a token the Host header must name loopback, which defeats DNS rebinding. A write from a
browser must come from the page's own origin, with or without a token.
"""

import secrets
from typing import Final

from starlette.datastructures import MutableHeaders
from starlette.requests import Request
from starlette.responses import JSONResponse, RedirectResponse, Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from tilemesh.viewer.endpoint import Endpoint, is_loopback

MAX_BODY_BYTES: Final = 16_384
_COOKIE_LIFETIME_S: Final = 7 * 24 * 3600
_RESPONSE_HEADERS: Final = {
    "Content-Security-Policy": (
        "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; "
        "frame-ancestors 'none'"
    ),
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "same-origin",
    "Cache-Control": "no-store",
}


class AccessMiddleware:
    def __init__(self, app: ASGIApp, endpoint: Endpoint) -> None:
        self._app = app
        self._token, self._uses_tls = endpoint.token, endpoint.uses_tls
        self._cookie_name = f"tilemesh_token_{endpoint.port}"

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_headers(message: Message) -> None:
            if message["type"] == "http.response.start":
                MutableHeaders(scope=message).update(_RESPONSE_HEADERS)
            await send(message)

        request = Request(scope)
        response = self._check_identity(request) or _check_write(request)
        await (response or self._app)(scope, receive, send_with_headers)

    def _check_identity(self, request: Request) -> Response | None:
        if not self._token:
            host = request.headers.get("host", "")
            name = host[1:].partition("]")[0] if host.startswith("[") else host.partition(":")[0]
            if is_loopback(name.lower()):
                return None
            return _create_refusal(403, f"Host {host!r} is not a loopback address")
        if request.method == "GET" and self._is_token(request.query_params.get("token", "")):
            response: Response = RedirectResponse("/", 303)
            response.set_cookie(
                self._cookie_name,
                self._token,
                _COOKIE_LIFETIME_S,
                secure=self._uses_tls,
                httponly=True,
                samesite="lax",
            )
            return response
        bearer = request.headers.get("authorization", "").removeprefix("Bearer ")
        if self._is_token(bearer) or self._is_token(request.cookies.get(self._cookie_name, "")):
            return None
        response = _create_refusal(401, "a token is required: open the URL that tilemesh printed")
        response.headers["WWW-Authenticate"] = "Bearer"
        return response

    def _is_token(self, candidate: str) -> bool:
        assert self._token
        return secrets.compare_digest(candidate.encode(), self._token.encode())


def _check_write(request: Request) -> Response | None:
    if request.method in ("GET", "HEAD"):
        return None
    headers = request.headers
    origin = headers.get("origin")
    if origin is not None and origin.partition("://")[2] != headers.get("host"):
        return _create_refusal(403, f"Origin {origin!r} may not write")
    if headers.get("sec-fetch-site", "same-origin") != "same-origin":
        return _create_refusal(403, "another site may not write")
    if "transfer-encoding" in headers:
        return _create_refusal(411, "Content-Length is required")
    if int(headers.get("content-length", 0)) > MAX_BODY_BYTES:
        return _create_refusal(413, f"the request body exceeds {MAX_BODY_BYTES} bytes")
    return None


def _create_refusal(status_code: int, detail: str) -> Response:
    return JSONResponse({"detail": detail}, status_code)
