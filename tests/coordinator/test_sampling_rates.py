"""Which of the other models' sampling rates a window uses."""

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.formats.settings import TrainingSettings
from detnewton.nodes.coordinator import queue as limits
from detnewton.nodes.coordinator import stated_rates
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState, RetrainRecord, decode_stored, encode_stored
from detnewton.nodes.coordinator.sampling_rates import collect_sampling_rates, find_rate_conflicts
from tests.coordinator.test_delayed_writes import run_retrain
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.coordinator.test_repeated_requests import restore_history, write_hour
from tests.support.deployment import run_deployment


def build_rate_input(model, hour, rate, **settings):
    retrain = build_input(f"hour-{hour}", model=model)
    settings = TrainingSettings(negative_sampling_rate=rate, **settings)
    return replace(retrain, spec=replace(retrain.spec, settings=settings))


def build_record(*arguments, **settings):
    queue = RetrainQueue(ControlState(), {})
    record = queue.records[queue.submit(build_rate_input(*arguments, **settings), 0.0, 0)]
    return decode_stored(encode_stored(replace(record, round_count=1)), RetrainRecord)


def list_skipped_hours(model, records, models=None):
    """The window is that of hour-5, whose rate is 0.1."""
    spec = build_rate_input(model, 5, 0.1).spec
    rates = collect_sampling_rates(spec, None, None, records, models or {})
    return [hour for hour in range(5) if find_rate_conflicts(spec, [f"hour-{hour}"], rates)]


@pytest.mark.parametrize(("rate", "expected"), [(1.0, []), (0.5, [1, 2, 3, 4])])
@pytest.mark.parametrize(("model", "other_model"), [("default", "ranking"), ("ranking", "default")])
def test_another_rate_between_own_snapshots_counts_if_it_was_set(model, other_model, rate, expected):
    assert list_skipped_hours(model, [build_record(model, 0, 0.1), build_record(other_model, 4, rate)]) == expected


@pytest.mark.parametrize("rate", [1.0, 0.5])
@pytest.mark.parametrize(("model", "other_model"), [("default", "ranking"), ("ranking", "default")])
def test_own_rates_outrank_those_of_another_model(model, other_model, rate):
    records = [build_record(model, 0, 0.1), *(build_record(other_model, hour, rate) for hour in (0, 4))]
    assert list_skipped_hours(model, records) == []


def test_another_model_does_not_admit_a_snapshot_inside_a_run_of_another_own_rate():
    """A checkpoint keeps only the ends of the run, so `default` may have stated 0.5 for hour-2."""
    records = [build_record("default", 0, 0.5), build_record("default", 4, 0.5), build_record("ranking", 2, 0.1)]
    assert list_skipped_hours("default", records) == [0, 1, 2, 3, 4]


def test_published_rates_of_another_model_count_between_own_snapshots(tmp_path):
    """A restore keeps only the checkpoints."""
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    with run_deployment(tmp_path / "first", options, workers) as client:
        for hour, rate in enumerate([0.2, 0.1, 0.2]):
            write_hour(root, hour, seed=hour)
            for model in ("default", "daily") if hour == 0 else ("default",):
                run_retrain(client, f"hour-{hour}", model=model, negative_sampling_rate=rate)
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        status = run_retrain(client, "hour-2", model="daily", window=3, negative_sampling_rate=0.2)
    assert list(status.skipped_snapshots) == ["hour-1"]


def test_model_that_never_set_a_rate_does_not_state_those_of_another(tmp_path):
    root = tmp_path / "data"
    for hour in range(3):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path, ["--data", root, "--no-gate"], [["--name", "pool-default"]]) as client:
        run_retrain(client, "hour-0", negative_sampling_rate=0.1)
        run_retrain(client, "hour-1", model="ranking")
        assert not run_retrain(client, "hour-2", window=3, negative_sampling_rate=0.1).skipped_snapshots


def test_named_model_that_never_set_a_rate_is_ignored():
    assert list_skipped_hours("default", [build_record("ranking", 4, 1.0)]) == []


@pytest.mark.parametrize("earlier_rate", [1.0, 0.2])
@pytest.mark.parametrize("feature_count", [3, 300])
def test_new_model_uses_the_rates_of_another_with_settings_of_any_length(feature_count, earlier_rate):
    features = [f"long_feature_name_{index}" for index in range(feature_count)]
    records = [build_record("default", *pair, features=features) for pair in enumerate([earlier_rate] * 2 + [0.1])]
    assert list_skipped_hours("challenger", records) == [0, 1]


