"""Retrains, publications, the release gate and the schedule."""

import itertools
import json
from collections import Counter, defaultdict

from acceptance.record import ScheduleWindow
from acceptance.rules.history import Checks, History, Json, VersionTimeline


def is_requested_copy(history: History, entry: Json) -> bool:
    """Return whether a revert or an override that may have been applied asked for this republished version."""
    source = history.models[entry["source_version"]]
    return any(
        exchange.start < entry["committed_at"]
        and (exchange.body == {"version": source["version"]} or source["retrain_id"] in exchange.path)
        for exchange in history.select("POST", "/v1/.*/(revert|override)", (200, 503, None))
    )


def check_publications(history: History) -> Checks:
    """The published channel holds only converged models of valid hours, and exact copies that an operator asked for."""
    for exchange in history.select("GET", "/v1/models/published"):
        yield history.entries.get(exchange.answer["version"], {}).get("is_published", False), exchange
    for version, entry in history.entries.items():
        model = history.models[version]
        if entry["source_version"] is not None:
            source = history.models[entry["source_version"]]
            yield {**source, "version": version} == model and is_requested_copy(history, entry), entry
        elif entry["is_published"]:
            is_valid_hour = history.record.snapshots[model["snapshot"]].label_defect is None
            yield model["converged"] and is_valid_hour, entry


def may_repeat_coverage(history: History, partial: Json, model: Json) -> bool:
    """Return whether the snapshot was submitted again after `partial`, or data that had returned could fail again."""
    start, end = (history.entries[item["version"]]["committed_at"] for item in (partial, model))
    is_resubmitted = any(
        (exchange.body or {}).get("snapshot") == model["snapshot"]
        and exchange.start < end
        and (exchange.end > start or exchange.status != 200)
        for exchange in history.select("POST", "/v1/retrains", (200, 503, None))
    )
    # The data may fail during the partial model's last round.
    start = history.entries.get(partial["version"] - 2, {}).get("committed_at", 0)
    faults = (fault for fault in history.record.faults if fault.role != "replica")
    return is_resubmitted or any(start < fault.start < end for fault in faults)


def is_follow_up(history: History, partial: Json, model: Json) -> bool:
    """Return whether `model` is of a later attempt than `partial`, which has missing shards, and covers more.

    The rounds show a later attempt even if no client has seen its number. Equal coverage needs a cause.
    """
    attempts = [history.published_attempts.get(item["version"]) for item in (partial, model)]
    rounds = (history.rounds.get(version, {}) for version in range(partial["version"] + 1, model["version"] + 1))
    is_restarted = any(
        (item.get("retrain_id"), item.get("round_number")) == (model["retrain_id"], 1) for item in rounds
    )
    if not (is_restarted and (None in attempts or attempts[0] < attempts[1]) and partial["missing_shards"]):
        return False
    is_repetition = model["coverage"] == partial["coverage"]
    return model["coverage"] > partial["coverage"] or (is_repetition and may_repeat_coverage(history, partial, model))


def check_single_publication(history: History) -> Checks:
    """A published retrain has one published round, and any other has none unless it was overridden.

    Only a follow-up adds one. See `is_follow_up`.
    """
    published_models: dict[str, list[Json]] = defaultdict(list)
    for version, entry in sorted(history.entries.items()):
        if entry["is_published"] and entry["source_version"] is None:
            published_models[entry["retrain_id"]].append(history.models[version])
    start_counts = Counter(summary["retrain_id"] for summary in history.rounds.values() if summary["round_number"] == 1)
    for retrain_id, status in history.retrains.items():
        is_overridden = history.select("POST", f"/v1/retrains/{retrain_id}/override", (200, 503, None))
        models = published_models[retrain_id]
        if status["state"] == "published" and not is_overridden:
            holds = bool(models) and models[-1]["version"] == status["version"]
        else:
            holds = not models or (status.get("follow_up_id") == retrain_id and bool(models[-1]["missing_shards"]))
        holds &= len(models) <= min(start_counts[retrain_id], history.attempt_counts[retrain_id])
        holds &= all(is_follow_up(history, *pair) for pair in itertools.pairwise(models))
        yield holds, f"{retrain_id} is {status['state']}, published {len(models)}x"


