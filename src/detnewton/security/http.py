"""Bearer-token authentication for aiohttp servers and clients."""

import logging
import socket
import ssl
from collections.abc import Iterable
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import hdrs, web
from aiohttp.abc import AbstractResolver, ResolveResult
from aiohttp.http import HttpProcessingError

from detnewton.concurrency.addresses import resolve_host
from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.security.credentials import NodeCredentials
from detnewton.security.tls import create_client_context, validate_token_destination

_LINGERING_SECONDS = 2.0
"""How long the rest of a refused request's body is read and discarded, so that its sender can receive the refusal."""
_DNS_CACHE_SECONDS = 1
"""It only limits the rate of lookups. Each second delays the connections to a replica that has a new address."""


class _LastAddressResolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=address.ip, port=port, family=address.family, proto=0, flags=flags)
            for address in await run_in_daemon_thread(resolve_host, host)
        ]

    async def close(self) -> None:
        pass


def create_connector(context: ssl.SSLContext | bool) -> aiohttp.TCPConnector:
    """Return a connector to other nodes, which keeps their last addresses while DNS fails."""
    return aiohttp.TCPConnector(ssl=context, limit=0, resolver=_LastAddressResolver(), ttl_dns_cache=_DNS_CACHE_SECONDS)


def create_runner(application: web.Application, shutdown_seconds: float) -> web.AppRunner:
    """Return the runner of a listener. It decompresses no request body: aiohttp would do so even after a refusal."""
    server_logger = logging.getLogger("aiohttp.server")
    server_logger.addFilter(_remove_request_text)
    return web.AppRunner(
        application,
        access_log=None,
        logger=server_logger,
        shutdown_timeout=shutdown_seconds,
        auto_decompress=False,
        lingering_time=_LINGERING_SECONDS,
    )


def _remove_request_text(record: logging.LogRecord) -> bool:
    """Log only the type of a parser's error. Its message quotes the request, possibly from the middle of a token."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError | web.RequestPayloadError):
        record.msg, record.args = f"{record.getMessage()}: malformed HTTP ({type(error).__name__})", None
        record.exc_info = None
    return True


def get_bearer_token(request: web.Request) -> str:
    """Return the request's token, or an empty string."""
    scheme, _, token = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else ""


def build_unauthorized_error() -> web.HTTPUnauthorized:
    return web.HTTPUnauthorized(
        text=msgspec.json.encode(
            {"error": "unauthenticated", "message": "the bearer token is missing or invalid"}
        ).decode(),
        content_type="application/json",
        headers={hdrs.WWW_AUTHENTICATE: "Bearer"},
    )


def create_session(
    token: str,
    ca_certificate_path: Path | None,
    urls: Iterable[str],
    request_class: type[aiohttp.ClientRequest] = aiohttp.ClientRequest,
) -> aiohttp.ClientSession:
    """Return a session that sends `token` with every request. `urls` are the servers that it will be used for."""
    for url in urls:
        validate_token_destination(url)
    context = create_client_context(ca_certificate_path) if ca_certificate_path else True
    return aiohttp.ClientSession(
        connector=create_connector(context),
        headers={hdrs.AUTHORIZATION: f"Bearer {token}"},
        cookie_jar=aiohttp.DummyCookieJar(),
        request_class=request_class,
    )


def create_peer_session(credentials: NodeCredentials, urls: Iterable[str]) -> aiohttp.ClientSession:
    """Return a replica's or a relay's session for requests to the replicas at `urls`."""
    return create_session(credentials.token, credentials.tls.ca_certificate_path if credentials.tls else None, urls)


def describe_request_error(error: Exception) -> str:
    """Use this instead of `repr`, which for aiohttp's response errors includes the request's bearer token."""
    return f"{type(error).__name__}: {error}".removesuffix(": ")
