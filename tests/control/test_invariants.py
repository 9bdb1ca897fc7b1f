"""Every short command sequence keeps the invariants, and the search finds a defect in each rule."""

import inspect

import pytest

from detnewton.control import (
    admission,
    attempts,
    lifecycle,
    ordering,
    outcomes,
    planning,
    publication,
    requests,
    schedule,
    site_rows,
    transitions,
)
from tests.control.search import SCENARIOS, search_scenario
from tests.control.world import InvariantError

# The function, its source text and the replacement, the scenario, and the invariant that must fail.
DEFECTS = {
    "older snapshots are admitted": (
        admission.describe_order_conflict, "snapshot == other or", "True or", "order", "order",
    ),
    "earlier requests outlast later ones": (
        admission.describe_later_request, "publication is None or", "True or", "order", "later request",
    ),
    "a repetition trains again": (
        attempts.is_settled, "attempt.files is None or", "True or", "order", "identity",
    ),
    "an attempt keeps replaced files": (
        attempts.apply_listing, "attempt.files.digest == listing.digest", "True", "follow-ups", "files",
    ),
    "a decision leaves the watermark": (
        publication._record_decision, "watermarks=model.newest_times,", "", "reverts", "watermark",
    ),
    "a promotion leaves the watermark": (
        publication._record_decision, "watermarks=model.newest_times,", "", "overrides", "watermark",
    ),
    "a rollback leaves the watermark": (
        publication.publish_attempt, "if is_rollback:", "if False:", "reverts", "watermark",
    ),
    "a permission outlasts a decision": (
        publication.end_refused_retrains, "allows_older=False, ", "", "restores", "watermark",
    ),
    "a delayed request is accepted": (
        ordering._iterate_model_changes, "elif requested.request.publish", "elif False", "reverts", "watermark",
    ),
    "a delayed revert is accepted": (
        ordering._iterate_model_changes, "old.service_revision", "0", "reverts", "decision",
    ),
    "a cancellation is forgotten": (
        requests.build_retrain, "previous.cancelled_revision", "0", "cancellations", "cancellation",
    ),
    "labels are not compared": (
        admission.describe_label_change, "label == expected_label", "True", "labels", "label",
    ),
    "coverage may fall": (
        attempts.decide_outcome, "coverage < served.coverage", "False", "follow-ups", "coverage",
    ),
    "an attempt outlasts its baseline": (
        publication.choose_version, "and has_started", "and False", "schedules", "gate",
    ),
    "a due time is not recorded": (
        schedule.fire_schedule, "command.due_time is not None", "False", "schedules", "schedule",
    ),
    "a pause ends no retrain": (
        planning.plan_commands, ", paused_names)", ", ())", "schedules", "schedule",
    ),
    "a delayed resumption ends a later pause": (
        ordering._iterate_schedule_changes, "old.is_paused != new.is_paused", "False", "pauses", "schedule",
    ),
    "a delayed resumption enables a schedule that was disabled later": (
        ordering._iterate_schedule_changes, "old.override_revision", "0", "mixed pauses", "schedule",
    ),
    "a queued retrain is not started": (
        planning._plan_running_attempts, "if item.is_r", "if not item.result and item.is_r", "reverts", "progress",
    ),
    "a replaced attempt can report": (
        transitions.apply_command, "isinstance(command, AttemptCommand)", "False", "order", "failover",
    ),
    "a restore accepts earlier writes": (
        lifecycle.restore_cluster, ", minimum_revision=revision", "", "restores", "restore",
    ),
    "a revert restarts every model": (
        publication.choose_version, "other.request.model == source.model and ", "", "concurrent models", "isolation",
    ),
    "a round restarts every model": (
        attempts.commit_round, " and other.target == retrain.target", "", "concurrent models", "isolation",
    ),
    "a target runs two attempts": (
        planning._plan_running_attempts, " if running_by_target.get(retrain.target, replaced) is replaced", "",
        "concurrent models", "progress",
    ),
    "attempt numbers are reused": (
        requests.build_retrain, "draft.state.discarded_attempt_number", "0", "stale runners", "attempt",
    ),
    "two runners save the same round": (
        attempts.check_round_order, "attempt.version != command.previous_version", "False", "stale runners", "round",
    ),
    "a label is reserved only by a publication": (
        requests.enqueue_retrain, "[request.settings.label]", "[]", "reserved labels", "reserved label",
    ),
    "a cancellation expires": (
        outcomes.record_expired_cancellation, "retrain.is_cancelled and", "False and", "expired cancellations",
        "cancellation",
    ),
    "the schedule's last retrain expires": (
        outcomes.expire_retrains, 'model.schedule.last_retrain_id or ""', '""', "expired cancellations", "repetition",
    ),
    "a follow-up outlasts a pause": (
        schedule.is_paused, "retrain.attempt.origin is Origin.RETURNED_DATA", "False", "paused follow-ups", "schedule",
    ),
    "a snapshot is published again without a site": (
        site_rows.describe_site_loss, "request.publish and", "False and", "suspensions", "site rows",
    ),
    "a repetition ends no earlier request": (
        publication.confirm_request, "min(revisions)", "0", "ordered repetitions", "write order",
    ),
    "a requested follow-up ends no earlier request": (
        publication.confirm_answered_requests, "if is_requested and", "if False and", "ordered follow-ups",
        "write order",
    ),
    "a delayed request replaces a later repetition": (
        ordering._iterate_served_request, "publication.snapshot == snapshot", "False", "ordered repetitions",
        "write order",
    ),
    "a delayed revert undoes a repetition with allow_older": (
        requests.submit_retrain, "if is_new and", "if False and", "ordered confirmations", "write order",
    ),
    "a delayed request is refused after one for an older snapshot": (
        ordering._iterate_replaced_requests, "other.allows_older or", "True or", "ordered snapshots", "write order",
    ),
    "the deletion of an unknown model is not recorded": (
        lifecycle.delete_model, "state = draft.state", "if command.model not in (state := draft.state).models: return",
        "ordered deletions", "write order",
    ),
    "a publication refuses a deletion": (
        ordering._find_last_write_revision, "model.decision_revision", "model.service_revision", "ordered deletions",
        "write order",
    ),
    "delayed disabled settings undo a resumption": (
        ordering._iterate_schedule_changes, "was_enabled and", "False and", "ordered pauses", "write order",
    ),
    "the cancellation of a failed retrain needs a revision": (
        requests.cancel_retrain, "retrain.is_cancelled and", "command.revision is None or", "ordered cancellations",
        "write order",
    ),
    "a delayed resumption ends a later suspension": (
        ordering._iterate_cluster_changes, "before.site_revisions.get(site, 0)", "0", "ordered suspensions",
        "write order",
    ),
}  # fmt: skip


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_every_short_sequence_keeps_the_invariants(scenario):
    assert search_scenario(scenario) > 1000


@pytest.mark.parametrize("defect", DEFECTS)
def test_search_finds_a_planted_defect(defect, monkeypatch):
    function, original, replacement, scenario, invariant = DEFECTS[defect]
    source, namespace = inspect.getsource(function), dict(function.__globals__)
    assert source.count(original) == 1
    exec(source.replace(original, replacement), namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)
    with pytest.raises(InvariantError) as raised:
        search_scenario(scenario)
    assert raised.value.args[0] == invariant
