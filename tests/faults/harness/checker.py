"""Holds a recorded history and the replicas' files against the five promises. It uses none of the product's code."""

import bisect
import itertools
import json
import math
from collections import Counter, defaultdict

import msgspec
import xxhash

from tests.faults.harness.archive import Archive
from tests.faults.harness.history import SPECULATIVE_ROLE, Kind
from tests.faults.harness.id_checks import (
    ID_GAP_TOLERANCE,
    compare_id_losses,
    compute_id_gap,
    is_accepted_point,
    is_sum_of_parts,
)
from tests.faults.harness.id_recomputation import compute_id_errors
from tests.faults.harness.recomputation import compute_errors
from tests.faults.harness.snapshots import DISTINCT_HOUR_COUNT, draw_fresh_rows, get_hour
from tests.faults.harness.training_data import compute_gap, find_window

MINIMUM_COVERAGE = 0.9
STEP_TOLERANCE = 1e-9
GAP_TOLERANCE = 1e-8
DRIFT_REJECTION = "drift rejection"
"""The violation that an open bug of the gate causes. test_rejected_id_models.py has its expected failure."""
_MAX_DEVIATION_COUNT = 4
"""A larger gain, in standard errors, is not attributed to that bug."""
_CANCELLED_REASON = "cancelled by an operator"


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
    findings.counts["splits with speculative tasks"] += history.count_splits(SPECULATIVE_ROLE)
    findings.counts["id sums with several parts of a worker"] += history.count_sums_with_repeated_workers()
    _check_channels(entries, findings)
    previous, previous_by_target, attempts, used_cancellations = None, {}, {}, set()
    for version, (entry, *_) in entries.items():
        check_suspended_sites(entries, version, history, findings)
        sites = entry["model"].get("suspended_sites", [])
        settings = history.requested_settings[*_get_target(entry), entry["model"]["snapshot"]]
        window = find_window(cluster.snapshots, settings, sites, _list_skipped_snapshots(entry["model"], settings))
        _check_settings(entry["model"], settings, findings)
        copies = archive.find_copies(ids["sha256"]) if (ids := entry["model"].get("ids")) else [None]
        findings.require(copies, "P2", f"the coefficient file of version {version} is lost")
        if copies and (_is_published(entry) or (entry["outcome"] or {}).get("state") in ("candidate", "rejected")):
            _check_optimum(entry["model"], copies[0], window, findings)
        if (entry["outcome"] or {}).get("state") == "rejected" and ids:
            _check_rejection(entries, version, archive, cluster.snapshots, findings)
        if entry["record_digest"] is None:
            continue
        try:
            stored = archive.read_round(entry["record_digest"])
        except LookupError as error:
            findings.require(False, "P2", f"version {version}: {error}")
            continue
        check_sequence(
            entries, stored, previous_by_target.get(_get_target(entry)), history, used_cancellations, findings
        )
        _check_epoch(stored, previous, findings)
        _check_admission(stored, history, findings)
        _check_hessians(stored.record, cluster.workers, history, findings)
        _check_id_sums(stored, history, findings)
        _check_coverage(stored, window, findings)
        _check_step(stored, entry["model"], findings)
        findings.counts["interleaved rounds"] += _is_interleaved(entries, stored)
        previous, attempts[version] = stored, stored.parent["attempt"]
        previous_by_target[_get_target(entry)] = stored
    check_fencing(history, entries, attempts, findings)
    _check_repetitions(history, entries, attempts, findings)
    for response in history.unexpected_responses:
        findings.require(False, "response", response)


def check_suspended_sites(entries, version, history, findings):
    """A revert and a renewal repeat an earlier version's model, so they have exactly that version's sites."""
    entry = entries[version][0]
    sites = entry["model"].get("suspended_sites", [])
    published_version = entry["models"][entry["model_name"]]["published_version"]
    if source := entries.get(published_version if entry["is_renewal"] else entry["source_version"]):
        is_equal = sites == source[0]["model"].get("suspended_sites", [])
        findings.require(is_equal, "P3", f"version {version} omits {sites}, unlike the version that it repeats")
        return
    for site in sites:
        is_suspended = version in history.suspensions.get(site, ())
        findings.require(is_suspended, "P3", f"version {version} omits {site}, which no operator had suspended")