def test_rates_outlast_the_records_and_a_snapshot_of_another_form(tmp_path):
    """A restore keeps only the checkpoints."""
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    with run_deployment(tmp_path / "first", options, workers) as client:
        for hour, rate in enumerate([1.0, 1.0, 0.1, 0.1]):
            write_hour(root, hour, seed=hour)
            run_retrain(client, f"hour-{hour}", negative_sampling_rate=rate)
        write_hour(root, "3-fixed", seed=9)  # Its name has another form.
        run_retrain(client, "hour-3-fixed", negative_sampling_rate=0.1)
    restore_history(tmp_path)
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        status = run_retrain(client, "hour-3", model="challenger", window=4, negative_sampling_rate=0.1)
        assert sorted(status.skipped_snapshots) == ["hour-0", "hour-1"]
        assert not run_retrain(client, "hour-3", model="other", window=4, offset="x0").skipped_snapshots
        status = run_retrain(client, "hour-3", window=4, negative_sampling_rate=0.1)
        assert sorted(status.skipped_snapshots) == ["hour-0", "hour-1"]


@pytest.mark.parametrize(("rates", "expected"), [([0.2, 0.2, 0.1], [0, 1]), ([1.0, 1.0, 0.1], [0, 1]), ([1.0] * 3, [])])
def test_rates_of_a_model_with_another_weight_count_if_both_models_state_rates(rates, expected):
    records = [build_record("default", *pair, weight="w") for pair in enumerate(rates)]
    assert list_skipped_hours("challenger", records) == expected


def test_rate_of_a_retrain_that_is_superseded_before_its_first_round_counts(monkeypatch):
    monkeypatch.setattr(limits, "RETAINED_RECORD_COUNT", 1)
    queue = RetrainQueue(ControlState(), {})
    for hour, rate in enumerate([0.1, 0.1, 0.04, 0.1, 0.1, 0.1]):
        queue.submit(build_rate_input("default", hour, rate), 0.0, 0)
    assert list_skipped_hours("default", [], queue.control.models) == [2]


def finish_retrain(queue, retrain, state=PUBLISHED.state):
    retrain_id = queue.submit(retrain, float(queue.control.revision), 0)
    queue.records[retrain_id] = replace(queue.records[retrain_id], round_count=1)
    queue.finish(retrain_id, Outcome(state=state, reason=""), 0.0)
    return queue.records[retrain_id]


def test_rate_of_a_candidate_counts_once_it_is_promoted():
    queue = RetrainQueue(ControlState(), {})
    for hour in range(5):
        finish_retrain(queue, build_rate_input("default", hour, 0.1))
    retrain = build_rate_input("default", 4, 0.15)
    candidate = finish_retrain(
        queue, replace(retrain, spec=replace(retrain.spec, publish=False)), RetrainState.CANDIDATE
    )
    assert list_skipped_hours("default", [], queue.control.models) == []
    queue.republish(candidate, 9, 0.0)
    assert list_skipped_hours("default", [], queue.control.models) == [4]


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
def test_revert_or_repetition_states_a_rate_again(state):
    queue = RetrainQueue(ControlState(), {})
    *_, correct = (finish_retrain(queue, build_rate_input("default", hour, 0.1)) for hour in range(5))
    finish_retrain(queue, build_rate_input("default", 4, 1.0), state)
    assert list_skipped_hours("default", [], queue.control.models) == [4]
    if state == RetrainState.PUBLISHED:
        queue.republish(correct, 9, 0.0)
    else:
        published = PublishedModel(retrain_id=correct.id, snapshot="hour-4")
        queue.submit(
            replace(build_rate_input("default", 4, 0.1), revision=queue.control.revision), 0.0, 0, published=published
        )
    assert list_skipped_hours("default", [], queue.control.models) == []


def test_cancelled_retrain_does_not_replace_a_rate():
    queue = RetrainQueue(ControlState(), {})
    finish_retrain(queue, build_rate_input("default", 4, 0.1))
    retrain_id = queue.submit(build_rate_input("default", 4, 1.0), 9.0, 0)
    queue.records[retrain_id] = replace(queue.records[retrain_id], round_count=1)
    queue.cancel(retrain_id, None, 9.0)
    assert queue.control.models["default"].stated_rates == {"hour-4": 0.1}


def test_rates_of_an_earlier_release_are_taken_from_its_records():
    queue = RetrainQueue(ControlState(), {})
    for hour, rate in enumerate([0.2, 0.1]):
        finish_retrain(queue, build_rate_input("default", hour, rate))
    queue.control.models["default"].stated_rates = {}
    assert RetrainQueue(queue.control, queue.records).control.models["default"].stated_rates == {
        "hour-0": 0.2,
        "hour-1": 0.1,
    }


def test_stated_rates_are_bounded_for_each_model_and_in_all(monkeypatch):
    monkeypatch.setattr(stated_rates, "MAX_MODEL_RATE_COUNT", 3)
    monkeypatch.setattr(stated_rates, "MAX_TOTAL_RATE_COUNT", 4)
    queue = RetrainQueue(ControlState(), {})
    for model, count, expected in (("default", 5, ["hour-2", "hour-3", "hour-4"]), ("other", 2, ["hour-3", "hour-4"])):
        for hour in range(count):
            finish_retrain(queue, build_rate_input(model, hour, 0.1))
        assert list(queue.control.models["default"].stated_rates) == expected
