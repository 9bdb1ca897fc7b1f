"""The checker can fail. Each scenario here also runs on the unmodified product, in test_promises.py or test_pool.py."""

import pytest

from tests.faults.harness import defects, scenarios
from tests.faults.harness.checker import Findings, check_fencing, use_cancellation
from tests.faults.harness.history import History
from tests.faults.harness.trial import run_trial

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