def _get_target(entry):
    return entry["model_name"], entry["is_candidate"]


def _is_published(entry):
    return entry["models"][entry["model_name"]]["published_version"] == entry["version"]


def _moves_latest(entry):
    return not (entry["is_renewal"] or entry["is_candidate"] or _is_checkpoint(entry))


def _is_interleaved(entries, stored):
    """Return whether another model or a candidate has saved a version since the previous round of this retrain."""
    summary = stored.record["summary"]
    target, preceding = _get_target(entries[summary["version"]][0]), entries.get(summary["version"] - 1)
    return bool(preceding) and summary["round_number"] > 1 and _get_target(preceding[0]) != target


def _list_skipped_snapshots(model, settings):
    names = (f"hour-{get_hour(model['snapshot']) - age}" for age in range(1, settings.get("window", 1)))
    return [name for name in names if name not in model["older_snapshots"]]


def _check_settings(model, settings, findings):
    """A version has the settings of its own request, whichever other models shared its read."""
    expected = {"label": settings.get("label", "label"), "where": settings.get("where")}
    expected |= {"l2": settings["l2"]} if "l2" in settings else {}
    if "features" in settings:
        expected["feature_names"] = [name for name in settings["features"] if name not in settings.get("ids", ())]
    actual = {name: model.get(name) for name in expected}
    findings.require(actual == expected, "outcome", f"version {model['version']} has {actual}, not {expected}")
    skipped = _list_skipped_snapshots(model, settings)
    findings.require(not skipped, "outcome", f"version {model['version']} skips the valid snapshots {skipped}")


def _check_channels(entries, findings):
    """An entry moves only the channels of its own model, and only forward to itself."""
    channels = defaultdict(lambda: (0, 0))
    for version, (entry, *_) in entries.items():
        latest, published = channels[entry["model_name"]]
        is_publication = entry["source_version"] or (entry["outcome"] or {}).get("state") == "published"
        channels[entry["model_name"]] = (
            version if _moves_latest(entry) else latest,
            version if is_publication else published,
        )
        stored = {
            name: (state["latest_version"], state["published_version"]) for name, state in entry["models"].items()
        }
        expected = {name: channels[name] for name in (stored if entry["is_partial"] else channels)}
        findings.require(stored == expected, "P2", f"version {version} has the channels {stored}, not {expected}")


def _is_checkpoint(entry):
    """Return whether it is a round of an id model other than the last."""
    return "id_fields" in (entry["model"].get("encoding") or {}) and entry["record_digest"] and not entry["outcome"]


def _check_durability(history, final_models, entries, findings):
    for version, distinct in entries.items():
        findings.require(len(distinct) == 1, "P2", f"the replicas store {len(distinct)} entries for version {version}")
    findings.require(list(entries) == list(range(1, len(entries) + 1)), "P2", "the stored versions have a gap")
    for version in range(1, history.highest_version + 1):
        findings.counts["versions"] += 1
        bodies = history.bodies.get(version, set()) | {models[version] for models in final_models.values()}
        if version in entries and _is_checkpoint(entries[version][0]):
            findings.require(bodies <= {None}, "P4", f"the checkpoint {version} was served")
            continue
        if version not in entries or None in bodies:
            findings.require(False, "P2", f"version {version} was saved, and is lost")
            continue
        findings.require(len(bodies) <= 1, "P2", f"version {version} was served with {len(bodies)} contents")
        is_stored = all(json.loads(body) == entries[version][0]["model"] for body in bodies)
        findings.require(is_stored, "P4", f"version {version} was served with a content that is not the committed one")


