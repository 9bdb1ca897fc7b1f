"""Retrying a request across replicas."""

import contextlib
import http.client
import math
import random
import ssl
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from http import HTTPStatus
from urllib.parse import urlencode

import msgspec

from detnewton.api import (
    CHANNEL_VERSION_HEADER,
    EPOCH_HEADER,
    HEARTBEAT_HEADER,
    HEARTBEAT_OPTION,
    LEADER_HEADER,
    MAX_WAIT_SECONDS,
    REPLICA_URLS_HEADER,
    UNCONFIRMED_HEADER,
    Health,
)
from detnewton.client.endpoint import Endpoint, HttpResponse
from detnewton.client.errors import CertificateError, NotFoundError, UnavailableError
from detnewton.errors import DetnewtonError, InputError

WRITE_TIMEOUT_SECONDS = 120.0
"""Submitting a retrain may read the footer of every file of the snapshot."""
WRITE_COPY_COUNT = 3
"""An unanswered write is sent this often, at equal intervals within the client's timeout."""
SHORT_POLL_SECONDS = 1.0
LONG_POLL_SECONDS = (MAX_WAIT_SECONDS / 3, MAX_WAIT_SECONDS)
"""A range, because a publication starts the polls of all clients together."""
REBALANCE_SECONDS = (300.0, 900.0)
_RANDOM = random.SystemRandom()
"""Processes that call `random.seed` with one value must not choose the same replica."""
HEDGE_DELAY_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 0.25
FIRST_BACKOFF_SECONDS = 0.005
BACKOFF_GROWTH = 1.2
MAX_BACKOFF_SECONDS = 0.25
_VALIDITY_PERIOD_CODES = (9, 10)
"""OpenSSL's "not yet valid" and "has expired", which can end without a change to the client."""

ERROR_TYPES: Mapping[int, type[DetnewtonError]] = {
    HTTPStatus.BAD_REQUEST: InputError,
    HTTPStatus.UNAUTHORIZED: InputError,
    HTTPStatus.FORBIDDEN: InputError,
    HTTPStatus.REQUEST_ENTITY_TOO_LARGE: InputError,
    HTTPStatus.NOT_FOUND: NotFoundError,
}


class _EndpointOrder:
    """The order in which requests try the replicas. The list is replaced, never changed, so threads can share it."""

    def __init__(self, endpoints: list[Endpoint]) -> None:
        self._endpoints = endpoints

    def list_endpoints(self) -> list[Endpoint]:
        return self._endpoints

    def rotate_to_endpoint(self, endpoint: Endpoint) -> None:
        endpoints = self._endpoints
        index = endpoints.index(endpoint) if endpoint in endpoints else 0
        self._endpoints = endpoints[index:] + endpoints[:index]

    def prepend_endpoints(self, endpoints: list[Endpoint]) -> None:
        self._endpoints = list(dict.fromkeys([*endpoints, *self._endpoints]))

    def remove_endpoints(self, endpoints: Collection[Endpoint]) -> None:
        self._endpoints = [endpoint for endpoint in self._endpoints if endpoint not in endpoints]

    def promote_endpoint(self, endpoint: Endpoint) -> None:
        self._endpoints = sorted(self._endpoints, key=lambda other: other is not endpoint)

    def demote_endpoint(self, endpoint: Endpoint) -> None:
        self._endpoints = sorted(self._endpoints, key=lambda other: other is endpoint)


