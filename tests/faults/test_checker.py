"""The checker can fail. Each scenario here also runs on the unmodified product, in test_promises.py or test_pool.py."""

from types import SimpleNamespace

import pytest

from tests.faults.harness import defects, scenarios
from tests.faults.harness.checker import (
    Findings,
    check_fencing,
    check_sequence,
    check_suspended_sites,
    count_unexplained_repetitions,
    use_cancellation,
)
from tests.faults.harness.history import History
from tests.faults.harness.trial import run_trial
from tests.faults.harness.waiting import wait_until

BROKEN_BUILDS = [
    (defects.remove_duplicate_check, scenarios.repeat_submissions, "P1", "more than once"),
    (defects.remove_tag_check, scenarios.repeat_submissions, "P1", "did not send with the tag"),
    (defects.remove_fence, scenarios.resume_old_leader_before_successor_commits, "P1", "stale leader"),
    (defects.acknowledge_before_majority, scenarios.lose_leader_disk_after_isolated_commit, "P2", "is lost"),
    (defects.commit_at_89_percent, scenarios.stop_worker_of_11_percent, "P3", "committed at coverage 0.89"),
    (defects.serve_stale_reads, scenarios.isolate_follower, "P4", "started after version"),
    (defects.round_step_to_float32, scenarios.run_two_retrains, "P5", "the step of version"),
    (defects.round_model_to_float32, scenarios.run_two_retrains, "P5", "the model of version"),
    (
        defects.count_redundant_speculative_tasks,
        scenarios.answer_from_primary_and_speculative_task,
        "P1",
        "counts a row twice",
    ),
    (defects.overstate_coverage, scenarios.retrain_without_reader_of_8_percent, "P3", "declares coverage 1.0"),
]
POOL_DEFECTS = (defects.count_redundant_speculative_tasks, defects.overstate_coverage)
AUDITED_DEFECTS = (
    defects.remove_duplicate_check,
    defects.commit_at_89_percent,
    defects.round_step_to_float32,
    defects.round_model_to_float32,
    *POOL_DEFECTS,
)
"""These leave their evidence in the records, under valid checksums."""


@pytest.mark.parametrize(
    ("install_defect", "scenario", "promise", "expected_text"),
    BROKEN_BUILDS,
    ids=[install_defect.__name__ for install_defect, *_ in BROKEN_BUILDS],
)
def test_checker_catches_broken_build(tmp_path, install_defect, scenario, promise, expected_text):
    options = {"install_defect": install_defect, "has_pool": install_defect in POOL_DEFECTS, "awaits_recovery": False}
    findings = run_trial(tmp_path, scenario, **options).findings
    assert any(expected_text in message for message in findings.violations[promise]), findings.describe_violations()
    if install_defect in AUDITED_DEFECTS:
        assert promise in findings.violations["audit"][0]


def test_missed_deadline_is_reported_with_the_stacks_of_the_nodes(tmp_path):
    async def miss_deadline(trial):
        await wait_until(lambda: False, "an event", timeout_seconds=0)

    assert "an event" in run_trial(tmp_path, miss_deadline).findings.violations["liveness"][0]
    log = (tmp_path / "nodes.log").read_text()
    assert "most recent call first" in log and "run_periodically" in log


@pytest.mark.parametrize(
    ("attempt", "coverage", "is_violation"),
    [(1, 0.95, True), (0, 0.95, False), (0, 1.0, True), (2, 0.95, False), (2, 1.0, True)],
)
def test_only_a_probe_or_a_follow_up_may_repeat_a_round_of_an_earlier_leader(attempt, coverage, is_violation):
    history, findings, entries = History(), Findings(), {}
    for round_number, epoch, request_attempt in [(1, 1, 1), (2, 1, 1), (1, 2, attempt)]:
        request = {"type": "RoundRequest", "tag": ["retrain", round_number, epoch, ""], "task": b"", "layout_id": ""}
        history.record_received("worker", request, {"attempt": request_attempt})
    for version in (1, 2):
        summary = {"retrain_id": "retrain", "round_number": version, "epoch": 1, "coverage": coverage}
        entries[version] = [{"summary": summary, "outcome": version == 2}]

    check_fencing(history, entries, dict.fromkeys(entries, 1), findings)

    assert findings.violations["P1"] == ["version 1 was committed by a stale leader"] * is_violation