def _check_read_order(history, entries, findings):
    """No answer is older than one that any client had received, from any replica, before the request was sent."""
    channels = defaultdict(lambda: [0])
    for version, (entry, *_) in entries.items():
        channels[entry["model_name"], Kind.PUBLISHED] += [version] * _is_published(entry)
        channels[entry["model_name"], Kind.LATEST] += [version] * _moves_latest(entry)
    checkpoints = {version for version, (entry, *_) in entries.items() if _is_checkpoint(entry)}
    found = sorted((item for item in history.operations if item.is_found), key=lambda item: item.end_time)
    end_times = [item.end_time for item in found]
    highest = [0, *itertools.accumulate((item.version for item in found), max)]
    for item in history.operations:
        findings.counts["reads"] += 1
        floor = highest[bisect.bisect_left(end_times, item.start_time)]
        if item.kind is not Kind.VERSION:
            channel = Kind.LATEST if item.kind is Kind.LATEST else Kind.PUBLISHED
            versions = channels[item.model, channel]
            is_member = not item.is_found or versions[bisect.bisect_right(versions, item.version) - 1] == item.version
            findings.require(is_member, "P4", f"{item} names a version that was never its model's {channel} one")
            floor = versions[bisect.bisect_right(versions, floor) - 1] if floor in entries else floor
        if item.kind is Kind.VERSION and item.version + 1 in checkpoints:
            continue
        if item.kind in (Kind.LATEST, Kind.PUBLISHED) or not item.is_found:
            findings.require(item.version >= floor, "P4", f"{item} started after version {floor} was known")


def _is_partial_publication(entry):
    return bool(entry["outcome"]) and entry["outcome"]["state"] == "published" and entry["model"]["coverage"] < 1


def _list_earlier_entries(entries, version):
    """Yield the earlier entries of the same model, or of its candidates if `version` is one, newest first."""
    earlier = (entries[number][0] for number in range(version - 1, 0, -1) if number in entries)
    return (entry for entry in earlier if _get_target(entry) == _get_target(entries[version][0]))


def _is_follow_up_start(entries, version):
    """Return whether the round `version` follows a partial publication, or the renewal of one."""
    earlier = _list_earlier_entries(entries, version)
    previous = next(earlier)
    previous = next(earlier) if previous["is_renewal"] else previous
    return not entries[version][0]["is_renewal"] and _is_partial_publication(previous)


def use_cancellation(entries, version, history, used_cancellations):
    """Return whether a cancellation explains that `version` repeats the follow-up of the partial model in service.

    It has ended a retrain of a newer snapshot, was sent before `version` was known, and explains one repetition.
    """
    entry, served = entries[version][0], next(filter(_is_published, _list_earlier_entries(entries, version)), None)
    if not served or served["retrain_id"] != entry["retrain_id"] or not _is_partial_publication(served):
        return False
    for retrain_id, known_version in history.cancellations.items():
        status = history.retrains.get(retrain_id)
        if (
            status
            and (status["model"], status["publish"], status["reason"]) == (entry["model_name"], True, _CANCELLED_REASON)
            and get_hour(status["snapshot"]) > get_hour(entry["model"]["snapshot"])
            and known_version < version
            and retrain_id not in used_cancellations
        ):
            used_cancellations.add(retrain_id)
            return True
    return False


def _lacks_rows_of_served_window(status, history, entries):
    """Return whether it is one hour of a filtered id model, and the model in service has over twice its rows."""
    if status["state"] != "rejected" or "times the clicks" not in status["reason"] or status["version"] not in entries:
        return False
    settings = history.requested_settings[status["model"], False, status["snapshot"]]
    served = next(filter(_is_published, _list_earlier_entries(entries, status["version"])), None)
    has_fewer_rows = served and served["model"]["row_count"] > 2 * entries[status["version"]][0]["model"]["row_count"]
    return {"ids", "where"} <= settings.keys() and has_fewer_rows


