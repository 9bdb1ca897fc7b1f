"""HTTP requests to one replica."""

import http.client
import os
import ssl
import time
import weakref
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import urlsplit

import msgspec

from detnewton.api import ErrorBody
from detnewton.concurrency.addresses import open_connection
from detnewton.errors import DetnewtonError, InputError
from detnewton.security.tls import create_client_context, validate_token_destination

Body = TypeVar("Body")

MAX_IDLE_SECONDS = 5.0
"""Consecutive requests share a connection. A firewall may have silently dropped one that was idle for longer."""


@dataclass(frozen=True)
class HttpResponse:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def decode(self, body_type: type[Body]) -> Body:
        try:
            return msgspec.json.decode(self.body, type=body_type)
        except msgspec.DecodeError as error:
            raise DetnewtonError(f"the response is not a valid {body_type.__name__}: {error}") from error

    def describe_error(self) -> str:
        try:
            return msgspec.json.decode(self.body, type=ErrorBody).message
        except msgspec.DecodeError:
            return f"HTTP status {self.status}: {self.body[:200]!r}"


class _HttpRequest(NamedTuple):
    method: str
    target: str
    body: bytes | None
    headers: Mapping[str, str]


class _IdleConnection(NamedTuple):
    connection: http.client.HTTPConnection
    process_id: int
    expiry_time: float


class Endpoint:
    """A connection serves one request at a time, so one endpoint can be shared by threads and across forks."""

    def __init__(self, url: str, token: str, ca_file: str | None, ssl_context: ssl.SSLContext | None = None) -> None:
        """`ssl_context` has already loaded `ca_file`."""
        self.url = url
        validate_token_destination(url)
        parts = urlsplit(url)
        try:
            self._port = parts.port
        except ValueError as error:
            raise InputError(f"invalid URL {url!r}: {error}") from error
        if not (token and token.isascii() and token.isprintable()):
            raise InputError("the token must be one non-empty line of ASCII characters")
        self._host = str(parts.hostname)
        self._path_prefix = parts.path.rstrip("/")
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._ssl_context = (ssl_context or _create_ssl_context(ca_file)) if parts.scheme == "https" else None
        self._idle_connections: list[_IdleConnection] = []
        weakref.finalize(self, _close_connections, self._idle_connections)
        self._token, self._ca_file = token, ca_file

    def create_peer(self, url: str) -> "Endpoint | None":
        """Return an endpoint with the same token, or None unless `ca_file` authenticates both this one and `url`."""
        if self._ssl_context is None or self._ca_file is None or not url.startswith("https://"):
            return None
        with suppress(InputError):
            return Endpoint(url, self._token, self._ca_file, self._ssl_context)
        return None

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes | None,
        *,
        connect_seconds: float,
        response_seconds: float,
        headers: Mapping[str, str] | None = None,
    ) -> HttpResponse:
        """Raise `OSError` or `http.client.HTTPException` on failure. `response_seconds` limits each silence."""
        request = _HttpRequest(method, self._path_prefix + target, body, {**self._headers, **(headers or {})})
        if connection := self._take_idle_connection():
            # The replica may have closed it, for example in a restart.
            deadline = time.monotonic() + response_seconds
            try:
                return self._exchange_messages(connection, request, response_seconds)
            except (ConnectionError, ssl.SSLError):
                if time.monotonic() > deadline:  # The `wait` in the target of a long poll is outdated.
                    raise
        return self._exchange_messages(self._create_connection(connect_seconds), request, response_seconds)

    def close_idle_connections(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                idle = self._idle_connections.pop()
            except IndexError:
                return None
            if idle.process_id == os.getpid() and time.monotonic() < idle.expiry_time:
                return idle.connection
            idle.connection.close()

    def _create_connection(self, connect_seconds: float) -> http.client.HTTPConnection:
        if self._ssl_context is None:
            connection = http.client.HTTPConnection(self._host, self._port or 80, timeout=connect_seconds)
        else:
            connection = http.client.HTTPSConnection(
                self._host, self._port or 443, timeout=connect_seconds, context=self._ssl_context
            )
        connection._create_connection = open_connection  # type: ignore[attr-defined]
        return connection

    def _exchange_messages(
        self, connection: http.client.HTTPConnection, request: _HttpRequest, response_seconds: float
    ) -> HttpResponse:
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(response_seconds)
            connection.request(*request)
            # Otherwise its finalizer closes it, and discards a KeyboardInterrupt that is raised meanwhile.
            with connection.getresponse() as response:
                has_framing = response.length is not None or response.chunked
                response_body = response.read()
            if not (has_framing or response_body):  # `http.client` takes the end of the stream for that of the headers.
                raise http.client.HTTPException(f"the connection was closed in the headers of status {response.status}")
        except BaseException:
            connection.close()
            raise
        if not response.will_close:
            self._idle_connections.append(_IdleConnection(connection, os.getpid(), time.monotonic() + MAX_IDLE_SECONDS))
        return HttpResponse(response.status, response.headers, response_body)


def _close_connections(idle_connections: list[_IdleConnection]) -> None:
    for idle in idle_connections:
        idle.connection.close()


def _create_ssl_context(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context() if ca_file is None else create_client_context(Path(ca_file))
