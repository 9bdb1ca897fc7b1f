"""The operations of the HTTP API."""

import logging
import math
import os
import time
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal
from urllib.parse import quote

from detnewton import api
from detnewton.client.channel import ChannelReader
from detnewton.client.coefficients import download_coefficients
from detnewton.client.endpoint import Endpoint, HttpResponse
from detnewton.client.errors import CertificateError, NotFoundError, UnavailableError
from detnewton.client.failover import SHORT_POLL_SECONDS, ReplicaPool
from detnewton.client.model_cache import ModelCache
from detnewton.errors import InputError
from detnewton.formats.reports import RoundSummary
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.model import Model

logger = logging.getLogger(__name__)

ChannelName = Literal["published", "latest"]


class Client:
    """Triggers retrains and reads models. It fails over between replicas and never goes back in version.

    A call raises `UnavailableError` after `timeout_seconds` without a current answer from any replica. A replica
    that is silent for `request_timeout_seconds` is skipped. `ca_file` is the deployment's CA certificate, for https
    URLs. `model` names the model that the client trains, lists and follows. A client can be shared by threads.

    With `allow_unconfirmed`, a read of the published model that no replica can confirm returns the newest known one.
    `cache_directory` implies that, and keeps the published model on disk for a start at which no replica answers.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        model: str = DEFAULT_MODEL,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_seconds: float = 30.0,
        request_timeout_seconds: float = 3.0,
        allow_unconfirmed: bool = False,
        cache_directory: str | os.PathLike[str] | None = None,
    ) -> None:
        if not urls:
            raise InputError("urls must name at least one replica")
        ca_path = None if ca_file is None else os.fspath(ca_file)
        endpoints = [Endpoint(url, token, ca_path) for url in ([urls] if isinstance(urls, str) else urls)]
        self._pool = ReplicaPool(endpoints, timeout_seconds, request_timeout_seconds)
        self._model_field = {} if model == DEFAULT_MODEL else {"model": model}
        cache = (
            None
            if cache_directory is None
            else ModelCache(Path(cache_directory, f"model-{quote(model, safe='')}").absolute())
        )
        allows_unconfirmed = allow_unconfirmed or cache is not None
        self._channels = {
            "published": ChannelReader(self._pool, "published", self._model_field, allows_unconfirmed, cache),
            "latest": ChannelReader(self._pool, "latest", self._model_field),
        }

    def get_model(self, version: int | ChannelName = "published") -> Model:
        """Return the model in service, the newest round's model or one version; `NotFoundError` if there is none."""
        if isinstance(version, str):
            return self._get_channel(version).read_model()
        model = self._pool.read(f"/v1/models/{version:d}", self._model_field).decode(Model)
        return download_coefficients(self._pool, model)

    def wait_for_model(
        self, after: int = 0, *, channel: ChannelName = "published", timeout_seconds: float = math.inf
    ) -> Model | None:
        """Return a model above version `after`, or None if none appears within `timeout_seconds`."""
        for wait_seconds in _divide_wait(timeout_seconds):
            if model := self._get_channel(channel).poll_model(after, wait_seconds):
                return model
        return None

    def follow_models(self, after: int = 0, *, channel: ChannelName = "published") -> Iterator[Model]:
        """Yield models above version `after` in increasing order, for ever. A slow consumer skips versions.

        While the cluster is unavailable, it logs the cause and keeps waiting; `get_model_age_seconds` shows how old the
        model has become. It raises `CertificateError` if no replica is trusted. A version is yielded again
        only if it came from `cache_directory`, and the cluster has another model of that version.
        """
        logged_cause, previous = "", None
        while True:
            try:
                model = self._get_channel(channel).poll_model(after, math.inf, previous)
            except CertificateError:
                raise
            except UnavailableError as error:
                if str(error) != logged_cause:
                    logged_cause = str(error)
                    logger.warning("cannot read a newer model, and will keep trying: %s", error)
                continue
            logged_cause = ""
            if model:
                after, previous = model.version, model
                yield model

    def get_model_age_seconds(self) -> float | None:
        """Return the time since the newest published model that this client has read was saved. Sends no request."""
        return self._channels["published"].get_age_seconds()

    def is_model_confirmed(self) -> bool:
        """Return whether a replica with a quorum has confirmed the published model of the last read. Sends no request.

        It becomes False `request_timeout_seconds` after a replica fails a read or a poll, unless another has answered.
        """
        return self._channels["published"].is_confirmed

    def list_versions(
        self, *, limit: int = 20, before: int | None = None, published_only: bool = False
    ) -> list[api.VersionOverview]:
        """Return versions below `before`, newest first."""
        query = {"limit": limit, "before": before, "published": "true" if published_only else None}
        return self._pool.read("/v1/models", query | self._model_field).decode(api.VersionList).versions

    def get_round(self, version: int) -> RoundSummary:
        return self._pool.read(f"/v1/rounds/{version:d}").decode(RoundSummary)

    def revert_model(self, version: int) -> Model:
        """Republish the coefficients of `version` as a higher version of the model that it belongs to."""
        return self._load_written_model(self._pool.write("POST", "/v1/models/revert", api.VersionRequest(version)))

    def promote_candidate(self, version: int) -> Model:
        """Publish the candidate `version` as a higher version. Repeating the call returns that same version."""
        return self._load_written_model(self._pool.write("POST", "/v1/models/promote", api.VersionRequest(version)))

    def reset_watermark(self) -> Model:
        """Let every snapshot that is newer than the one in service publish again, and return the model in service."""
        return self._load_written_model(self._pool.write("POST", "/v1/models/reset-watermark", query=self._model_field))

    def list_models(self) -> list[api.ModelStatus]:
        """Return every model that is configured or has been used, by name."""
        return self._pool.read("/v1/status/models").decode(api.ModelList).models

    def delete_model(self, name: str) -> None:
        """Take the model `name` out of service, and forget its retrains and schedule. Its versions stay readable."""
        self._pool.write("DELETE", "/v1/models", query={"model": name})

    def prune_coefficients(self, before: int) -> api.PruneReport:
        """Remove the coefficient files of every model's versions below `before`, except those then in a channel."""
        return self._pool.write("POST", "/v1/models/prune", api.PruneRequest(before)).decode(api.PruneReport)

    def submit_retrain(self, snapshot: str, **settings: object) -> str:
        """Submit a retrain and return its id. `settings` are fields of `detnewton.api.RetrainRequest`.

        Omitted settings come from the deployment's configuration. Equal requests name the same retrain.
        """
        body = {"snapshot": snapshot, **self._model_field, **settings}
        return self._pool.write("POST", "/v1/retrains", body).decode(api.RetrainCreated).id

    def get_retrain(self, retrain_id: str) -> api.RetrainStatus:
        return self._pool.read(_build_retrain_path(retrain_id)).decode(api.RetrainStatus)

    def follow_retrain(
        self, retrain_id: str, *, timeout_seconds: float = math.inf, interval_seconds: float = SHORT_POLL_SECONDS
    ) -> Iterator[api.RetrainStatus]:
        """Yield the status after each change and at least every `interval_seconds`, until the end or the timeout."""
        cursor = None
        for wait_seconds in _divide_wait(timeout_seconds, interval_seconds):
            response = self._pool.read(
                _build_retrain_path(retrain_id), {"after": cursor}, wait_seconds=wait_seconds if cursor else 0.0
            )
            status = response.decode(api.RetrainStatus)
            cursor = status.cursor
            yield status
            if status.state in api.FINISHED_STATES:
                return

    def wait_for_retrain(self, retrain_id: str, *, timeout_seconds: float = math.inf) -> api.RetrainStatus:
        """Return the final status, or the unfinished one after `timeout_seconds`. Check `state` and `replaced_by`."""
        return deque(self.follow_retrain(retrain_id, timeout_seconds=timeout_seconds), maxlen=1).pop()

    def list_retrains(self, *, limit: int = 20) -> list[api.RetrainStatus]:
        """Return the recent retrains of every model, newest first."""
        return self._pool.read("/v1/retrains", {"limit": limit}).decode(api.RetrainList).retrains

    def list_snapshots(
        self, first: str | None = None, last: str | None = None, pattern: str | None = None
    ) -> api.SnapshotList:
        """Return the snapshots in the cluster's root from `first` to `last`, inclusive."""
        query = {"first": first, "last": last, "pattern": pattern, **self._model_field}
        return self._pool.read("/v1/snapshots", query).decode(api.SnapshotList)

    def cancel_retrain(self, retrain_id: str) -> api.RetrainStatus:
        return self._pool.write("POST", f"{_build_retrain_path(retrain_id)}/cancel").decode(api.RetrainStatus)

    def override_gate(self, retrain_id: str) -> Model:
        """Publish the model of a retrain that the release gate rejected."""
        return self._load_written_model(self._pool.write("POST", f"{_build_retrain_path(retrain_id)}/override"))

    def get_schedule(self) -> api.ScheduleStatus:
        return self._pool.read("/v1/schedule", self._model_field).decode(api.ScheduleStatus)

    def set_schedule(self, **settings: object) -> api.ScheduleStatus:
        """Replace the configured schedule. `settings` are keys of `[schedule]`; omitted ones take their defaults."""
        return self._pool.write("PUT", "/v1/schedule", settings, self._model_field).decode(api.ScheduleStatus)

    def reset_schedule(self) -> api.ScheduleStatus:
        """Return to the configured schedule."""
        return self._pool.write("DELETE", "/v1/schedule", query=self._model_field).decode(api.ScheduleStatus)

    def pause_schedule(self) -> api.ScheduleStatus:
        """Cancel the schedule's unfinished retrains, and submit none until `resume_schedule`. Requests still run."""
        return self._pool.write("POST", "/v1/schedule/pause", query=self._model_field).decode(api.ScheduleStatus)

    def resume_schedule(self) -> api.ScheduleStatus:
        return self._pool.write("POST", "/v1/schedule/resume", query=self._model_field).decode(api.ScheduleStatus)

    def preload_snapshot(self, snapshot: str) -> api.ScheduleStatus:
        """Have the workers load `snapshot` before its retrain, and return the schedule of the model `default`."""
        return self._pool.write("POST", "/v1/preload", api.PreloadRequest(snapshot)).decode(api.ScheduleStatus)

    def get_status(self) -> api.ClusterStatus:
        return self._pool.read("/v1/status").decode(api.ClusterStatus)

    def change_replicas(self, request: api.ReplicaSetRequest) -> api.ReplicaSetStatus:
        """Add or remove at most one replica. Repeat it with the result's `generation` until its `reason` is empty."""
        return self._pool.write("PUT", "/v1/replicas", request).decode(api.ReplicaSetStatus)

    def forget_workers(self, workers: list[str] | None = None, *, site: str | None = None) -> list[api.WorkerStatus]:
        """Stop expecting the disconnected workers that match the arguments, by default all, and return them."""
        response = self._pool.write("POST", "/v1/workers/forget", api.ForgetRequest(workers, site))
        return response.decode(api.WorkerList).workers

    def suspend_site(self, site: str) -> list[str]:
        """Train every model without the files of `site`, and return the suspended sites."""
        response = self._pool.write("POST", "/v1/sites/suspend", api.SiteRequest(site))
        return response.decode(api.SuspendedSites).suspended_sites

    def resume_site(self, site: str) -> list[str]:
        """Train on the files of `site` again, and return the sites that remain suspended."""
        response = self._pool.write("POST", "/v1/sites/resume", api.SiteRequest(site))
        return response.decode(api.SuspendedSites).suspended_sites

    def _load_written_model(self, response: HttpResponse) -> Model:
        model = response.decode(Model)
        try:
            return download_coefficients(self._pool, model)
        except (NotFoundError, UnavailableError) as error:
            raise UnavailableError(
                f"the request took effect, but the coefficient file of version {model.version} is unavailable: {error}"
            ) from error

    def _get_channel(self, name: str) -> ChannelReader:
        if name not in self._channels:
            raise InputError(f"the channel must be 'published' or 'latest', got {name!r}")
        return self._channels[name]


def _build_retrain_path(retrain_id: str) -> str:
    return f"/v1/retrains/{quote(retrain_id, safe='')}"


def _divide_wait(timeout_seconds: float, interval_seconds: float = math.inf) -> Iterator[float]:
    """Yield the duration of each long poll until `timeout_seconds` have passed; at least one."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        yield max(0.0, min(interval_seconds, deadline - time.monotonic()))
        if time.monotonic() >= deadline:
            return