def _check_rejection(entries, version, archive, snapshots, findings):
    """A rejected id model is worse than the one in service on a large, fresh sample of its hour."""
    model = entries[version][0]["model"]
    served = next(filter(_is_published, _list_earlier_entries(entries, version)))["model"]
    hour, served_hour = (get_hour(item["snapshot"]) % DISTINCT_HOUR_COUNT for item in (model, served))
    rows = draw_fresh_rows(snapshots.seed, hour, model.get("where"))
    increase, standard_error = compare_id_losses(rows, model, served, archive.read_bytes)
    findings.counts["rejected models"] += 1
    is_known_bug = hour != served_hour and increase > -_MAX_DEVIATION_COUNT * standard_error
    message = f"version {version} was rejected with a gain of {-increase:.2%}"
    findings.require(increase > 0, DRIFT_REJECTION if is_known_bug else "outcome", message)


def count_unexplained_repetitions(models, attempts, probed_attempts, request_count):
    """`models` and `attempts` are of a retrain's publications. One without more coverage needs a probe or a request.

    Either shows that it follows up the partial model. A leader that has forgotten that model sends no probe.
    """
    repeated_attempts = [
        attempt
        for (old, new), attempt in zip(itertools.pairwise(models), attempts, strict=False)
        if math.isclose(new["coverage"], old["coverage"])
    ]
    unprobed_count = sum(attempt > max(probed_attempts, default=0) for attempt in repeated_attempts)
    unprobed_count = max(unprobed_count, len(repeated_attempts) - len(probed_attempts))
    return max(0, unprobed_count - (request_count - 1))


def _check_repetitions(history, entries, attempts, findings):
    versions = defaultdict(list)
    for version in attempts:
        if (entry := entries[version][0])["outcome"]:
            versions[entry["retrain_id"], (*_get_target(entry), entry["model"]["snapshot"])].append(version)
    for (retrain_id, key), numbers in versions.items():
        publications = [entries[number][0]["model"] for number in numbers], [attempts[number] for number in numbers]
        evidence = history.probed_attempts[retrain_id], max(history.request_counts[key], 1)
        message = f"the versions {numbers} repeat a partial model without a probe or a request"
        findings.require(not count_unexplained_repetitions(*publications, *evidence), "outcome", message)


def _check_outcomes(history, entries, findings):
    """The data is valid, so every retrain is published, and exactly once. Only a partial model has a follow-up."""
    versions = defaultdict(list)
    for version, (entry, *_) in entries.items():
        if entry["outcome"]:
            versions[entry["retrain_id"]].append(version)
    for retrain_id, status in history.retrains.items():
        findings.counts["retrains"] += 1
        description = f"retrain {retrain_id} of {status['snapshot']} is {status['state']}"
        if status["reason"] == _CANCELLED_REASON and retrain_id in history.cancellations:
            findings.counts["cancelled retrains"] += 1
            findings.require(not versions[retrain_id], "outcome", f"{description}; stored: {versions[retrain_id]}")
            continue
        expected_state = "published" if status["publish"] else "candidate"
        expected_state = "rejected" if _lacks_rows_of_served_window(status, history, entries) else expected_state
        findings.require(status["state"] == expected_state, "outcome", f"{description}: {status['reason']}")
        is_unique = status["version"] in versions[retrain_id] and all(
            _is_partial_publication(entries[version][0]) for version in versions[retrain_id][:-1]
        )
        findings.require(is_unique, "outcome", f"{description} as {status['version']}; stored: {versions[retrain_id]}")
        coverages = [entries[version][0]["model"]["coverage"] for version in versions[retrain_id]]
        is_monotone = all(new >= old or math.isclose(new, old) for old, new in itertools.pairwise(coverages))
        findings.require(is_monotone, "outcome", f"a follow-up of {retrain_id} lowers the coverage: {coverages}")


def _check_log(path, findings):
    for line in path.read_text(errors="replace").splitlines():
        findings.require("Traceback" not in line, "log", f"a node logged an unexpected exception: {line[:2000]}")


