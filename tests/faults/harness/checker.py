"""Holds a recorded history and the replicas' files against the five promises. It uses none of the product's code."""

import bisect
import itertools
import json
import math
from collections import Counter, defaultdict
from functools import cache

import pyarrow.parquet as pq

from tests.faults.harness.archive import Archive
from tests.faults.harness.history import Kind
from tests.faults.harness.recomputation import compute_errors
from tests.support.reference import compute_objective, read_dataset, solve_reference

MINIMUM_COVERAGE = 0.9
STEP_TOLERANCE = 1e-9
GAP_TOLERANCE = 1e-8


class Findings:
    def __init__(self):
        self.violations = defaultdict(list)
        """Messages by property: P1 to P5, optimum, outcome, response, log, audit and liveness."""
        self.counts = Counter()
        """How many things of each kind were checked."""
        self.largest_step_error = 0.0
        self.largest_gap = 0.0

    def require(self, condition, name, message):
        if not condition:
            self.violations[name].append(message)

    def describe_violations(self):
        """Return the first few of each property; an empty string if there is none."""
        lines = (f"{name} ({len(items)}): {item}" for name, items in self.violations.items() for item in items[:3])
        return "\n".join(lines)


def check_history(cluster, final_models, findings):
    """`final_models[replica][version]` is what the replica served at the end, or None if it answered 404."""
    history, archive = cluster.history, Archive(cluster.directory)
    entries = archive.read_entries()
    _check_durability(history, final_models, entries, findings)
    _check_read_order(history, entries, findings)
    _check_outcomes(history, entries, findings)
    _check_log(cluster.directory / "nodes.log", findings)
    _check_fencing(history, entries, findings)
    previous_summary = None
    for version, (entry, *_) in entries.items():
        paths = cluster.snapshots.get_paths(entry["model"]["snapshot"])
        if entry["models"]["default"]["published_version"] == version:
            _check_optimum(entry["model"], paths, findings)
        if entry["record_digest"] is None:
            continue
        try:
            stored = archive.read_round(entry["record_digest"])
        except LookupError as error:
            findings.require(False, "P2", f"version {version}: {error}")
            continue
        _check_sequence(entry["summary"], previous_summary, findings)
        _check_admission(stored.record, history, findings)
        _check_coverage(stored.record, paths, findings)
        _check_step(stored, entry["model"], findings)
        previous_summary = entry["summary"]
    for response in history.unexpected_responses:
        findings.require(False, "response", response)


def _check_durability(history, final_models, entries, findings):
    for version, distinct in entries.items():
        findings.require(len(distinct) == 1, "P2", f"the replicas store {len(distinct)} entries for version {version}")
    findings.require(list(entries) == list(range(1, len(entries) + 1)), "P2", "the stored versions have a gap")
    for version in range(1, history.highest_version + 1):
        findings.counts["versions"] += 1
        bodies = history.bodies.get(version, set()) | {models[version] for models in final_models.values()}
        if version not in entries or None in bodies:
            findings.require(False, "P2", f"version {version} was saved, and is lost")
            continue
        findings.require(len(bodies) <= 1, "P2", f"version {version} was served with {len(bodies)} contents")
        is_stored = all(json.loads(body) == entries[version][0]["model"] for body in bodies)
        findings.require(is_stored, "P4", f"version {version} was served with a content that is not the committed one")


def _check_read_order(history, entries, findings):
    """No answer is older than one that any client had received, from any replica, before the request was sent."""
    published = {
        version
        for version, (entry, *_) in entries.items()
        if entry["models"]["default"]["published_version"] == version
    }
    found = sorted((item for item in history.operations if item.is_found), key=lambda item: item.end_time)
    end_times = [item.end_time for item in found]
    highest = [0, *itertools.accumulate((item.version for item in found), max)]
    for item in history.operations:
        findings.counts["reads"] += 1
        floor = highest[bisect.bisect_left(end_times, item.start_time)]
        if item.kind in (Kind.PUBLISHED, Kind.ACKNOWLEDGEMENT) and item.is_found:
            findings.require(item.version in published, "P4", f"{item} names a version that is not published")
        if item.kind is Kind.PUBLISHED:
            floor = entries[floor][0]["models"]["default"]["published_version"] if floor in entries else 0
        if item.kind in (Kind.LATEST, Kind.PUBLISHED) or not item.is_found:
            findings.require(item.version >= floor, "P4", f"{item} started after version {floor} was known")


def _check_outcomes(history, entries, findings):
    """The data is valid, so every retrain is published, and exactly once."""
    versions = defaultdict(list)
    for version, (entry, *_) in entries.items():
        if entry["outcome"]:
            versions[entry["retrain_id"]].append(version)
    for retrain_id, status in history.retrains.items():
        findings.counts["retrains"] += 1
        description = f"retrain {retrain_id} of {status['snapshot']} is {status['state']}"
        findings.require(status["state"] == "published", "outcome", f"{description}: {status['reason']}")
        is_unique = versions[retrain_id] == [status["version"]]
        findings.require(is_unique, "outcome", f"{description} as {status['version']}; stored: {versions[retrain_id]}")


def _check_log(path, findings):
    for line in path.read_text(errors="replace").splitlines():
        findings.require("Traceback" not in line, "log", f"a node logged an unexpected exception: {line[:2000]}")


def _check_fencing(history, entries, findings):
    """A leader opens a round only if it is uncommitted after the election. From then on, no predecessor commits it."""
    newest_epochs = Counter()
    for _, (retrain_id, round_number, epoch, _) in history.requests:
        newest_epochs[retrain_id, round_number] = max(newest_epochs[retrain_id, round_number], epoch)
    for version, (entry, *_) in entries.items():
        if summary := entry["summary"]:
            is_current = summary["epoch"] >= newest_epochs[summary["retrain_id"], summary["round_number"]]
            findings.require(is_current, "P1", f"version {version} was committed by a deposed leader")


