"""HTTP requests to one replica."""

import contextlib
import http.client
import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec

from detnewton.api import ErrorBody
from detnewton.errors import DetnewtonError, InputError
from detnewton.security.tls import create_client_context, validate_token_destination

Body = TypeVar("Body")


@dataclass(frozen=True)
class Response:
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


class Endpoint:
    """Each request uses a new connection, so one endpoint can be shared by threads and across forks."""

    def __init__(self, url: str, token: str, ca_file: str | None) -> None:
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
        self._ssl_context = _create_ssl_context(ca_file) if parts.scheme == "https" else None

    def send_request(
        self, method: str, target: str, body: bytes | None, *, connect_seconds: float, response_seconds: float
    ) -> Response:
        """Raise `OSError` or `http.client.HTTPException` unless a complete response arrives within the timeouts."""
        if self._ssl_context is None:
            connection = http.client.HTTPConnection(self._host, self._port or 80, timeout=connect_seconds)
        else:
            connection = http.client.HTTPSConnection(
                self._host, self._port or 443, timeout=connect_seconds, context=self._ssl_context
            )
        with contextlib.closing(connection):
            connection.connect()
            connection.sock.settimeout(response_seconds)
            connection.request(method, self._path_prefix + target, body, self._headers)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())


def _create_ssl_context(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context() if ca_file is None else create_client_context(Path(ca_file))