def check_fencing(history, entries, attempts, findings):
    """A leader opens a round only if it is uncommitted after the election. From then on, no predecessor commits it.

    `attempts` has the attempt number of each version with a readable record. A probe for the data that a partial model
    lacks also requests round 1, but opens no round. The attempts after a partial model's, or after a restart, open
    rounds of their own. `check_sequence` requires a cause for each restart, and reports a round of an ended attempt.
    """
    partial_attempts, requests, stored_attempts = defaultdict(list), defaultdict(list), defaultdict(set)
    for version, attempt in attempts.items():
        entry = entries[version][0]
        stored_attempts[entry["summary"]["retrain_id"]].add(attempt)
        if entry["outcome"] and entry["summary"]["coverage"] < 1:
            partial_attempts[entry["summary"]["retrain_id"]].append(attempt)
    for (retrain_id, round_number, epoch, _), numbers in history.request_attempts.items():
        may_be_probe = round_number == 1 and partial_attempts[retrain_id]
        requests[retrain_id, round_number] += [(epoch, number) for number in numbers if number or not may_be_probe]
    for version, attempt in attempts.items():
        summary = entries[version][0]["summary"]
        retrain_id, round_number = summary["retrain_id"], summary["round_number"]
        has_ended = attempt in partial_attempts[retrain_id] or attempt < max(stored_attempts[retrain_id])
        last_attempt = attempt if has_ended else math.inf
        epochs = (epoch for epoch, number in requests[retrain_id, round_number] if number <= last_attempt)
        is_current = summary["epoch"] >= max(epochs, default=0)
        findings.require(is_current, "P1", f"version {version} was committed by a stale leader")


def check_sequence(entries, stored, previous_round, history, used_cancellations, findings):
    """A round is committed once. `previous_round` is the last one of the same model, or of its candidates.

    A revert between two rounds of a retrain starts its next attempt, as do a follow-up and a change of the suspended
    sites or the skipped snapshots. A follow-up also starts again if the retrain that has superseded it is cancelled.
    """
    summary, previous = stored.record["summary"], previous_round and previous_round.record["summary"]
    version, is_same_retrain = summary["version"], previous and previous["retrain_id"] == summary["retrain_id"]
    is_restarted = is_same_retrain and (
        next(_list_earlier_entries(entries, version))["version"] > previous["version"]
        or _is_follow_up_start(entries, version)
        or stored.record["model"].get("suspended_sites") != previous_round.record["model"].get("suspended_sites")
        or stored.record["model"]["older_snapshots"] != previous_round.record["model"]["older_snapshots"]
    )
    if is_same_retrain:
        is_new_attempt = stored.parent["attempt"] != previous_round.parent["attempt"]
        is_restarted = is_restarted or (
            is_new_attempt and use_cancellation(entries, version, history, used_cancellations)
        )
        findings.require(is_new_attempt == is_restarted, "P1", f"version {version} belongs to the wrong attempt")
    expected_number = previous["round_number"] + 1 if is_same_retrain and not is_restarted else 1
    message = f"version {version} commits round {summary['round_number']}, but round {expected_number} is next"
    findings.require(summary["round_number"] == expected_number, "P1", message)


def _check_epoch(stored, previous_round, findings):
    """A leader commits nothing after its successor has."""
    if previous_round:
        summary, previous = stored.record["summary"], previous_round.record["summary"]
        message = f"version {summary['version']} has a superseded epoch"
        findings.require(summary["epoch"] >= previous["epoch"], "P2", message)
        findings.counts["leader changes"] += summary["epoch"] != previous["epoch"]


