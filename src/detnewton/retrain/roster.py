"""What the leader knows of each shard in a retrain: its workers, its announcement and its errors."""

import math
from collections import Counter

import numpy as np
from msgspec.structs import replace

from detnewton.formats.settings import MAX_FEATURE_COUNT
from detnewton.retrain.coverage import ShardInfo, compute_coverage
from detnewton.retrain.messages import Announcement, ShardFailure, ShardSummary


class Roster:
    """Masks and arrays are indexed like `shards`."""

    def __init__(self, shards: list[ShardInfo], feature_names: list[str] | None, now: float) -> None:
        self.shards = list(shards)
        self.indices = {info.shard: index for index, info in enumerate(shards)}
        self.row_counts = np.array([info.row_count for info in shards], float)
        self.weight_sums = np.array([info.weight_sum for info in shards], float)
        self.summaries: dict[str, ShardSummary] = {}
        self.is_announced = np.zeros(len(shards), bool)
        self.is_invalid = np.zeros(len(shards), bool)
        """The shard's content was refused, and none of its workers can still announce valid content."""
        self.unavailable_since = np.full(len(shards), now)
        """Infinite while the shard has a connected worker that has reported no error."""
        self._feature_names = None if feature_names is None else frozenset(feature_names)
        self._last_announced_names: list[str] = []
        self._connected: dict[str, set[str]] = {info.shard: set() for info in shards}
        self._announced: dict[str, set[str]] = {info.shard: set() for info in shards}
        self._failures: dict[str, dict[str, ShardFailure]] = {}

    @property
    def is_available(self) -> np.ndarray:
        return np.asarray(self.unavailable_since == math.inf)

    def compute_coverage(self, mask: np.ndarray) -> float:
        return compute_coverage(self.row_counts, self.weight_sums, mask)

    def build_mask(self, shards: list[str]) -> np.ndarray:
        mask = np.zeros(len(self.shards), bool)
        mask[[self.indices[shard] for shard in shards]] = True
        return mask

    def get_names(self, mask: np.ndarray) -> list[str]:
        return [self.shards[index].shard for index in np.flatnonzero(mask)]

    def get_errors(self) -> dict[str, str]:
        return {
            shard: max(failures.values(), key=lambda failure: failure.is_input_error).message
            for shard, failures in sorted(self._failures.items())
            if failures
        }

    def has_announced(self, shard: str, worker: str) -> bool:
        return worker in self._announced[shard]

    def set_connected(self, shard: str, worker: str, is_connected: bool, now: float) -> None:
        if shard not in self.indices:
            return
        if is_connected:
            self._connected[shard].add(worker)
        else:
            self._connected[shard].discard(worker)
        self._refresh_status(shard, now)

    def add_failure(self, failure: ShardFailure, now: float) -> None:
        self._announced[failure.shard].discard(failure.worker)
        self._failures.setdefault(failure.shard, {})[failure.worker] = failure
        self._refresh_status(failure.shard, now)

    def add_announcement(self, announcement: Announcement, now: float) -> None:
        shard, summary, index = announcement.shard, announcement.summary, self.indices[announcement.shard]
        if summary.feature_names == self._last_announced_names:
            # Shared strings are stored and hashed once instead of once for each shard.
            summary = replace(summary, feature_names=self._last_announced_names)
        self._last_announced_names = summary.feature_names
        cause = _find_summary_error(summary) or _compare_content(summary, self.shards[index])
        if cause := cause or self._compare_features(summary):
            self._refuse_announcement(shard, announcement.worker, cause, now)
            return
        info = self.shards[index]
        if info.is_upper_bound:
            info = replace(info, row_count=summary.row_count, weight_sum=summary.weight_sum, is_upper_bound=False)
        if info.click_weight_sum is None:
            # The first announcement fixes the content, for standbys and restarted workers alike.
            info = replace(
                info,
                fingerprint=summary.fingerprint,
                site=announcement.site,
                training_row_count=summary.training_row_count,
                training_weight_sum=summary.training_weight_sum,
                click_weight_sum=summary.click_weight_sum,
            )
        self.shards[index] = info
        self.row_counts[index], self.weight_sums[index] = info.row_count, info.weight_sum
        self.summaries[shard] = summary
        self._announced[shard].add(announcement.worker)
        self._failures.get(shard, {}).pop(announcement.worker, None)
        self._refresh_status(shard, now)

    def select_features(self, now: float) -> None:
        """Adopt the feature set that holds the most rows, and refuse the shards that have another."""
        row_counts: Counter[tuple[str, ...]] = Counter()
        for _, summary in sorted(self.summaries.items()):
            row_counts[tuple(summary.feature_names)] += summary.row_count
        set_row_counts: Counter[frozenset[str]] = Counter()
        for names, row_count in row_counts.items():
            set_row_counts[frozenset(names)] += row_count
        if self._feature_names is not None or not set_row_counts:
            return
        self._feature_names = set_row_counts.most_common(1)[0][0]
        for shard, summary in list(self.summaries.items()):
            if cause := self._compare_features(summary):
                del self.summaries[shard]
                for worker in list(self._announced[shard]):
                    self._refuse_announcement(shard, worker, cause, now)

    def _compare_features(self, summary: ShardSummary) -> str | None:
        if self._feature_names is None or summary.row_count == 0:
            return None
        if missing := sorted(self._feature_names.difference(summary.feature_names)):
            return f"column {missing[0]!r} is missing, but the other shards have it ({len(missing)} such columns)"
        if extra := sorted(set(summary.feature_names) - self._feature_names):
            return f"column {extra[0]!r} is missing from the other shards ({len(extra)} such columns)"
        return None

    def _refuse_announcement(self, shard: str, worker: str, cause: str, now: float) -> None:
        message = f"shard {shard!r}: {cause}"
        failure = ShardFailure(retrain_id="", shard=shard, worker=worker, message=message, is_input_error=True)
        self.add_failure(failure, now)

    def _refresh_status(self, shard: str, now: float) -> None:
        index, failures = self.indices[shard], self._failures.get(shard, {})
        is_available = bool(self._connected[shard].difference(failures))
        has_input_error = any(failure.is_input_error for failure in failures.values())
        self.is_announced[index] = bool(self._announced[shard])
        self.is_invalid[index] = has_input_error and not is_available and not self._announced[shard]
        self.unavailable_since[index] = math.inf if is_available else min(now, self.unavailable_since[index])


