"""Indexes over a record, shared by the rules."""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from acceptance.record import FINAL_CLIENT, Exchange, Record
from acceptance.solver import Problem

Checks = Iterator[tuple[bool, object]]
Json = dict[str, Any]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.requests = [exchange for exchange in record.exchanges if exchange.replica]
        self.model_answers = self.select("GET", r"/v1/models/\w+") + self.select("POST", r"/v1/.*/(revert|override)")
        self.models = {exchange.answer["version"]: exchange.answer for exchange in self.model_answers}
        self.rounds = {
            exchange.answer["version"]: exchange.answer for exchange in self.select("GET", r"/v1/rounds/\d+")
        }
        self.renewals = {version for version, summary in self.rounds.items() if summary["kind"] == "renewal"}
        pages = [exchange for exchange in self.select("GET", "/v1/models") if exchange.client == FINAL_CLIENT]
        self.entries = {entry["version"]: entry for page in pages for entry in page.answer["versions"]}
        self.submissions = self.select("POST", "/v1/retrains")
        self.statuses = [(exchange, exchange.answer) for exchange in self.select("GET", r"/v1/retrains/\w+")]
        lists = self.select("GET", "/v1/retrains")
        self.statuses += [(exchange, status) for exchange in lists for status in exchange.answer["retrains"]]
        self.statuses.sort(key=lambda pair: pair[0].end)
        self.retrains = {status["id"]: status for _, status in self.statuses}
        self.statuses_by_id: dict[str, list[tuple[Exchange, Json]]] = defaultdict(list)
        for exchange, status in self.statuses:
            self.statuses_by_id[status["id"]].append((exchange, status))
        # An expired retrain has no settings, and reports attempt 1.
        published = (status for _, status in self.statuses if status["state"] == "published" and status["settings"])
        self.published_attempts = {status["version"]: status["attempt"] for status in published}
        self.attempt_counts = {retrain_id: self._count_attempts(retrain_id) for retrain_id in self.statuses_by_id}
        self.trained_models = [exchange.answer for exchange in record.exchanges if exchange.path == "model"]

    def _count_attempts(self, retrain_id: str) -> float:
        """Return the highest attempt number, or infinity if the retrain expired before its last outcome was read."""
        statuses = [status for _, status in self.statuses_by_id[retrain_id]]
        versions = (version for version, summary in self.rounds.items() if summary["retrain_id"] == retrain_id)
        last_version = max(versions, default=0)
        is_outcome_read = any(status["settings"] and (status["version"] or 0) >= last_version for status in statuses)
        return (
            max(status["attempt"] for status in statuses) if statuses[-1]["settings"] or is_outcome_read else math.inf
        )

    def select(self, method: str, path_pattern: str, statuses: tuple[int | None, ...] = (200,)) -> list[Exchange]:
        pattern = re.compile(path_pattern)
        return [
            exchange
            for exchange in self.requests
            if exchange.method == method and exchange.status in statuses and pattern.fullmatch(exchange.path)
        ]

    def get_setting(self, retrain_id: str, key: str, default: Any) -> Any:
        """Return the value of `key` that a client sent for the retrain, or `default`."""
        bodies = (exchange.body for exchange in self.submissions if exchange.answer["id"] == retrain_id)
        return next(bodies, {}).get(key, default)

    def list_converged_models(self) -> list[Json]:
        """Return the converged models of `train` and of the cluster, without republished copies."""
        models = [model for version, model in self.models.items() if version in self.rounds]
        return [model for model in models + self.trained_models if model["converged"]]

    def build_problem(self, model: Json) -> Problem:
        l2 = self.get_setting(model["retrain_id"], "l2", 1e-6)
        return Problem(self.record.snapshots[model["snapshot"]], model["missing_shards"], l2)


class VersionTimeline:
    """The highest version that any client had received before a given time, from `(time, version)` pairs."""

    def __init__(self, observations: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(observations)
        self._times = [time for time, _ in ordered]
        self._versions = [0, *itertools.accumulate((version for _, version in ordered), max)]

    def get_version_before(self, time: float) -> int:
        return self._versions[bisect.bisect_left(self._times, time)]