def _check_admission(stored, history, findings):
    """Each contribution was sent by its worker, with the round's tag, for the recorded request and splits."""
    summary, request, responses = (
        stored.record["summary"],
        stored.record["request"],
        stored.record["inputs"]["responses"],
    )
    tag, label = tuple(request["tag"]), f"version {summary['version']}"
    is_own_tag = tag[:3] == (summary["retrain_id"], summary["round_number"], summary["epoch"])
    findings.require(is_own_tag, "P1", f"{label} has the request of another round")
    counted = {
        "splits": [index for _, indices, _ in responses for index in indices],
        "parts": [(worker, part_number) for _, _, (worker, part_number, *_) in responses],
        "steps of": [name for _, _, (name, *_, steps, _, is_supplement, _) in responses if steps or not is_supplement],
    }
    for name, keys in counted.items():
        repeated = [key for key, count in Counter(keys).items() if count > 1]
        findings.require(not repeated, "P1", f"{label} counts the {name} {repeated} more than once")
    findings.counts["reopened rounds"] += summary["reopen_count"] > 0
    for _, indices, contribution in responses:
        findings.counts["contributions"] += 1
        worker, sent = contribution[0], _find_submissions(history, tag, contribution)
        findings.require(sent, "P1", f"{label} counts a contribution that {worker} did not send with the tag {tag}")
        is_answer = history.requests[worker, tag] == {request["task"]}
        findings.require(is_answer, "P1", f"{worker} did not receive exactly the request of {label}")
        is_unchanged = all(sorted(item["parts"][0][0]) == indices for item in sent)
        findings.require(is_unchanged, "P1", f"{label} counts a part of {worker} for other splits than it covers")
        for item in sent[:1]:
            is_speculative = item["parts"][0][1]
            findings.counts["speculative tasks"] += is_speculative
            tasks = (task for task in item["tasks"] if (task.role == SPECULATIVE_ROLE) == is_speculative)
            is_allocated = {task.split_index for task in tasks if _matches_table(task, stored)} >= set(indices)
            findings.require(is_allocated, "P1", f"{label} counts {worker} for splits that are not its allocation's")


def _matches_table(task, stored):
    """Return whether the worker was told to read the rows that the stored table has at the task's index."""

    def compute_key(file, part, part_count, packed_files, keeps_row_groups=False):
        files = [
            (path, byte_count, version, change_time_ns, version and fingerprint)
            for _, _, path, byte_count, _, version, _, change_time_ns, fingerprint, *_ in (file, *packed_files)
        ]
        snapshot = stored.result["snapshots"][age]
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((snapshot, files, part, part_count, keeps_row_groups)))

    age, split = stored.splits[task.split_index]
    return task.age == age and task.key == compute_key(*split) == compute_key(*(task.split or split))


def _find_submissions(history, tag, contribution):
    """A record omits a contribution's last field, `snapshot_sums`, on which no step depends."""
    submissions = history.submissions[contribution[0], tag]
    return [item for item in submissions if [[*sent[:-1], None] for sent in item["contributions"]] == [contribution]]


def _check_hessians(record, workers, history, findings):
    """Each site's recorded Hessian is the sum of those that its counted workers sent."""
    tag, label, sums = (
        tuple(record["request"]["tag"]),
        f"version {record['summary']['version']}",
        record["inputs"]["hessian_sums"],
    )
    choices = defaultdict(list)
    for site, _, contribution in record["inputs"]["responses"]:
        findings.require(site == workers[contribution[0]].site, "P1", f"{label} counts {contribution[0]} in {site}")
        if hessians := {item["hessian"] for item in _find_submissions(history, tag, contribution)} - {None}:
            choices[site].append(hessians)
    for site in choices.keys() | sums.keys():
        is_sum = site in choices and site in sums
        is_sum = is_sum and any(_is_sum(sums[site], terms) for terms in itertools.product(*choices[site]))
        findings.require(is_sum, "P1", f"the Hessian of {site} in {label} is not the sum of those that were sent")


def _check_id_sums(stored, history, findings):
    if "id_step" in (record := stored.record):
        tag, contributions = tuple(record["request"]["tag"]), (item for _, _, item in record["inputs"]["responses"])
        choices = [[sent["id_sums"] for sent in _find_submissions(history, tag, item)] for item in contributions]
        message = f"the id sums of version {record['summary']['version']} are not the sum of those that were sent"
        try:
            findings.require(is_sum_of_parts(stored, choices), "P1", message)
        except LookupError as error:
            findings.require(False, "P1", f"{message}: {error!r}")


