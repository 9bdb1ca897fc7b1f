"""P1, P3, P5 and F1: the summaries of committed rounds."""

import functools
import itertools
import math
from collections.abc import Collection

import numpy as np

from acceptance.data import Snapshot, generate_weights
from acceptance.rules.history import Checks, History, Json


@functools.cache
def compute_weight_sums(snapshot: Snapshot) -> np.ndarray:
    return np.array([generate_weights(snapshot, index).sum() for index in range(len(snapshot.row_counts))])


def compute_coverage(snapshot: Snapshot, shards: Collection[str]) -> float:
    """Return the lesser of the shares of rows and of sample weight that `shards` hold."""
    is_counted = np.array([name in shards for name in snapshot.shard_names])
    all_sizes = [np.array(snapshot.row_counts), compute_weight_sums(snapshot)]
    return float(min(sizes[is_counted].sum() / sizes.sum() for sizes in all_sizes))


def check_membership(history: History) -> Checks:
    """Each shard of the snapshot is either counted once or listed as absent."""
    for version, summary in history.rounds.items():
        snapshot = history.record.snapshots[history.models[version]["snapshot"]]
        listed_shards = sorted(summary["shards"] + summary["absent_shards"])
        yield listed_shards == snapshot.shard_names, f"round {version} lists {listed_shards}"


def is_discarded_follow_up(history: History, summary: Json) -> bool:
    """Return whether the round starts a follow-up that is superseded or not published, which `attempt` omits."""
    version, retrain_id = summary["version"], summary["retrain_id"]
    published_versions = [
        number
        for number, entry in history.entries.items()
        if entry["retrain_id"] == retrain_id and entry["is_published"] and entry["source_version"] is None
    ]
    if not published_versions or version <= max(published_versions):
        return False
    last_version = version
    while history.rounds.get(last_version + 1, {}).get("retrain_id") == retrain_id:
        last_version += 1
    has_ended = last_version + 1 in history.models or history.models[last_version]["converged"]
    return bool(history.models[max(published_versions)]["missing_shards"]) and has_ended


def check_round_numbers(history: History) -> Checks:
    """A round belongs to its model's retrain, is committed once, and never follows one of a later leader.

    A renewal repeats the model that the round before it has published.
    """
    summaries = [history.rounds[version] for version in sorted(history.rounds)]
    for previous, summary in itertools.pairwise(summaries):
        is_same_retrain = previous["retrain_id"] == summary["retrain_id"]
        allowed_numbers = {previous["round_number"] + 1 if is_same_retrain else 1}
        if history.attempt_counts[summary["retrain_id"]] > 1 or is_discarded_follow_up(history, summary):
            allowed_numbers.add(1)
        model = history.models[summary["version"]]
        holds = summary["round_number"] in allowed_numbers and summary["epoch"] >= previous["epoch"]
        if summary["version"] in history.renewals:
            is_published = history.entries.get(previous["version"], {}).get("is_published", False)
            holds &= is_published and {**model, "version": previous["version"]} == history.models[previous["version"]]
        else:
            holds &= model["round_count"] == summary["round_number"]
        yield holds and model["retrain_id"] == summary["retrain_id"], (previous, summary)


def check_absent_shards(history: History) -> Checks:
    """A round does not count a shard whose workers were all stopped from before its request until its commit."""
    record = history.record
    faults = [fault for fault in record.faults if fault.role == "worker"]
    for version, summary in history.rounds.items():
        # A request may be sent while the previous round is being saved, but not before.
        earlier_commit = history.entries.get(version - 2, {}).get("committed_at", 0)
        commit = history.entries.get(version, {}).get("committed_at", math.inf)
        submission_times = (status["submitted_at"] for _, status in history.statuses_by_id[summary["retrain_id"]])
        earliest_request = max([earlier_commit, *(time for time in submission_times if time < commit)])
        stopped = [fault.target for fault in faults if fault.start < earliest_request and commit < fault.end]
        for shard in set(stopped):
            if stopped.count(shard) == record.copy_count:
                yield shard not in summary["shards"], f"round {version} counts {shard}, which was stopped"


def check_coverage(history: History) -> Checks:
    """Rounds and converged models cover the minimum share of the generated rows and weight, and declare that share.

    The size of a late or invalid shard may be overestimated, so the declared coverage may then be lower.
    """
    record = history.record
    for version, summary in history.rounds.items():
        model = history.models[version]
        snapshot = record.snapshots[model["snapshot"]]
        minimum = history.get_setting(summary["retrain_id"], "minimum_coverage", 0.9)
        declarations = [(summary["shards"], summary["coverage"])]
        if model["converged"]:
            declarations.append((set(snapshot.shard_names) - set(model["missing_shards"]), model["coverage"]))
        for shards, declared in declarations:
            coverage = compute_coverage(snapshot, shards)
            lowest_declared = minimum if record.unusable_shards[snapshot.name] else coverage - 1e-9
            holds = coverage >= minimum - 1e-12 and lowest_declared <= declared <= coverage + 1e-9
            yield holds, f"version {version} covers {coverage}, declares {declared} and needs {minimum}"


def check_weights(history: History) -> Checks:
    """Determinant weights are finite, the exponent is in [0, 1], and tempering keeps half of the data effective."""
    for version, summary in history.rounds.items():
        if weights := summary["weights"]:
            is_finite = all(value is not None and math.isfinite(value) for value in weights.values())
            holds = is_finite and 0 <= weights["exponent"] <= 1 and weights["effective_share"] >= 0.5 - 1e-6
            yield holds, f"round {version} has weights {weights}"


def check_reproducibility(history: History) -> Checks:
    """Equal data and settings give the same steps to 1e-9, whatever the arrival order and the leader."""

    def list_points(snapshot_name: str) -> list[np.ndarray]:
        models = [history.models[version] for version in sorted(history.rounds.keys() - history.renewals)]
        return [np.array([*m["coefficients"], m["intercept"]]) for m in models if m["snapshot"] == snapshot_name]

    for names in history.record.repeated_snapshots:
        first_points, second_points = map(list_points, names)
        yield (
            len(first_points) == len(second_points),
            f"{names} took {len(first_points)} and {len(second_points)} rounds",
        )
        for index, (first, second) in enumerate(zip(first_points, second_points, strict=False), 1):
            yield (
                np.allclose(first, second, rtol=1e-9, atol=1e-12),
                f"{names} differ by {first - second} in round {index}",
            )
