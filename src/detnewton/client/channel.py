"""Monotonic reads of one model channel."""

import logging
import math
import os
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from email.utils import parsedate_to_datetime
from http import HTTPStatus

from detnewton.api import CHANNEL_VERSION_HEADER, UNCONFIRMED_HEADER
from detnewton.client.coefficients import download_coefficients
from detnewton.client.endpoint import HttpResponse
from detnewton.client.errors import NotFoundError, UnavailableError
from detnewton.client.failover import ReplicaPool
from detnewton.client.model_cache import ModelCache
from detnewton.model import Model

logger = logging.getLogger(__name__)


class _PrunedVersionError(UnavailableError):
    """The coefficient file of `version` was removed between the read of its JSON and the download."""

    def __init__(self, version: int, cause: NotFoundError) -> None:
        super().__init__(f"the coefficient file of version {version} is not stored: {cause}")
        self.version = version


class _WithdrawalError(NotFoundError):
    """A replica with a quorum has answered that the channel is below a version that the client had seen before."""


@dataclass(frozen=True)
class _CachedModel:
    model: Model
    committed_at: float
    """On this machine's monotonic clock."""
    is_from_disk: bool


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
        self._locks_by_process_id: dict[int, threading.Lock] = {}
        """A forked child cannot use its parent's lock, which a thread may have held during the fork."""
        self._withdrawn_version = 0
        """A seen version that, according to a replica with a quorum, the channel no longer has."""
        self._newest: _CachedModel | None = None

    @property
    def is_confirmed(self) -> bool:
        """Whether a replica with a quorum confirmed the held model, and no failover since has outlasted one request."""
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
        with self._clear_confirmation_on_error():
            return (self._allows_unconfirmed and self._read_available_model()) or self._read_current_model()

    def poll_model(self, after: int, wait_seconds: float, previous: Model | None = None) -> Model | None:
        """Return a model above version `after`, or None after one poll of at most `wait_seconds`.

        Also return the model of version `after` if it has replaced `previous`, which defaults to the held model.
        """
        previous = previous or (self._newest.model if self._newest else None)

        def is_new(model: Model) -> bool:
            is_replacement = previous is not None and previous.version == model.version == after and previous != model
            return model.version > after or is_replacement

        try:
            with self._clear_confirmation_on_error():
                if self._allows_unconfirmed and (not self.is_confirmed or after < self.get_seen_version()):
                    model = self._read_available_model()
                    if model is not None and is_new(model):
                        return model
                model = self._poll_current_model(after, wait_seconds)
        except _WithdrawalError:
            if self._cache and self._newest:
                raise
            return None
        return model if model is not None and is_new(model) else None

    @contextmanager
    def _clear_confirmation_on_error(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            self.is_confirmed = False
            raise

    def _is_withdrawn(self) -> bool:
        return 0 < self._withdrawn_version == self.get_seen_version()

    def _build_query(self, after: int | None, *, needs_confirmation: bool = False) -> dict[str, object]:
        allows_unconfirmed = self._allows_unconfirmed and not needs_confirmation
        query = {**self._query, "after": after, "allow_unconfirmed": "true" if allows_unconfirmed else None}
        return {name: value for name, value in query.items() if value is not None}

    def _read_current_model(self, pruned_version: int = 0) -> Model:
        while True:
            seen_version = self.get_seen_version()
            response = self._pool.read(
                self._path,
                self._build_query(max(seen_version - 1, 0) if seen_version or pruned_version else None),
                is_stale=_may_be_stale if seen_version else lambda response: False,
                report_failure=self._limit_confirmation,
            )
            if response.status == HTTPStatus.NO_CONTENT:
                if seen_version != self.get_seen_version():  # Another thread's model may be newer than this answer.
                    continue
                if not seen_version:
                    raise _WithdrawalError(f"the model was deleted during the download of version {pruned_version}")
                raise self._record_withdrawal(seen_version)
            try:
                return self._record_response(response)
            except _PrunedVersionError as error:
                if error.version <= pruned_version:
                    raise
                pruned_version = error.version

    def _read_available_model(self) -> Model | None:
        """Return a confirmed model if any replica has one, and otherwise the newest of the replicas and the cache."""
        if self._cache and (cached := self._cache.load_model(self.get_seen_version())):
            model, trained_at = cached
            committed_at = time.monotonic() - max(0.0, time.time() - trained_at)
            self._record_model(_CachedModel(model, committed_at, is_from_disk=True), is_confirmed=False)
        seen_version = self.get_seen_version()
        for response in self._pool.iterate_responses(self._path, self._build_query(max(seen_version - 1, 0))):
            if response.status == HTTPStatus.NO_CONTENT:
                if seen_version:
                    withdrawal = self._record_withdrawal(seen_version)
                    if self._cache:
                        raise withdrawal
                return None
            try:
                model = self._record_response(response, follows_read=UNCONFIRMED_HEADER in response.headers)
            except _PrunedVersionError as error:
                with suppress(UnavailableError):
                    return self._read_current_model(error.version)
                break
            except NotFoundError:
                continue
            except UnavailableError:  # No replica has sent its coefficient file.
                break
            if UNCONFIRMED_HEADER not in response.headers:
                return model
        self.is_confirmed = False
        if self._newest is None or self._is_withdrawn():
            return None
        logger.warning("no replica confirms that version %d is the published one", self.get_seen_version())
        return self._newest.model

    def _poll_current_model(self, after: int, wait_seconds: float) -> Model | None:
        """A 204 shows only that no version exceeds `after`, so it can extend a confirmation but never start one."""
        held, seen_version = self._newest, self.get_seen_version()
        min_version = 0 if self._is_withdrawn() else seen_version
        response = self._pool.poll(
            self._path,
            self._build_query(max(after, seen_version - 1), needs_confirmation=bool(self._withdrawn_version)),
            0.0 if min_version and not self.is_confirmed else wait_seconds,
            self._limit_confirmation,
            min_version,
        )
        if response.status != HTTPStatus.NO_CONTENT:
            try:
                model = self._record_response(response)
            except _PrunedVersionError as error:
                return self._read_current_model(error.version)
            return self._read_available_model() if UNCONFIRMED_HEADER in response.headers else model
        is_current = self.is_confirmed and response.headers[CHANNEL_VERSION_HEADER] == str(seen_version)
        if held is not None and not is_current:
            return self._read_current_model()
        with self._get_lock():
            if self._newest is not held:
                return None
            self.is_confirmed = True
        return held.model if held else None

    def _record_withdrawal(self, version: int) -> _WithdrawalError:
        """Return the error for a channel whose confirmed version is below the seen `version`."""
        if self._cache:
            message = (
                f"{self._cache.directory} has version {version}, but the cluster publishes none as high: "
                "the model was deleted, or cache_directory is another deployment's. "
                "Delete that directory, and create a new client"
            )
        else:
            message = f"this client has read version {version}, but the cluster has none as high: the model was deleted"
        if version != self._withdrawn_version:
            logger.warning("%s", message)
        with self._get_lock():
            if version == self.get_seen_version():
                self._withdrawn_version, self.is_confirmed = version, False
        return _WithdrawalError(message)

    def _record_response(self, response: HttpResponse, *, follows_read: bool = False) -> Model:
        model, committed_at = response.decode(Model), time.monotonic() - _compute_age_seconds(response)
        if UNCONFIRMED_HEADER in response.headers and self._withdrawn_version:
            raise self._record_withdrawal(self._withdrawn_version)  # That replica may have missed the deletion.
        if (held := self._newest) is not None and model == held.model:
            model = held.model
        elif model.version >= self.get_seen_version():
            self._limit_confirmation()
            try:
                download_coefficients(self._pool, model, follows_read=follows_read)
            except NotFoundError as error:
                raise _PrunedVersionError(model.version, error) from error
        received = _CachedModel(model, committed_at, is_from_disk=False)
        return self._record_model(received, is_confirmed=UNCONFIRMED_HEADER not in response.headers)

    def _record_model(self, received: _CachedModel, *, is_confirmed: bool) -> Model:
        """A replica's model replaces a held one of the same version, which may be damaged or another deployment's.

        A model is in the cache before any call returns it, so that a restart does not go back in version.
        """
        with self._get_lock():
            held, model = self._newest, received.model
            min_version = self.get_seen_version() + (1 if received.is_from_disk else 0)
            if held is not None and model.version < min_version:
                return held.model
            if held is None or held.is_from_disk or model != held.model:
                if self._cache and not received.is_from_disk:
                    self._cache.save_model(model, time.time() - (time.monotonic() - received.committed_at))
                self._newest = held = received
            self.is_confirmed = is_confirmed
            if is_confirmed:
                self._withdrawn_version = 0
            return held.model

    def _get_lock(self) -> threading.Lock:
        return self._locks_by_process_id.setdefault(os.getpid(), threading.Lock())


def _may_be_stale(response: HttpResponse) -> bool:
    return response.status == HTTPStatus.NO_CONTENT or UNCONFIRMED_HEADER in response.headers


def _compute_age_seconds(response: HttpResponse) -> float:
    """Both times come from the cluster, so the result does not depend on this machine's clock."""
    now = response.headers["Date"]
    age = parsedate_to_datetime(now) - parsedate_to_datetime(response.headers.get("Last-Modified", now))
    return max(0.0, age.total_seconds())
