"""Which retrains are queued, superseded and retained, and in which order they run."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from detnewton.control.documents import FORMAT_VERSION, StateDecoder, encode_changes
from detnewton.control.outcomes import RETAINED_RETRAIN_COUNT
from detnewton.control.planning import Activity, list_queue
from detnewton.control.requests import MAX_QUEUED_COUNT, MAX_WAITING_COUNT
from detnewton.errors import DetnewtonError
from tests.control.storage_world import FAILED, PUBLISHED, REJECTED, StorageWorld
from tests.control.world import ROUND

TARGETS = [{}, {"publish": False}, {"model": "other"}]


@pytest.fixture
def world():
    return StorageWorld()


@pytest.mark.parametrize(
    ("name", "other_name", "is_older"),
    [
        ("hour-9", "hour-10", True),
        ("hour-10", "hour-9", False),
        ("2027-01-07T23", "2027-01-08T00", True),
        ("hour-1", "hour-1", False),
        ("backfill", "hour-1", False),
        ("hour-1", "backfill", False),
        ("a", "b", False),
    ],
)
def test_snapshots_are_ordered_only_by_their_logical_times(world, name, other_name, is_older):
    assert world.build_request(other_name).snapshot.is_newer_than(world.build_request(name).snapshot) == is_older


def omit_revisions(value):
    """Return `value` as nested dictionaries, without the fields that record the order of writes."""
    if isinstance(value, msgspec.Struct):
        value = {name: item for name, item in msgspec.structs.asdict(value).items() if not name.endswith("revision")}
    return {key: omit_revisions(item) for key, item in value.items()} if isinstance(value, dict) else value


@pytest.mark.parametrize("state", [None, PUBLISHED, REJECTED])
def test_repeated_submission_changes_nothing(world, state):
    retrain_id = world.submit("hour-1")
    if state:
        world.finish(state)
    before = world.state
    assert world.deliver(0) and world.state == before
    # Without an earlier revision it may be no copy, so it is recorded for the order of writes.
    for has_revision in (False, True):
        assert world.submit("hour-1", has_revision=has_revision) == retrain_id
        assert world.get_attempt(retrain_id) == before.retrains[retrain_id].attempt
        assert omit_revisions(world.state) == omit_revisions(before) and world.version == bool(state)


def test_failed_retrain_starts_a_new_attempt_without_its_rounds(world):
    retrain_id = world.run_retrain("hour-1", FAILED)
    assert world.submit("hour-1", has_revision=False) == retrain_id == world.get_running_id()
    attempt = world.get_attempt(retrain_id)
    assert (attempt.number, attempt.rounds, attempt.version) == (2, [], None)


def test_newer_snapshot_supersedes_every_unfinished_older_one(world):
    world.remove_marker("hour-8")
    older_ids = [*(world.submit("hour-9", l2=l2) for l2 in (1.0, 2.0)), world.submit("hour-8", allows_older=True)]
    newer_id = world.submit("hour-10")
    assert world.list_queued_ids() == [newer_id]
    for attempt in map(world.get_attempt, older_ids):
        assert (attempt.state, attempt.reason) == (FAILED, f"superseded by retrain {newer_id} of snapshot 'hour-10'")


def test_older_snapshot_and_other_settings_queue_behind(world):
    retrain_ids = [world.submit("hour-2"), world.submit("hour-2", l2=1.0), world.submit("hour-1", allows_older=True)]
    assert world.list_queued_ids() == retrain_ids


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize("times", [{"hour-9": None, "hour-10": None}, {"monday": 1, "tuesday": 2}])
def test_retry_of_a_superseded_retrain_is_refused(world, times, is_published):
    older, newer = times
    for name, time in times.items():
        assert world.submit(name, time=time)
    if is_published:
        world.finish()
    assert not world.submit(older, has_revision=False) and f"'{older}' is older than '{newer}'" in world.refusal


@pytest.mark.parametrize("is_published", [False, True])
def test_unordered_name_needs_allow_older(world, is_published):
    world.submit("monday")
    if is_published:
        world.finish()
    assert not world.submit("tuesday") and "nothing orders snapshot 'tuesday' against 'monday'" in world.refusal
    assert world.submit("tuesday", allows_older=True) in world.list_queued_ids()


def test_older_snapshot_is_refused_whatever_its_settings(world):
    world.run_retrain("hour-2")
    assert not world.submit("hour-1", l2=1e-3) and "'hour-1' is older than 'hour-2'" in world.refusal


@pytest.mark.parametrize("target", TARGETS[1:])
@pytest.mark.parametrize("is_complete", [False, True])
def test_other_retrains_neither_supersede_nor_delay_the_default_model(world, target, is_complete):
    world.remove_marker("hour-0", *["hour-2"] * (not is_complete))
    waiting_id = world.submit("hour-0")
    for index in range(MAX_QUEUED_COUNT):
        assert world.submit("hour-2", l2=float(index), **target)
    other_ids = world.list_queued_ids()
    assert waiting_id in other_ids
    other_ids.remove(waiting_id)
    for name in ("hour-1", "hour-3"):
        assert world.submit(name) == world.get_running_id()
        assert world.list_queued_ids()[1:] == other_ids


def test_publication_of_a_newer_candidate_supersedes_an_older_retrain(world):
    world.run_retrain("hour-2", publish=False)
    older_id, other_id = world.submit("hour-1"), world.submit("hour-1", model="other")
    assert world.republish(0)
    assert world.get_attempt(older_id).reason.startswith("superseded by version 2")
    assert (world.get_running_id(), world.get_attempt(other_id).number) == (other_id, 1)


def test_superseded_retrain_can_be_retried_if_its_successor_has_failed(world):
    world.run_retrain("hour-0")
    older_id = world.submit("hour-1")
    world.run_retrain("hour-2", FAILED)
    assert world.submit("hour-1", has_revision=False) == world.get_running_id() == older_id


def test_changed_files_supersede_the_same_snapshot(world):
    retrain_id = world.submit("hour-1")
    world.commit_round(ROUND)
    files = world.set_files("hour-1", "corrected")
    assert [world.submit("hour-1")] == world.list_queued_ids() == [retrain_id]
    attempt = world.get_attempt(retrain_id)
    assert (attempt.number, attempt.files, attempt.rounds) == (2, files, [])


def test_incomplete_snapshot_supersedes_nothing(world):
    world.remove_marker("hour-2")
    assert [world.submit("hour-1"), world.submit("hour-2")] == world.list_queued_ids()


def test_oldest_waiting_retrain_fails_beyond_the_limit(world):
    world.remove_marker(*(names := [f"hour-{hour}" for hour in range(MAX_WAITING_COUNT + 1)]))
    oldest_id, *other_ids = map(world.submit, names)
    assert (world.list_queued_ids(), world.get_attempt(oldest_id).state) == (other_ids, FAILED)


def test_full_queue_refuses_more_but_accepts_a_newer_snapshot(world):
    for target in TARGETS:
        assert all(world.submit("hour-1", l2=float(index), **target) for index in range(MAX_QUEUED_COUNT))
        assert not world.submit("hour-1", l2=0.5, **target) and "100 retrains of model" in world.refusal
    assert [world.submit("hour-2")] == [retrain.id for retrain in world.state.list_publishing("default")]


def test_stored_size_grows_only_by_a_small_record_for_each_snapshot(world):
    sizes = {}
    for hour in range(720):
        world.run_retrain(f"hour-{hour}")
        world.accepted = ()  # The checks of the invariants are linear in it.
        if hour in (150, 719):
            sizes[hour] = sum(map(len, encode_changes(None, world.state).values()))
    assert len(world.state.retrains) == RETAINED_RETRAIN_COUNT
    assert sizes[719] - sizes[150] < 16 * (719 - 150)


@settings(derandomize=True, deadline=None, database=None)
@given(
    st.lists(
        st.tuples(st.sampled_from("sswpfr"), st.integers(0, 4), st.integers(0, 1), st.sampled_from(TARGETS)),
        max_size=60,
    )
)
def test_documents_match_the_state_after_any_sequence(operations):
    world, decoder = StorageWorld(), StateDecoder()
    documents = encode_changes(None, world.state)
    for kind, hour, l2, target in operations:
        before, name = world.state, f"hour-{hour}"
        if kind in "sw":
            if kind == "w":
                world.remove_marker(name)
            assert world.submit(name, l2=float(l2), allows_older=True, **target), world.refusal
            world.set_files(name)
        elif kind == "r":
            world.yield_running_retrain()
        else:
            world.finish(PUBLISHED if kind == "p" else FAILED)
        documents = {key: data for key, data in (documents | encode_changes(before, world.state)).items() if data}
        assert decoder.decode_state(documents) == world.state
        queue = list_queue(world.state, world.config)
        priorities = [world.config.get_priority(*retrain.target) for retrain in queue[1:] if retrain.is_runnable]
        assert priorities == sorted(priorities, reverse=True)


def test_unknown_format_version_is_refused(world):
    documents = encode_changes(None, world.state)
    documents["cluster"] = bytes([FORMAT_VERSION + 1]) + documents["cluster"][1:]
    with pytest.raises(DetnewtonError, match=f"'cluster' has format version {FORMAT_VERSION + 1}"):
        StateDecoder().decode_state(documents)


@pytest.mark.parametrize("target", [*TARGETS[1:], {"model": "other", "publish": False}])
def test_many_retrains_of_one_target_do_not_evict_the_records_of_another(world, target):
    expected_ids = {world.run_retrain(f"hour-{hour}") for hour in range(24)}
    for index in range(2 * RETAINED_RETRAIN_COUNT):
        last_id = world.run_retrain("hour-1", FAILED, l2=float(index), **target)
    assert expected_ids | {last_id} <= world.state.retrains.keys()
    assert len(world.state.retrains) == RETAINED_RETRAIN_COUNT + (target == {"model": "other"})


def measure_turn(world, delay="no worker", round_time=1000):
    """Return the seconds after which the running retrain yields, or None if it does not."""
    retrain_id = world.get_running_id()
    for seconds in range(1000):
        if seconds == round_time:
            world.commit_round(ROUND)
        world.now += 1
        world.apply(activities={retrain_id: Activity(delay, seconds if delay else 0, max(0, seconds - round_time))})
        if world.get_running_id() != retrain_id:
            return seconds
    return None


def test_delayed_default_model_runs_after_each_other_retrain_and_starves_none(world):
    default, candidate, named = (world.submit("hour-1", **target) for target in TARGETS)
    turns = [(world.get_running_id(), measure_turn(world)) for _ in range(8)]
    assert turns[::2] == [(default, 15), (default, 15), (default, 135), (default, 135)]
    assert turns[1::2] == [(named, 15), (candidate, 15)] * 2


def test_named_model_does_not_wait_behind_a_delayed_candidate(world):
    for l2 in (1.0, 2.0):
        world.submit("hour-1", l2=l2, publish=False)
    assert (measure_turn(world), measure_turn(world)) == (15, 15)
    for hour in range(5):
        named_id = world.submit(f"hour-{hour}", model="other")
        assert world.get_running_id() == named_id
        world.finish()


def test_delay_counts_from_before_another_retrain_is_queued(world):
    activities = {(retrain_id := world.submit("hour-1")): Activity("no worker", 20)}
    world.apply(activities=activities)
    named_id = world.submit("hour-1", model="other")
    assert world.get_running_id() == retrain_id
    world.apply(activities=activities)
    assert world.get_running_id() == named_id


def test_long_retrain_yields_to_the_default_model_only_after_it_has_saved_a_round(world):
    default_id, named_id = world.submit("hour-1"), world.submit("hour-1", model="other")
    assert measure_turn(world, delay=None, round_time=1) is None
    assert (measure_turn(world), measure_turn(world, delay=None, round_time=100)) == (15, 115)
    assert (world.get_running_id(), world.get_attempt(named_id).yielded_at) == (default_id, None)


@pytest.mark.parametrize(("name", "is_superseded"), [("hour-2", True), ("hour-1", False)])
def test_yielded_retrain_does_not_undo_a_later_request(world, name, is_superseded):
    """It replaces the later request's model only if its own snapshot is newer."""
    earlier_id, later_id = world.submit("hour-2"), world.submit(name, l2=1.0, allows_older=True)
    world.yield_running_retrain()
    world.finish()
    assert world.state.retrains[earlier_id].is_finished == is_superseded
    assert world.get_reported_outcome() == (later_id, PUBLISHED)


def test_scheduled_snapshot_supersedes_a_late_one_whose_name_is_higher_after_a_wraparound(world):
    world.remove_marker("hour-23")
    late_id = world.fire_schedule("hour-23", pattern="hour-%H", time=23 * 3600)
    world.set_files("hour-00", stated_time=24 * 3600)
    newer_id = world.fire_schedule("hour-00", pattern="hour-%H", time=24 * 3600)
    assert world.get_attempt(late_id).reason == f"superseded by retrain {newer_id} of snapshot 'hour-00'"