def _check_sequence(summary, previous, findings):
    """A round is committed once, and never by a leader whose successor has committed."""
    version, is_same_retrain = summary["version"], previous and previous["retrain_id"] == summary["retrain_id"]
    expected_number = previous["round_number"] + 1 if is_same_retrain else 1
    message = f"version {version} commits round {summary['round_number']}, but round {expected_number} is next"
    findings.require(summary["round_number"] == expected_number, "P1", message)
    if previous:
        findings.require(summary["epoch"] >= previous["epoch"], "P2", f"version {version} has a superseded epoch")
        findings.counts["leader changes"] += summary["epoch"] != previous["epoch"]


def _check_admission(record, history, findings):
    """Each contribution was sent by its worker, with the round's tag, in answer to the recorded request."""
    summary, request = record["summary"], record["inputs"]["request"]
    tag, label = tuple(request["tag"]), f"version {summary['version']}"
    is_own_tag = tag[:3] == (summary["retrain_id"], summary["round_number"], summary["epoch"])
    findings.require(is_own_tag, "P1", f"{label} has the request of another round")
    contributions = _list_contributions(record)
    for position, name in enumerate(("shard", "worker")):
        repeated = [key for key, count in Counter(item[position] for item in contributions).items() if count > 1]
        findings.require(not repeated, "P1", f"{label} counts the {name}s {repeated} more than once")
    is_listed = sorted(item[0] for item in contributions) == summary["shards"]
    findings.require(is_listed, "P1", f"the summary of {label} does not list its contributions")
    for submission in record["inputs"]["submissions"]:
        hessian_choices = []
        for item in submission["contributions"]:
            findings.counts["contributions"] += 1
            worker = item[1]
            sent = [batch for batch in history.submissions[worker, tag] if batch["contributions"] == [item]]
            findings.require(sent, "P1", f"{label} counts a contribution that {worker} did not send with the tag {tag}")
            is_answer = history.requests[worker, tag] == {request["task"]}
            findings.require(is_answer, "P1", f"{worker} did not receive exactly the request of {label}")
            hessian_choices.append({batch["hessian"] for batch in sent})
        if submission["hessian"] and all(hessian_choices):
            is_sum = any(_is_sum(submission["hessian"], terms) for terms in itertools.product(*hessian_choices))
            findings.require(is_sum, "P1", f"a Hessian of {label} is not the sum of those that its workers sent")


def _is_sum(total, terms):
    return math.dist(total, list(map(math.fsum, zip(*terms, strict=True)))) <= 1e-13 * math.hypot(*total)


def _list_contributions(record):
    return [item for submission in record["inputs"]["submissions"] for item in submission["contributions"]]


def _check_coverage(record, paths, findings):
    summary, shards = record["summary"], {item[0] for item in _list_contributions(record)}
    coverage, label = _compute_coverage(paths, shards), f"version {summary['version']}"
    findings.counts["rounds with absent shards"] += len(shards) < len(paths)
    findings.require(coverage >= MINIMUM_COVERAGE, "P3", f"{label} was committed at coverage {coverage:.4f}")
    findings.require(math.isclose(coverage, summary["coverage"]), "P3", f"{label} misstates its coverage {coverage}")


def _compute_coverage(paths, shards):
    return min(
        sum(_measure_shard(paths[shard])[index] for shard in shards)
        / sum(_measure_shard(path)[index] for path in paths.values())
        for index in range(2)
    )


@cache
def _measure_shard(path):
    weights = pq.read_table(path, columns=["weight"])["weight"].to_pylist()
    return len(weights), math.fsum(weights)


def _check_step(stored, served_model, findings):
    version = served_model["version"]
    findings.counts[f"{stored.record['summary']['kind']} rounds"] += 1
    findings.require(stored.record["model"] == served_model, "P5", f"version {version} is not its record's model")
    try:
        errors = compute_errors(stored)
    except AssertionError as error:
        findings.require(False, "P5", f"version {version} cannot be recomputed: {error}")
        return
    for name, error in zip(("step", "model"), errors, strict=True):
        findings.require(error <= STEP_TOLERANCE, "P5", f"the {name} of version {version} has the error {error:.3g}")
        findings.largest_step_error = max(findings.largest_step_error, error)


def _check_optimum(model, paths, findings):
    label, declared = f"version {model['version']}", sorted(set(paths) - set(model["missing_shards"]))
    findings.counts["published models"] += 1
    findings.counts["published models with missing shards"] += len(declared) < len(paths)
    coverage = _compute_coverage(paths, declared)
    is_declared = coverage >= MINIMUM_COVERAGE and math.isclose(coverage, model["coverage"])
    findings.require(is_declared, "P3", f"{label} declares coverage {model['coverage']}, and has {coverage}")
    dataset, optimum = _solve_optimum(tuple(map(paths.get, declared)), tuple(model["feature_names"]), model["l2"])
    gap = compute_objective(dataset, model["l2"], model["coefficients"], model["intercept"]) / optimum - 1
    findings.require(model["converged"] and gap <= GAP_TOLERANCE, "optimum", f"{label} has the gap {gap:.3g}")
    findings.largest_gap = max(findings.largest_gap, gap)


@cache
def _solve_optimum(paths, feature_names, l2):
    dataset = read_dataset(paths, feature_names, weight="weight")
    return dataset, compute_objective(dataset, l2, *solve_reference(dataset, l2))