def _find_summary_error(summary: ShardSummary) -> str | None:
    feature_count = len(summary.feature_names)
    if feature_count > MAX_FEATURE_COUNT:
        return f"{feature_count} features exceed the limit of {MAX_FEATURE_COUNT}"
    moments = (summary.means, summary.variances, summary.click_means, summary.minima, summary.maxima)
    if len(set(summary.feature_names)) != feature_count or any(len(values) != feature_count for values in moments):
        return "the announced moments do not match the announced feature names"
    if not (is_finite := np.isfinite(moments).all(axis=0) & (summary.variances >= 0)).all():
        return f"the moments of column {summary.feature_names[is_finite.argmin()]!r} are not finite"
    sums = (summary.weight_sum, summary.training_weight_sum, summary.click_weight_sum, abs(summary.offset_mean))
    if not all(0 <= value < math.inf for value in sums) or not 0 <= summary.training_row_count <= summary.row_count:
        return "the announced row counts or weight sums are negative or not finite"
    return None


def _compare_content(summary: ShardSummary, info: ShardInfo) -> str | None:
    if info.fingerprint and summary.fingerprint != info.fingerprint:
        return f"the files have changed: fingerprint {summary.fingerprint}, expected {info.fingerprint}"
    if info.is_upper_bound:
        return None
    if summary.row_count != info.row_count:
        return f"it has {summary.row_count} rows, but the manifest lists {info.row_count}"
    if not math.isclose(summary.weight_sum, info.weight_sum, rel_tol=1e-5):
        return f"its sample weights sum to {summary.weight_sum}, but the manifest lists {info.weight_sum}"
    return None
