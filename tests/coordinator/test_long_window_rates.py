"""An open bug: a window that is longer than `stated_rates` takes the sampling rate of an old experiment."""

from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from detnewton.nodes.coordinator.sampling_rates import (
    collect_sampling_rates,
    compress_sampling_rates,
    find_rate_conflicts,
)
from detnewton.nodes.coordinator.stated_rates import MAX_MODEL_RATE_COUNT
from tests.coordinator.test_sampling_rates import build_rate_input, finish_retrain
from tests.support.known_issues import check_expectation, expect_known_issue

RATE = 0.3
SNAPSHOTS = [f"hour-{hour}" for hour in range(MAX_MODEL_RATE_COUNT + 12)]


def list_skipped_snapshots(trial_hour):
    """`default` publishes `SNAPSHOTS` with `RATE`, `trial` one with another rate, and `weekly` trains on all."""
    queue = RetrainQueue(ControlState(), {})
    for hour in range(len(SNAPSHOTS)):
        finish_retrain(queue, build_rate_input("default", hour, RATE))
    finish_retrain(queue, build_rate_input("trial", trial_hour, 0.2))
    columns = queue.control.models["default"].rate_columns
    published_rates = {("default", columns): compress_sampling_rates(dict.fromkeys(SNAPSHOTS, RATE))}
    spec = build_rate_input("weekly", len(SNAPSHOTS) - 1, RATE).spec
    rates = collect_sampling_rates(spec, None, None, [], queue.control.models, published_rates)
    return list(find_rate_conflicts(spec, SNAPSHOTS[:-1], rates))


@expect_known_issue("beyond stated_rates, only the ends of a run of one rate are known")
def test_old_experiment_with_another_rate_does_not_shorten_a_long_window():
    assert list_skipped_snapshots(trial_hour=50) == []
    skipped_snapshots = list_skipped_snapshots(trial_hour=5)
    check_expectation(not skipped_snapshots, skipped_snapshots)