@pytest.mark.parametrize(("request_attempt", "is_violation"), [(1, True), (2, False)])
def test_restarted_attempt_may_repeat_a_round_of_an_earlier_leader(request_attempt, is_violation):
    history, findings = History(), Findings()
    request = {"type": "RoundRequest", "tag": ["retrain", 1, 2, ""], "task": b"", "layout_id": ""}
    history.record_received("worker", request, {"attempt": request_attempt})
    summary = {"retrain_id": "retrain", "round_number": 1, "coverage": 1.0}
    entries = {number: [{"summary": summary | {"epoch": number}, "outcome": None}] for number in (1, 2)}

    check_fencing(history, entries, {1: 1, 2: 2}, findings)

    assert findings.violations["P1"] == ["version 1 was committed by a stale leader"] * is_violation


@pytest.mark.parametrize(("attempt", "round_number", "is_violation"), [(2, 1, False), (1, 3, True), (1, 4, True)])
def test_round_of_a_partial_models_attempt_may_not_follow_that_model(attempt, round_number, is_violation):
    """It would be a former leader's commit while its successor runs the follow-up."""

    def build_round(version, attempt, round_number):
        summary = {"version": version, "retrain_id": "retrain", "round_number": round_number}
        record = {"summary": summary, "model": {"older_snapshots": []}}
        return SimpleNamespace(record=record, parent={"attempt": attempt})

    entry = {"model_name": "default", "is_candidate": False, "is_renewal": False, "model": {"coverage": 0.95}}
    entries = {1: [entry | {"version": 1, "outcome": {"state": "published"}}], 2: [entry | {"version": 2}]}
    rounds, findings = (build_round(2, attempt, round_number), build_round(1, 1, 3)), Findings()

    check_sequence(entries, *rounds, History(), set(), findings)

    assert bool(findings.violations["P1"]) == is_violation


@pytest.mark.parametrize(
    ("coverages", "probed_attempts", "request_count", "expected_count"),
    [
        ([0.95, 1.0], set(), 1, 0),
        ([0.95, 0.95], set(), 1, 1),
        ([0.95, 0.95], {1}, 1, 0),
        ([0.95, 0.95], set(), 2, 0),
        ([0.95, 0.95, 0.95], {1}, 1, 1),
        ([0.95, 0.95, 0.95], {2}, 1, 1),
        ([0.95, 0.95, 0.95], {1, 2}, 1, 0),
    ],
)
def test_each_repetition_of_a_partial_model_needs_a_probe_or_a_request(
    coverages, probed_attempts, request_count, expected_count
):
    models = [{"coverage": coverage} for coverage in coverages]
    assert count_unexplained_repetitions(models, [1, 2, 3], probed_attempts, request_count) == expected_count


@pytest.mark.parametrize(
    ("is_renewal", "published_sites", "is_violation"),
    [(True, ["east"], False), (True, [], True), (False, ["east"], True)],
)
def test_only_a_models_renewal_may_omit_a_site_after_its_resumption(is_renewal, published_sites, is_violation):
    entry = {"model_name": "default", "models": {"default": {"published_version": 1}}, "source_version": None}
    entries = {
        1: [entry | {"model": {"suspended_sites": published_sites}}],
        2: [entry | {"model": {"suspended_sites": ["east"]}, "is_renewal": is_renewal}],
    }

    check_suspended_sites(entries, 2, History(suspensions={"east": range(1, 2)}), findings := Findings())

    assert bool(findings.violations["P3"]) == is_violation


@pytest.mark.parametrize(
    ("known_version", "reason", "expected_count"),
    [(2, "cancelled by an operator", 1), (4, "cancelled by an operator", 0), (2, "", 0)],
)
def test_an_earlier_effective_cancellation_explains_one_repeated_follow_up(known_version, reason, expected_count):
    entry = {"retrain_id": "partial", "model_name": "default", "is_candidate": False, "outcome": {"state": "published"}}
    entry |= {"model": {"snapshot": "hour-1", "coverage": 0.95}, "models": {"default": {"published_version": 1}}}
    entries = {version: [entry | {"version": version}] for version in range(1, 5)}
    history, used_cancellations = History(cancellations={"newer": known_version}), set()
    history.retrains["newer"] = {"model": "default", "publish": True, "snapshot": "hour-2", "reason": reason}

    assert sum(use_cancellation(entries, version, history, used_cancellations) for version in (3, 4)) == expected_count


def test_former_leaders_late_allocation_does_not_replace_the_current_one():
    history, tag = History(), ("retrain", 4, 2, "request")
    history.record_received("worker", {"type": "RoundRequest", "tag": tag, "task": b"", "layout_id": ""}, {})
    for epoch, split_index in [(2, 7), (1, 8)]:
        allocation = {"type": "Allocation", "worker": "worker", "layout_id": "", "request_digest": "earlier"}
        history.record_received(
            "worker", allocation | {"tasks": [[split_index, 1, 0, 0, 0, None, 0]]}, {"epoch": epoch}
        )

    assert [task.split_index for task in history.list_tasks("worker", tag)] == [7]
