"""Monotonic reads of one model channel."""

import logging
import math
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from functools import partial
from http import HTTPStatus

from detnewton.api import UNCONFIRMED_HEADER
from detnewton.client.coefficients import download_coefficients
from detnewton.client.endpoint import HttpResponse
from detnewton.client.errors import NotFoundError, UnavailableError
from detnewton.client.failover import ReplicaPool
from detnewton.client.model_cache import ModelCache
from detnewton.model import Model

logger = logging.getLogger(__name__)

_ABSENT_STATUSES: tuple[int, ...] = (HTTPStatus.NO_CONTENT, HTTPStatus.NOT_FOUND)


@dataclass(frozen=True)
class _CachedModel:
    model: Model
    committed_at: float
    """On this machine's monotonic clock."""


class ChannelReader:
    """`published` or `latest`. No call returns a version below one that an earlier call returned."""

    def __init__(
        self,
        pool: ReplicaPool,
        name: str,
        model_query: Mapping[str, object],
        allows_unconfirmed: bool = False,
        cache: ModelCache | None = None,
    ) -> None:
        self._confirmation_deadline = -math.inf
        """The monotonic time at which `is_confirmed` becomes False."""
        self._allows_unconfirmed = allows_unconfirmed
        self._cache = cache
        self._pool = pool
        self._query = model_query
        self._path = f"/v1/models/{name}"
        self._lock = threading.Lock()
        self._newest: _CachedModel | None = None

    @property
    def is_confirmed(self) -> bool:
        """Whether a replica with a quorum answered the last read, and no failover since has outlasted one request."""
        return time.monotonic() < self._confirmation_deadline

    @is_confirmed.setter
    def is_confirmed(self, is_confirmed: bool) -> None:
        self._confirmation_deadline = math.inf if is_confirmed else -math.inf

    def _limit_confirmation(self) -> None:
        deadline = time.monotonic() + self._pool.request_timeout_seconds
        self._confirmation_deadline = min(self._confirmation_deadline, deadline)

    def get_seen_version(self) -> int:
        return self._newest.model.version if self._newest else 0

    def get_age_seconds(self) -> float | None:
        return time.monotonic() - self._newest.committed_at if self._newest else None

    def read_model(self) -> Model:
        if self._allows_unconfirmed and (model := self._read_available_model()):
            return model
        if seen_version := self.get_seen_version():
            query, stale_statuses = {**self._query, "after": seen_version - 1}, _ABSENT_STATUSES
        else:
            query, stale_statuses = (
                {**self._query, "allow_unconfirmed": "true" if self._allows_unconfirmed else None},
                (),
            )
        read = partial(self._pool.read, self._path, query, is_stale=lambda response: response.status in stale_statuses)
        return self._record_response(self._track_confirmation(read))

    def _track_confirmation(self, send_request: Callable[..., HttpResponse]) -> HttpResponse:
        try:
            response = send_request(report_failure=self._limit_confirmation)
        except UnavailableError:
            self.is_confirmed = False
            raise
        self.is_confirmed = UNCONFIRMED_HEADER not in response.headers
        return response

    def _read_available_model(self) -> Model | None:
        """Return a confirmed model if any replica has one, and otherwise the newest of the replicas and the cache."""
        if self._cache and (cached := self._cache.load_model(self.get_seen_version())):
            model, trained_at = cached
            self._record_model(model, max(0.0, time.time() - trained_at))
        seen_version = self.get_seen_version()
        query = {**self._query, "after": max(seen_version - 1, 0), "allow_unconfirmed": "true"}
        for response in self._pool.iterate_responses(self._path, query):
            if response.status == HTTPStatus.NO_CONTENT:
                if seen_version and self._cache:
                    raise NotFoundError(
                        f"{self._cache.directory} has version {seen_version}, but the cluster publishes none as high: "
                        "the model was deleted, or cache_directory is another deployment's. Delete that directory"
                    )
                return None
            try:
                model = self._record_response(response)
            except UnavailableError:  # No replica has sent its coefficient file.
                break
            if UNCONFIRMED_HEADER not in response.headers:
                self.is_confirmed = True
                return model
        self.is_confirmed = False
        if self._newest:
            logger.warning("no replica confirms that version %d is the published one", self.get_seen_version())
        return self._newest.model if self._newest else None

    def poll_model(self, after: int, wait_seconds: float) -> Model | None:
        """Return a model above version `after`, or None after one poll of at most `wait_seconds`."""
        if self._allows_unconfirmed and (not self.is_confirmed or after < self.get_seen_version()):
            model = self._read_available_model()
            if model is not None and model.version > after:
                return model
        query = {**self._query, "after": max(after, self.get_seen_version() - 1)}
        if self._allows_unconfirmed:
            query["allow_unconfirmed"] = "true"
        response = self._track_confirmation(partial(self._pool.poll, self._path, query, wait_seconds))
        return None if response.status == HTTPStatus.NO_CONTENT else self._record_response(response)

    def _record_response(self, response: HttpResponse) -> Model:
        model, response_time = response.decode(Model), time.monotonic()
        try:
            if model.version > self.get_seen_version():
                download_coefficients(self._pool, model)
        except NotFoundError as error:
            raise UnavailableError(f"version {model.version} was replaced during the read: {error}") from error
        return self._record_model(model, _compute_age_seconds(response) + time.monotonic() - response_time)

    def _record_model(self, model: Model, age_seconds: float) -> Model:
        """A model is in the cache before any call returns it, so that a restart does not go back in version."""
        with self._lock:
            if self._newest is None or model.version > self._newest.model.version:
                if self._cache:
                    self._cache.save_model(model, time.time() - age_seconds)
                self._newest = _CachedModel(model, time.monotonic() - age_seconds)
            return self._newest.model


def _compute_age_seconds(response: HttpResponse) -> float:
    """Both times come from the cluster, so the result does not depend on this machine's clock."""
    now = response.headers["Date"]
    age = parsedate_to_datetime(now) - parsedate_to_datetime(response.headers.get("Last-Modified", now))
    return max(0.0, age.total_seconds())
