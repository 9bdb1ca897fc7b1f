"""Readers and an operator that use plain HTTP and record every answer."""

import asyncio
import contextlib
import hashlib
import itertools
import json
import random
import time
from http import HTTPStatus
from urllib.parse import urlencode

import aiohttp

from tests.faults.harness.history import DEFAULT_MODEL, Kind, Operation
from tests.faults.harness.waiting import wait_until

_READ_TIMEOUT_SECONDS = 30.0
"""Longer than any pause, so that the answer to a request that spans one is recorded."""
_PROBE_TIMEOUT_SECONDS = 2.0
_READ_INTERVAL_SECONDS = 0.02
_REVERT_PROBABILITY = 0.05
_RETRAIN_TIMEOUT_SECONDS = 120.0
"""Ends a run that would hang. A retrain may span the longest fault and the recovery from it."""
_FINISHED_STATES = ("published", "rejected", "failed", "candidate")


class Clients:
    def __init__(self, cluster, seed):
        self._cluster = cluster
        self._history = cluster.history
        self._random = random.Random(seed)
        self._failing_replicas = set()
        self._http = aiohttp.ClientSession(headers={"Authorization": f"Bearer {cluster.operator_token}"})

    async def aclose(self):
        await self._http.close()

    async def send_request(self, replica, path, body=None, timeout_seconds=_PROBE_TIMEOUT_SECONDS, allowed_statuses=()):
        """Return the status and the body. The status is None if there was no answer."""
        method, url = "GET" if body is None else "POST", self._cluster.get_url(replica) + path
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(timeout_seconds), self._http.request(method, url, json=body) as response:
                content = await response.read()
                if response.status not in (200, 204, 404, 503, *allowed_statuses):
                    self._history.unexpected_responses.append(f"{replica}: {method} {path}: {content!r}")
                return response.status, content
        return None, b""

    async def fetch_json(self, replica, path, body=None):
        """Return the decoded body of a 200 response, otherwise None."""
        status, content = await self.send_request(replica, path, body)
        if status in (None, HTTPStatus.SERVICE_UNAVAILABLE):
            self._failing_replicas.add(replica)
        return json.loads(content) if status == HTTPStatus.OK else None

    async def read_model(self, replica, selector, after=None, model=DEFAULT_MODEL):
        """Read a channel or a numbered version. With `after`, long-poll. Return the status and the body."""
        kind = Kind.VERSION if isinstance(selector, int) else Kind(selector)
        query = {} if after is None else {"after": after, "wait": 1}
        query |= {} if kind is Kind.VERSION or model == DEFAULT_MODEL else {"model": model}
        path = f"/v1/models/{selector}?{urlencode(query)}".removesuffix("?")
        start_time = time.monotonic()
        status, body = await self.send_request(replica, path, timeout_seconds=_READ_TIMEOUT_SECONDS)
        if status == HTTPStatus.OK:
            self._failing_replicas.discard(replica)
            version = json.loads(body)["version"]
            if (kind is Kind.VERSION and version != selector) or version <= (after or 0):
                self._history.unexpected_responses.append(f"{replica}: GET {path} returned version {version}")
            operation = Operation(kind, replica, start_time, time.monotonic(), version, True, model)
            self._history.record_operation(operation, body)
            if ids := json.loads(body).get("ids"):
                await self._download_coefficients(replica, ids["sha256"])
        elif status in (HTTPStatus.NO_CONTENT, HTTPStatus.NOT_FOUND):
            bound = selector - 1 if kind is Kind.VERSION else after or 0
            self._history.record_operation(Operation(kind, replica, start_time, time.monotonic(), bound, False, model))
        return status, body

    async def read_continuously(self, replica, models=(DEFAULT_MODEL,)):
        models = itertools.cycle(models)
        while True:
            highest = self._history.highest_version
            numbered = self._random.choice([highest + 1, max(highest, 1), self._random.randint(1, highest + 1)])
            selector = self._random.choice(["latest", "latest", "published", numbered])
            await self.read_model(replica, selector, model=next(models))
            await asyncio.sleep(_READ_INTERVAL_SECONDS)

    async def follow_channel(self, replica, channel, model=DEFAULT_MODEL):
        after = 0
        while True:
            status, body = await self.read_model(replica, channel, after, model)
            if status == HTTPStatus.OK:
                after = json.loads(body)["version"]
            else:
                await asyncio.sleep(_READ_INTERVAL_SECONDS)

    async def submit_retrain(self, unreadable_shards=(), snapshot=None, **settings):
        """Submit `snapshot` or a new one, repeating the request until a replica accepts it. Return the retrain's id."""
        body = {"snapshot": snapshot or self._cluster.snapshots.create_snapshot(unreadable_shards), **settings}
        key = body.get("model", DEFAULT_MODEL), not body.get("publish", True), body["snapshot"]
        self._history.requested_settings[key] = body

        def send_body():
            self._history.request_counts[key] += 1
            return self.fetch_json(self._choose_replica(), "/v1/retrains", body)

        created = await wait_until(
            send_body,
            f"a replica accepts the retrain of {body['snapshot']}",
            _READ_INTERVAL_SECONDS,
            _RETRAIN_TIMEOUT_SECONDS,
        )
        return created["id"]

    async def wait_for_retrain(self, retrain_id):
        async def read_final_status():
            replica, start_time = self._choose_replica(), time.monotonic()
            status = await self.fetch_json(replica, f"/v1/retrains/{retrain_id}?wait=1")
            if status is None or status["state"] not in _FINISHED_STATES:
                return None
            self._history.retrains[retrain_id] = status
            if status["state"] == "published":
                self._record_acknowledgement(replica, start_time, status["version"], status["model"])
            return status

        description = f"retrain {retrain_id} finishes"
        return await wait_until(read_final_status, description, _READ_INTERVAL_SECONDS, _RETRAIN_TIMEOUT_SECONDS)

    async def run_retrain(self, **settings):
        return await self.wait_for_retrain(await self.submit_retrain(**settings))

    async def retrain_continuously(self, is_stopping):
        while not is_stopping():
            settings = {"warm_start": False} if self._random.random() < 0.2 else {}
            if self._cluster.has_pool and self._cluster.snapshots.hour_count >= 2 and self._random.random() < 0.2:
                settings |= {"window": 3, "half_life": 2.0}
            status = await self.run_retrain(**settings)
            if status["state"] == "published" and self._random.random() < _REVERT_PROBABILITY:
                await self.revert_model(status)

    async def revert_model(self, status):
        """Send one revert to the version of the retrain of `status`."""
        replica, start_time = self._choose_replica(), time.monotonic()
        if model := await self.fetch_json(replica, "/v1/models/revert", {"version": status["version"]}):
            self._record_acknowledgement(replica, start_time, model["version"], status["model"])

    async def cancel_retrain(self, retrain_id):
        """Send one cancellation. The retrain may have finished."""
        self._history.cancellations[retrain_id] = self._history.highest_version
        path = f"/v1/retrains/{retrain_id}/cancel"
        await self.send_request(self._choose_replica(), path, {}, allowed_statuses=[HTTPStatus.CONFLICT])

    async def find_leader(self, replicas=None):
        """Wait until one of `replicas` says that it leads, and return its name."""

        async def read_leader():
            names = replicas or self._cluster.replicas
            reports = await asyncio.gather(*(self.fetch_json(name, "/healthz") for name in names))
            leaders = [report["replica"] for report in reports if report and report["is_leader"]]
            return leaders[0] if len(leaders) == 1 else None

        return await wait_until(read_leader, "exactly one replica leads", _READ_INTERVAL_SECONDS)

    async def _download_coefficients(self, replica, digest):
        """A model that one replica has served has its file on the next one too."""
        replicas = self._cluster.replicas
        other = replicas[(replicas.index(replica) + 1) % len(replicas)]
        status, content = await self.send_request(other, f"/v1/coefficients/{digest}")
        self._history.download_count += status == HTTPStatus.OK
        if status in (HTTPStatus.OK, HTTPStatus.NOT_FOUND) and hashlib.sha256(content).hexdigest() != digest:
            self._history.unexpected_responses.append(f"{other}: the coefficient file {digest} is {content[:200]!r}")

    def _choose_replica(self):
        """Choose at random, but avoid a replica whose last request failed, so that retrains go on during a fault."""
        replicas = self._cluster.replicas
        return self._random.choice([name for name in replicas if name not in self._failing_replicas] or replicas)

    def _record_acknowledgement(self, replica, start_time, version, model):
        operation = Operation(Kind.ACKNOWLEDGEMENT, replica, start_time, time.monotonic(), version, True, model)
        self._history.record_operation(operation)
