"""A decoded request, and JSON responses."""

import asyncio
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import hdrs, web

from detnewton.api import HTTP_STATUS, MAX_VERSION, ErrorBody, ErrorCode, RetrainRequest
from detnewton.api.routes import Route
from detnewton.control.errors import ApiError
from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.replica import Replica

BODY_TIMEOUT_SECONDS = 30.0


@dataclass(frozen=True)
class Call:
    replica: Replica
    request: web.Request
    query: Any
    """Of the route's `query_type`."""
    body: Any
    """Of the route's `request_type`."""
    given_names: frozenset[str] = frozenset()
    """The fields of `body` that the client sent."""

    def get_version(self) -> int:
        text = self.request.match_info["version"]
        if not (text.isascii() and text.isdigit() and len(text) < len(str(MAX_VERSION))):
            raise ApiError(ErrorCode.NOT_FOUND, f"version {text[:40]!r} does not exist")
        return int(text)

    def get_retrain_id(self) -> str:
        text = self.request.match_info["id"]
        if not (text.isascii() and text.isalnum() and len(text) <= 64):
            raise ApiError(ErrorCode.NOT_FOUND, f"retrain {text[:64]!r} does not exist")
        return text


async def decode_call(replica: Replica, route: Route, request: web.Request) -> Call:
    try:
        query: object = msgspec.convert(dict(request.query), route.query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid query: {error}") from error
    if route.request_type is None:
        return Call(replica, request, query, None)
    if (encoding := request.headers.get(hdrs.CONTENT_ENCODING, "identity")).lower() != "identity":
        raise InputError(f"the request body must not be compressed, got Content-Encoding {encoding[:40]!r}")
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            fields = msgspec.json.decode(await request.read(), type=dict[str, Any])
        given_names = frozenset(fields)
        if route.request_type is RetrainRequest:
            fields |= msgspec.to_builtins(replica.config.get_training(str(fields.get("model", DEFAULT_MODEL)), fields))
        return Call(replica, request, query, msgspec.convert(fields, route.request_type), given_names)
    except TimeoutError as error:
        raise InputError(f"the request body did not arrive within {BODY_TIMEOUT_SECONDS:g} s") from error
    except (msgspec.DecodeError, ValueError, RecursionError, web.RequestPayloadError) as error:
        raise InputError(f"invalid request body: {str(error)[:500]}") from error


def create_json_response(value: object, status: int = 200) -> web.Response:
    """`value` is a struct, or bytes that are already JSON."""
    body = value if isinstance(value, bytes) else msgspec.json.encode(value)
    return web.Response(
        body=body, status=status, content_type="application/json", headers={"Cache-Control": "no-store"}
    )


def create_error_response(code: ErrorCode, message: str) -> web.Response:
    response = create_json_response(ErrorBody(code, message.encode(errors="replace").decode()), HTTP_STATUS[code])
    if code == ErrorCode.UNAUTHENTICATED:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response
