"""Only a shard of the newest snapshot that both attempts know can show a correction."""

from contextlib import nullcontext

import pytest

from detnewton.control.attempts import decide_outcome
from detnewton.control.commands import RecordContent
from detnewton.control.errors import LowerCoverageError
from detnewton.control.state import Interruption
from detnewton.formats.content_digests import compute_content_digest, has_changed_shard
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.formats.splits import FileEntry
from testing.known_issues import check_expectation, expect_known_issue
from tests.control.world import World


def build_files(path, version):
    return [FileEntry(0, path[0], path, 1, False, version)]


NEWEST, OLDER = (
    {"a": build_files("a/0", "1"), "b": build_files("b/0", "2")},
    {"a": build_files("a/0", "3"), "b": build_files("b/0", "4")},
)


@pytest.mark.parametrize(
    ("snapshots", "is_correction"),
    [([NEWEST], False), ([NEWEST | {"b": []}, OLDER], False), ([{"a": build_files("a/0", "5"), "b": []}], True)],
    ids=["shorter_window", "absent_shard", "corrected_shard"],
)
def test_other_content_is_a_correction_only_if_a_file_has_changed(snapshots, is_correction):
    first, second = compute_content_digest([NEWEST, OLDER]), compute_content_digest(snapshots)
    assert first != second
    assert has_changed_shard(first, second) == is_correction


def test_digest_of_release_0_5_1_shows_no_correction():
    assert not has_changed_shard(f"{'0' * 32},000000,111111", compute_content_digest([NEWEST]))


@expect_known_issue("a shard's digest covers only the newest snapshot")
def test_changed_file_of_an_older_snapshot_is_a_correction():
    first, second = (
        compute_content_digest([NEWEST, older]) for older in (OLDER, OLDER | {"a": build_files("a/0", "5")})
    )
    assert first != second
    check_expectation(has_changed_shard(first, second), (first, second))


@pytest.mark.parametrize(("fingerprint", "is_correction"), [("1", False), ("5", True)])
def test_correction_is_relative_to_the_model_in_service_and_not_to_a_rejected_one(fingerprint, is_correction):
    world = World(hours=(1,))

    def start_attempt(content):
        retrain_id = world.submit("hour-1")
        number = world.get_attempt(retrain_id).number
        world.apply(RecordContent(retrain_id, number, compute_content_digest([content]), 0))
        return retrain_id

    assert start_attempt(NEWEST) and world.finish()
    assert start_attempt(NEWEST | {"a": build_files("a/0", "5")}) and world.finish(RetrainState.REJECTED)
    retrain_id = start_attempt({"a": build_files("a/0", fingerprint), "b": []})
    with nullcontext() if is_correction else pytest.raises(LowerCoverageError):
        outcome = decide_outcome(world.state, retrain_id, Outcome(state=RetrainState.PUBLISHED, reason=""), 0.95)
        assert outcome.state is RetrainState.PUBLISHED


def test_repetition_that_awaits_the_workers_listings_ends_an_earlier_request():
    world = World(hours=(1,))
    retrain_id, content = world.submit("hour-1"), compute_content_digest([NEWEST])
    world.apply(RecordContent(retrain_id, world.get_attempt(retrain_id).number, content, 0))
    assert world.finish()
    earlier_id = world.submit("hour-1", l2=5.0)
    assert world.submit("hour-1") == retrain_id
    assert world.get_attempt(earlier_id).interruption is Interruption.SUPERSEDED
    assert [retrain.id for retrain in world.state.list_unfinished()] == [retrain_id]
    world.apply(RecordContent(retrain_id, world.get_attempt(retrain_id).number, content, world.state.revision))
    assert world.get_attempt(retrain_id).state is RetrainState.PUBLISHED


@expect_known_issue("the earlier request ends before the workers' listings show a correction")
def test_earlier_request_runs_if_a_repetition_fails_on_corrected_files():
    world = World(hours=(1,))
    retrain_id, content = world.submit("hour-1"), compute_content_digest([NEWEST])
    world.apply(RecordContent(retrain_id, world.get_attempt(retrain_id).number, content, 0))
    assert world.finish()
    earlier_id = world.submit("hour-1", exclude=("dropped",))
    assert world.submit("hour-1") == retrain_id
    content = compute_content_digest([NEWEST | {"a": build_files("a/0", "5")}])
    world.apply(RecordContent(retrain_id, world.get_attempt(retrain_id).number, content, world.state.revision))
    while running := world.state.list_running():
        assert world.finish(RetrainState.FAILED if running[0].id == retrain_id else RetrainState.PUBLISHED)
    assert world.get_attempt(retrain_id).state is RetrainState.FAILED
    attempt = world.get_attempt(earlier_id)
    check_expectation(attempt.state is RetrainState.PUBLISHED, attempt.reason)