def _is_sum(total, terms):
    return math.dist(total, list(map(math.fsum, zip(*terms, strict=True)))) <= 1e-13 * math.hypot(*total)


def _check_coverage(stored, window, findings):
    """The rows are counted from the files, so two splits that share a row are detected whatever their indices."""
    summary, table = stored.record["summary"], stored.splits
    splits = (table[index] for _, indices, _ in stored.record["inputs"]["responses"] for index in indices)
    row_counts = window.count_rows(
        (age, file[1], part, part_count)
        for age, (first_file, part, part_count, packed_files, *_) in splits
        for file in (first_file, *packed_files)
    )
    coverage, label = window.compute_coverage(row_counts), f"version {summary['version']}"
    findings.require(all(counts.max() <= 1 for counts in row_counts.values()), "P1", f"{label} counts a row twice")
    shards = sorted(name for name, counts in row_counts.items() if counts.all())
    is_listed = (sorted(summary["shards"]), set(summary["absent_shards"])) == (shards, set(row_counts) - set(shards))
    findings.require(is_listed, "P1", f"the summary of {label} does not list its contributions")
    findings.counts["rounds with absent shards"] += len(shards) < len(row_counts)
    findings.require(coverage >= MINIMUM_COVERAGE, "P3", f"{label} was committed at coverage {coverage:.4f}")
    is_stated = _is_valid_coverage(summary["coverage"], window, row_counts)
    findings.require(is_stated, "P3", f"{label} misstates its coverage {coverage}")


def _is_valid_coverage(stated, window, row_counts):
    """Without `where`, the bounds are equal. With it, an absent split counts all its rows unless it was once loaded."""
    lower, upper = window.compute_coverage(row_counts, is_lower_bound=True), window.compute_coverage(row_counts)
    return stated >= MINIMUM_COVERAGE and math.isclose(stated, min(max(stated, lower), upper))


def _check_step(stored, served_model, findings):
    version = served_model["version"]
    findings.counts[f"{stored.record['summary']['kind']} rounds"] += 1
    if phase := stored.parent["optimizer"].get("summary_phase"):
        findings.counts[f"rounds on {phase['source']}"] += 1
    findings.require(stored.record["model"] == served_model, "P5", f"version {version} is not its record's model")
    try:
        errors = compute_id_errors(stored) if "id_step" in stored.record else compute_errors(stored)
        assert "ids" not in served_model or is_accepted_point(stored, served_model), "it is not the accepted point"
    except (AssertionError, LookupError, StopIteration) as error:
        findings.require(False, "P5", f"version {version} cannot be recomputed: {error!r}")
        return
    for name, error in errors.items():
        findings.require(error <= STEP_TOLERANCE, "P5", f"the {name} of version {version} has the error {error:.3g}")
        findings.largest_step_error = max(findings.largest_step_error, error)


def _check_optimum(model, coefficient_content, window, findings):
    label, declared = (
        f"version {model['version']}",
        [file for file in window.files if file.name not in model["missing_shards"]],
    )
    findings.counts["published models"] += 1
    findings.counts["published models with missing shards"] += len(declared) < len(window.files)
    row_counts = window.count_rows((file.age, file.shard, 0, 1) for file in declared)
    coverage = window.compute_coverage(row_counts)
    is_declared = coverage >= MINIMUM_COVERAGE and _is_valid_coverage(model["coverage"], window, row_counts)
    findings.require(is_declared, "P3", f"{label} declares coverage {model['coverage']}, and has {coverage}")
    row_count = sum(file.is_selected.sum() for file in declared)
    findings.require(model["row_count"] == row_count, "P3", f"{label} misstates its {row_count} rows")
    if coefficient_content is None:
        gap, tolerance = compute_gap(declared, model), GAP_TOLERANCE
    else:
        gap, tolerance = compute_id_gap(declared, model, coefficient_content), ID_GAP_TOLERANCE
    findings.require(model["converged"] and gap <= tolerance, "optimum", f"{label} has the gap {gap:.3g}")
    findings.largest_gap = max(findings.largest_gap, gap)