def check_outcomes(history: History) -> Checks:
    """An accepted retrain is never forgotten, and a published one stays published as the same version.

    If that version has missing shards, the status may instead be that of a follow-up.
    """
    accepted_at: dict[str, float] = {}
    for exchange in history.submissions:
        accepted_at.setdefault(exchange.answer["id"], exchange.end)
    for exchange in history.select("GET", r"/v1/retrains/\w+", (404,)):
        yield exchange.start < accepted_at.get(exchange.path.rpartition("/")[2], float("inf")), exchange
    for retrain_id, statuses in history.statuses_by_id.items():
        publications = [(exchange, status) for exchange, status in statuses if status["state"] == "published"]
        timeline = VersionTimeline((exchange.end, status["version"]) for exchange, status in publications)
        for exchange, status in statuses:
            if not (version := timeline.get_version_before(exchange.start)):
                continue
            model = history.models[version]
            if status["state"] == "published":
                holds = status["version"] == version or is_follow_up(history, model, history.models[status["version"]])
            else:
                holds = status.get("follow_up_id") == retrain_id and bool(model["missing_shards"])
                holds &= status["attempt"] > history.published_attempts.get(version, 1)
            yield holds, exchange


def check_idempotency(history: History) -> Checks:
    """Equal requests name one retrain, and different requests name different ones."""
    ids: dict[str, str] = {}
    requests: dict[str, str] = {}
    for exchange in history.submissions:
        request, retrain_id = json.dumps(exchange.body, sort_keys=True), exchange.answer["id"]
        yield requests.setdefault(retrain_id, request) == request, exchange
        yield ids.setdefault(request, retrain_id) == retrain_id, exchange


def has_outage(history: History, window: ScheduleWindow, start: float) -> bool:
    """Return whether a replica was down or recovering from an injected fault in the interval from `start`."""
    end = start + window.interval_seconds
    ready_times = [exchange.end for exchange in history.select("GET", "/readyz")]
    return any(
        fault.role == "replica" and fault.start < end and not any(fault.end < time < start for time in ready_times)
        for fault in history.record.faults
    )


def is_ended_by_pause(history: History, window: ScheduleWindow, status: Json) -> bool:
    """Return whether a client's pause, sent after `window` and before the next one, cancelled the retrain."""
    later_starts = [other.start for other in history.record.schedule_windows if other.start >= window.end]
    return "schedule was paused" in status["reason"] and any(
        exchange.body.get("enabled") is False
        and window.end <= exchange.start <= min([status["finished_at"], *later_starts])
        for exchange in history.select("PUT", "/v1/schedule", (200, 503, None))
    )


def check_schedule(history: History) -> Checks:
    """Each due time fires at most once and in its own interval; once if there was no outage, and never if paused."""
    for window in history.record.schedule_windows:
        for name, due_time in window.due_times.items():
            next_due_time = due_time + window.interval_seconds
            if not window.start < due_time < next_due_time < window.end:
                continue
            statuses = [status for status in history.retrains.values() if status["snapshot"] == name]
            allowed_counts = {1} if window.is_enabled else {0}
            if len(statuses) == 0 and has_outage(history, window, due_time):
                allowed_counts.add(0)
            yield len(statuses) in allowed_counts, f"{name} fired {len(statuses)} times, expected {allowed_counts}"
            for status in statuses:
                outcome = "rejected" if history.record.snapshots[name].label_defect else "published"
                is_paused = is_ended_by_pause(history, window, status)
                has_outcome = status["state"] == outcome or "supersed" in status["reason"] or is_paused
                is_on_time = due_time <= status["submitted_at"] < next_due_time
                message = f"{name}, due at {due_time}, was submitted at {status['submitted_at']}: {status['reason']}"
                yield has_outcome and is_on_time, message