class ReplicaPool:
    """Sends each request to the replica that last answered, and on failure to the others in turn.

    The replicas that are not among `endpoints` are learned from responses, and used once all of those have failed.
    """

    def __init__(self, endpoints: list[Endpoint], timeout_seconds: float, request_timeout_seconds: float) -> None:
        self._endpoints = endpoints
        self._timeout_seconds = timeout_seconds
        self.request_timeout_seconds = request_timeout_seconds
        self._request_order = _EndpointOrder(endpoints)
        self._poll_order = _EndpointOrder(_RANDOM.sample(endpoints, len(endpoints)))
        self._heartbeat_seconds: dict[Endpoint, float] = {}
        self._avoided_epoch: str | None = None
        self._rebalance_time = time.monotonic() + _RANDOM.uniform(*REBALANCE_SECONDS)
        self._has_had_response = False
        self._learned_endpoints: list[Endpoint] = []
        self._replica_urls_text: str | None = None

    def read(
        self,
        path: str,
        query: Mapping[str, object] | None = None,
        *,
        wait_seconds: float = 0.0,
        is_stale: Callable[[HttpResponse], bool] = lambda response: False,
        report_failure: Callable[[], None] = lambda: None,
    ) -> HttpResponse:
        """GET `path`, as a long poll if `wait_seconds` is positive.

        A response for which `is_stale` holds is returned only after every other replica has been tried once, and
        an unconfirmed one only if none is confirmed.
        `report_failure` is called whenever one replica has failed.
        """
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        wait_deadline = time.monotonic() + wait_seconds

        def send_read(endpoint: Endpoint) -> HttpResponse:
            remaining_seconds = max(0.0, wait_deadline - time.monotonic())
            if wait_seconds:
                parameters["wait"] = f"{remaining_seconds:.3f}"
            target = f"{path}?{urlencode(parameters)}" if parameters else path
            return self._send_request(endpoint, "GET", target, None, self.request_timeout_seconds + remaining_seconds)

        return self._fail_over(
            self._request_order, send_read, is_stale, wait_seconds + self._timeout_seconds, report_failure
        )

    def iterate_responses(self, path: str, query: Mapping[str, object]) -> Iterator[HttpResponse]:
        """GET `path` once from each replica, and yield the responses as they arrive.

        The others are asked together, as soon as the first is slow or the caller wants a second response.
        """
        first, *others = endpoints = self._list_candidates(self._request_order)
        failures: list[OSError | http.client.HTTPException] = []

        def start_read(endpoint: Endpoint) -> Future[HttpResponse]:
            return self._start_request(
                endpoint, "GET", f"{path}?{urlencode(query)}", None, self.request_timeout_seconds
            )

        requests = {start_read(first): first}
        while requests:
            for request in wait(requests, HEDGE_DELAY_SECONDS if others else None, FIRST_COMPLETED).done:
                endpoint = requests.pop(request)
                try:
                    response = request.result()
                except (OSError, http.client.HTTPException) as error:
                    failures.append(error)
                    continue
                self._has_had_response = True
                if not _is_retryable(response):
                    self._record_answer(self._request_order, endpoint, response)
                    yield _check_status(response)
            requests |= {start_read(endpoint): endpoint for endpoint in others}
            others = []
        if sum(map(_is_untrusted, failures)) == len(endpoints):
            raise _build_certificate_error(map(str, failures))

    def poll(
        self,
        path: str,
        query: Mapping[str, object],
        max_wait_seconds: float,
        report_failure: Callable[[], None],
        min_version: int,
    ) -> HttpResponse:
        """Long-poll the channel `path` for at most `max_wait_seconds`, on a random replica other than the leader.

        Without heartbeats a silent replica is noticed only when the poll times out, so the poll is then short.
        The replica ends the poll if the channel's version is below `min_version`.
        """
        start_time = time.monotonic()
        if start_time >= self._rebalance_time:
            self._rebalance_polls()
        max_wait_seconds = min(max_wait_seconds, _RANDOM.uniform(*LONG_POLL_SECONDS), self._rebalance_time - start_time)

        def send_poll(endpoint: Endpoint, heartbeat_seconds: float | None = None) -> HttpResponse:
            wait_seconds = max(0.0, start_time + max_wait_seconds - time.monotonic())
            if heartbeat_seconds is None:
                wait_seconds = min(wait_seconds, SHORT_POLL_SECONDS)
            response = endpoint.send_request(
                "GET",
                f"{path}?{urlencode({**query, 'wait': f'{wait_seconds:.3f}'})}",
                None,
                connect_seconds=self.request_timeout_seconds,
                response_seconds=self.request_timeout_seconds + min(wait_seconds, heartbeat_seconds or math.inf),
                headers={"Connection": HEARTBEAT_OPTION, CHANNEL_VERSION_HEADER: str(min_version)},
            )
            if interval := response.headers[HEARTBEAT_HEADER]:
                self._heartbeat_seconds[endpoint] = float(interval)
            return response

        order, response = self._poll_order, None
        endpoint = order.list_endpoints()[0]
        if heartbeat_seconds := self._heartbeat_seconds.get(endpoint):
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = send_poll(endpoint, heartbeat_seconds)
            if response is None or _is_retryable(response):
                response = None
                report_failure()
                self._release_endpoint(endpoint)
                order.demote_endpoint(endpoint)
            else:
                self._learn_endpoints(endpoint, response)
        if response is None:
            timeout_seconds = min(max_wait_seconds, SHORT_POLL_SECONDS) + self._timeout_seconds
            response = self._fail_over(order, send_poll, lambda response: False, timeout_seconds, report_failure)
        # Once for each epoch, because the leader may be the only replica that this client can reach.
        if (epoch := response.headers[EPOCH_HEADER]) not in (None, self._avoided_epoch):
            self._avoided_epoch = epoch
            leader = order.list_endpoints()[0]
            self._release_endpoint(leader)
            order.demote_endpoint(leader)
        for other in order.list_endpoints()[1:]:
            if other.url == response.headers[LEADER_HEADER]:
                order.demote_endpoint(other)
        return _check_status(response)

    def download(
        self, path: str, check_response: Callable[[HttpResponse], None], *, follows_read: bool
    ) -> HttpResponse:
        """GET a large file from the replica of the polls, or with `follows_read` from that of the last read.

        An `OSError` from `check_response` moves on to the next.
        """

        def send_download(endpoint: Endpoint) -> HttpResponse:
            check_response(response := self._send_request(endpoint, "GET", path, None, self.request_timeout_seconds))
            return response

        order = self._request_order if follows_read else self._poll_order
        return self._fail_over(order, send_download, lambda response: False, self._timeout_seconds)

    def _list_candidates(self, order: _EndpointOrder) -> list[Endpoint]:
        return list(dict.fromkeys([*order.list_endpoints(), *self._learned_endpoints]))

    def _record_answer(self, order: _EndpointOrder, endpoint: Endpoint, response: HttpResponse) -> None:
        if endpoint not in order.list_endpoints():
            order.prepend_endpoints(self._learned_endpoints)
        order.rotate_to_endpoint(endpoint)
        self._learn_endpoints(endpoint, response)

    def _learn_endpoints(self, endpoint: Endpoint, response: HttpResponse) -> None:
        """A client that reaches a replica under another URL, as through a proxy, may have no route to the others."""
        text = response.headers[REPLICA_URLS_HEADER]
        if text in (None, self._replica_urls_text):
            return
        urls = {url.rstrip("/") for url in text.split()}
        if endpoint.url.rstrip("/") not in urls:
            return
        urls -= {given.url.rstrip("/") for given in self._endpoints}
        former = {learned.url: learned for learned in self._learned_endpoints}
        endpoints = [peer for url in urls if (peer := former.pop(url, None) or endpoint.create_peer(url))]
        self._learned_endpoints, self._replica_urls_text = _RANDOM.sample(endpoints, len(endpoints)), text
        for order in (self._request_order, self._poll_order):
            order.remove_endpoints(former.values())

    def _rebalance_polls(self) -> None:
        """Try a random replica first and the current one second, so that a restarted replica gets readers again."""
        self._rebalance_time = time.monotonic() + _RANDOM.uniform(*REBALANCE_SECONDS)
        if (endpoint := _RANDOM.choice(self._endpoints)) is not (current := self._poll_order.list_endpoints()[0]):
            self._release_endpoint(current)
            self._poll_order.promote_endpoint(endpoint)

    def _release_endpoint(self, endpoint: Endpoint) -> None:
        """Its next poll is short, and shows whether it has become the leader."""
        self._heartbeat_seconds.pop(endpoint, None)
        endpoint.close_idle_connections()

    def write(
        self, method: str, path: str, body: object = None, query: Mapping[str, object] | None = None
    ) -> HttpResponse:
        """Every attempt carries the revision that the first one read, so a delayed copy cannot undo a later change."""
        encoded_body = None if body is None else msgspec.json.encode(body, enc_hook=_convert_array)
        revision = None

        def send_write(endpoint: Endpoint) -> HttpResponse:
            nonlocal revision
            probe = self._send_request(endpoint, "GET", "/readyz", None, self.request_timeout_seconds)
            if probe.status != HTTPStatus.OK and not _has_revision(probe):
                return probe
            if revision is None:
                revision = probe.decode(Health).revision
            parameters = dict(query or {}) | ({} if revision is None else {"revision": revision})
            target = f"{path}?{urlencode(parameters)}" if parameters else path
            return self._send_monitored_request(endpoint, method, target, encoded_body)

        return self._fail_over(self._request_order, send_write, lambda response: False, self._timeout_seconds)

    def _send_monitored_request(self, endpoint: Endpoint, method: str, target: str, body: bytes | None) -> HttpResponse:
        """Wait up to `WRITE_TIMEOUT_SECONDS`, but only while the replica answers probes: it may be paused meanwhile.

        A stalled connection looks like a slow write, so copies follow on other connections. The first answer counts.
        """
        responses: list[Future[HttpResponse]] = []
        start_time = time.monotonic()
        interval_seconds = max(self._timeout_seconds / WRITE_COPY_COUNT, self.request_timeout_seconds)

        while True:
            if len(responses) < min(WRITE_COPY_COUNT, 1 + (time.monotonic() - start_time) // interval_seconds):
                responses.append(self._start_request(endpoint, method, target, body, WRITE_TIMEOUT_SECONDS))
            if wait(responses, PROBE_INTERVAL_SECONDS, FIRST_COMPLETED).done:
                return next(filter(Future.done, responses)).result()
            self._send_request(endpoint, "GET", "/healthz", None, self.request_timeout_seconds)

    def _start_request(
        self, endpoint: Endpoint, method: str, target: str, body: bytes | None, response_seconds: float
    ) -> Future[HttpResponse]:
        response: Future[HttpResponse] = Future()

        def send_request() -> None:
            try:
                response.set_result(self._send_request(endpoint, method, target, body, response_seconds))
            except Exception as error:
                response.set_exception(error)

        threading.Thread(target=send_request, daemon=True).start()
        return response

    def _send_request(
        self, endpoint: Endpoint, method: str, target: str, body: bytes | None, response_seconds: float
    ) -> HttpResponse:
        return endpoint.send_request(
            method, target, body, connect_seconds=self.request_timeout_seconds, response_seconds=response_seconds
        )

    def _fail_over(
        self,
        order: _EndpointOrder,
        send: Callable[[Endpoint], HttpResponse],
        is_stale: Callable[[HttpResponse], bool],
        timeout_seconds: float,
        report_failure: Callable[[], None] = lambda: None,
    ) -> HttpResponse:
        """Try every replica at least once, and repeat until `timeout_seconds` have passed."""
        deadline = time.monotonic() + timeout_seconds
        backoff_seconds, is_any_trusted = FIRST_BACKOFF_SECONDS, False
        while True:
            failures, untrusted_count, stale_response = [], 0, None
            for endpoint in self._list_candidates(order):
                try:
                    response = send(endpoint)
                except (OSError, http.client.HTTPException) as error:
                    failures.append(f"{endpoint.url}: {error}")
                    untrusted_count += _is_untrusted(error)
                    report_failure()
                    continue
                is_any_trusted = self._has_had_response = True
                if _is_retryable(response):
                    failures.append(f"{endpoint.url}: {response.describe_error()}")
                elif is_stale(response):
                    if stale_response is None or UNCONFIRMED_HEADER not in response.headers:
                        stale_response = response
                else:
                    self._record_answer(order, endpoint, response)
                    return _check_status(response)
                report_failure()
            if stale_response is not None:
                return _check_status(stale_response)
            is_late = time.monotonic() >= deadline
            if untrusted_count == len(failures) or (
                untrusted_count and not is_any_trusted and self._is_ca_wrong(untrusted_count, len(failures), is_late)
            ):
                raise _build_certificate_error(failures)
            if is_late:
                raise UnavailableError(f"no replica answered within {timeout_seconds:g} s ({'; '.join(failures)})")
            time.sleep(backoff_seconds)
            backoff_seconds = min(backoff_seconds * BACKOFF_GROWTH, MAX_BACKOFF_SECONDS)

    def _is_ca_wrong(self, untrusted_count: int, endpoint_count: int, is_late: bool) -> bool:
        """Judge untrusted replicas while the others are unreachable.

        One wrong certificate must not end a client that has worked and is waiting out an outage of the others.
        """
        is_majority = 2 * untrusted_count > endpoint_count
        return is_majority and is_late if self._has_had_response else is_majority or is_late


def _is_retryable(response: HttpResponse) -> bool:
    """408 and 429 come from a proxy."""
    is_throttled = response.status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
    return is_throttled or response.status >= HTTPStatus.INTERNAL_SERVER_ERROR


def _has_revision(probe: HttpResponse) -> bool:
    """A replica that is unready only because the disks are full has confirmed one, and accepts some writes."""
    try:
        return msgspec.json.decode(probe.body, type=Health).revision is not None
    except msgspec.DecodeError:
        return False


def _is_untrusted(error: Exception) -> bool:
    return isinstance(error, ssl.SSLCertVerificationError) and error.verify_code not in _VALIDITY_PERIOD_CODES


def _build_certificate_error(failures: Iterable[str]) -> CertificateError:
    return CertificateError(f"no replica's certificate is trusted; check ca_file ({'; '.join(failures)})")


def _convert_array(value: object) -> object:
    """Convert a scalar or an array of NumPy, which the client does not import."""
    if not hasattr(value, "tolist"):
        raise InputError(f"a value of type {type(value).__name__} cannot be sent as JSON")
    return value.tolist()


def _check_status(response: HttpResponse) -> HttpResponse:
    if response.status in (HTTPStatus.OK, HTTPStatus.NO_CONTENT):
        return response
    raise ERROR_TYPES.get(response.status, DetnewtonError)(response.describe_error())
