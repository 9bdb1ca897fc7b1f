"""Creates the history of a new deployment through its replicas' API."""

import http.client
import ssl
import time
from collections.abc import Callable, Sequence
from functools import partial
from http import HTTPStatus
from typing import TypeVar

import msgspec

from detnewton.api import BootstrapRequest, BootstrapStatus, Health
from detnewton.client.endpoint import Endpoint, HttpResponse
from detnewton.client.errors import CertificateError, UnavailableError
from detnewton.client.failover import ERROR_TYPES
from detnewton.errors import DetnewtonError

T = TypeVar("T")

_PATH = "/v1/bootstrap"
_REQUEST_TIMEOUT_SECONDS = 10.0


class HistoryExistsError(DetnewtonError):
    """A replica had a history before this command had sent its request."""


class _RetryableError(Exception):
    """The message says what the command waits for."""


class BootstrapCommand:
    """One run of the command. It inspects the replicas once, and its requests name only the processes that it found.

    So a run that is paused or repeats a request cannot create a history after the replicas have lost an earlier one.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_file: str | None,
        *,
        timeout_seconds: float,
        interval_seconds: float,
        report_wait: Callable[[str], None],
    ) -> None:
        """`report_wait` gets the reason for each wait of `interval_seconds`."""
        self._endpoints = [Endpoint(url, token, ca_file) for url in urls]
        self._deadline = time.monotonic() + timeout_seconds
        self._interval_seconds = interval_seconds
        self._report_wait = report_wait

    def inspect_replicas(self) -> BootstrapRequest:
        """Wait until every replica has shown that it is empty. Raise `HistoryExistsError` if one is not."""
        return self._repeat_attempt(self._try_inspection, "no history was created")

    def create_history(self, request: BootstrapRequest) -> None:
        self._repeat_attempt(partial(self._try_creation, request), "the history is not ready")

    def _repeat_attempt(self, attempt: Callable[[], T], outcome: str) -> T:
        while True:
            try:
                return attempt()
            except _RetryableError as error:
                if time.monotonic() > self._deadline:
                    raise UnavailableError(f"{outcome} before the timeout: {error}") from error
                self._report_wait(str(error))
            time.sleep(self._interval_seconds)

    def _try_inspection(self) -> BootstrapRequest:
        """Every URL must answer, because one may belong to a replica that the others' configuration omits."""
        statuses: dict[str, BootstrapStatus] = {}
        problems = []
        for endpoint in self._endpoints:
            try:
                status = statuses[endpoint.url] = _send_request(endpoint, "GET", _PATH).decode(BootstrapStatus)
            except _RetryableError as error:
                problems.append(str(error))
                continue
            if status.history_names:
                raise HistoryExistsError(f"{status.problem}, so nothing was changed")
            if status.problem:
                problems.append(status.problem)
        if problems:
            raise _RetryableError(problems[0])
        (first_url, first_status), *others = statuses.items()
        for url, status in others:
            if status.process_ids != first_status.process_ids:
                raise _RetryableError(f"{first_url} and {url} report different replicas")
        return BootstrapRequest(first_status.process_ids)

    def _try_creation(self, request: BootstrapRequest) -> None:
        """Return once a replica is ready. Until then, a restart of the replicas can discard the new store."""
        endpoint = self._endpoints[0]
        status = _send_request(endpoint, "POST", _PATH, msgspec.json.encode(request)).decode(BootstrapStatus)
        if not status.history_names:
            raise _RetryableError(status.problem or "the replicas are starting")
        health = _send_request(endpoint, "GET", "/healthz").decode(Health)
        if not health.is_ready:
            raise _RetryableError(f"{health.replica} is not ready: {health.reason}")


def _send_request(endpoint: Endpoint, method: str, path: str, body: bytes | None = None) -> HttpResponse:
    try:
        response = endpoint.send_request(
            method, path, body, connect_seconds=_REQUEST_TIMEOUT_SECONDS, response_seconds=_REQUEST_TIMEOUT_SECONDS
        )
    except ssl.SSLCertVerificationError as error:
        raise CertificateError(f"the certificate of {endpoint.url} is not trusted; check ca_file ({error})") from error
    except (OSError, http.client.HTTPException) as error:
        raise _RetryableError(f"{endpoint.url} does not answer: {error}") from error
    if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
        raise _RetryableError(f"{endpoint.url}: {response.describe_error()}")
    if response.status != HTTPStatus.OK:
        raise ERROR_TYPES.get(response.status, DetnewtonError)(response.describe_error())
    return response
