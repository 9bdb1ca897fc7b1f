"""Monotonic reads of one model channel."""

import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from http import HTTPStatus

from detnewton.client.endpoint import HttpResponse
from detnewton.client.failover import ReplicaPool
from detnewton.model import Model


@dataclass(frozen=True)
class _CachedModel:
    model: Model
    committed_at: float
    """On this machine's monotonic clock."""


class ChannelReader:
    """`published` or `latest`. No call returns a version below one that an earlier call returned."""

    def __init__(self, pool: ReplicaPool, name: str, model_query: Mapping[str, object]) -> None:
        self._pool = pool
        self._query = model_query
        self._path = f"/v1/models/{name}"
        self._lock = threading.Lock()
        self._newest: _CachedModel | None = None

    def get_seen_version(self) -> int:
        return self._newest.model.version if self._newest else 0

    def get_age_seconds(self) -> float | None:
        return time.monotonic() - self._newest.committed_at if self._newest else None

    def read_model(self) -> Model:
        seen_version = self.get_seen_version()
        if not seen_version:
            return self._record_response(self._pool.read(self._path, self._query))
        response = self._pool.read(
            self._path,
            {**self._query, "after": seen_version - 1},
            is_stale=lambda response: response.status in (HTTPStatus.NO_CONTENT, HTTPStatus.NOT_FOUND),
        )
        return self._record_response(response)

    def poll_model(self, after: int, wait_seconds: float) -> Model | None:
        """Return a model above version `after`, or None after one poll of at most `wait_seconds`."""
        query = {**self._query, "after": max(after, self.get_seen_version() - 1)}
        response = self._pool.poll(self._path, query, wait_seconds)
        return None if response.status == HTTPStatus.NO_CONTENT else self._record_response(response)

    def _record_response(self, response: HttpResponse) -> Model:
        observation = _CachedModel(response.decode(Model), time.monotonic() - _compute_age_seconds(response))
        with self._lock:
            if self._newest is None or observation.model.version > self._newest.model.version:
                self._newest = observation
            return self._newest.model


def _compute_age_seconds(response: HttpResponse) -> float:
    """Both times come from the cluster, so the result does not depend on this machine's clock."""
    now = response.headers["Date"]
    age = parsedate_to_datetime(now) - parsedate_to_datetime(response.headers.get("Last-Modified", now))
    return max(0.0, age.total_seconds())
