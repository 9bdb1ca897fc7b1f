"""Coverage is never overstated (P3): unknown sizes, incomplete shards, and copies that differ."""

from dataclasses import replace

import pytest

from detnewton.formats.reports import RetrainState
from detnewton.formats.splits import SplitSize
from detnewton.training.scheduler.messages import SplitFailure
from tests.training.datasets import assert_optimal, create_pool, generate_hour
from tests.training.faults import DeadWorkers, LoadFailures
from tests.training.simulation import Faults, Simulation

ROW_COUNT = 500
SHARDS = generate_hour(shard_count=20, rows_per_shard=ROW_COUNT, feature_count=3, site_count=1, click_rate=0.2)
NAMES = list(SHARDS)
DIRECTORIES = {f"shard-{index // 4}/part-{index % 4}": rows for index, rows in enumerate(SHARDS.values())}
DIRECTORY_SIZES = {f"shard-{index}": SplitSize(4 * ROW_COUNT) for index in range(5)}
TRUNCATED = SplitFailure(message="file shard-0000 is truncated", is_input_error=True)


def declare_sizes(row_count):
    return dict.fromkeys(NAMES, SplitSize(row_count))


class WritingInProgress(Faults):
    """Until `end`, each worker has only the first file of its shard, and no marker."""

    def __init__(self, end, has_marker_later=True):
        self._end, self._has_marker_later, self._is_written = end, has_marker_later, False

    def is_alive(self, worker, now):
        self._is_written = now >= self._end
        return not self._end <= now < self._end + 1

    def get_copy(self, worker, path, rows):
        return rows if self._is_written or path.endswith("part-0") else None

    def finds_marker(self, worker):
        return self._is_written and self._has_marker_later


@pytest.mark.parametrize(("bound", "coverage"), [(ROW_COUNT, 0.95), (2 * ROW_COUNT, 19 / 21), (19 * ROW_COUNT, None)])
def test_an_unreadable_shard_counts_at_its_bound(bound, coverage):
    options = {"sizes": declare_sizes(bound), "is_upper_bound": True, "is_listed": False}
    result = Simulation().run_retrain(SHARDS, faults=LoadFailures(NAMES[:1], TRUNCATED), **options)
    assert result.outcome.shard_errors == {NAMES[0]: TRUNCATED.message}
    if coverage is None:
        assert (result.outcome.state, result.outcome.is_input_error, result.commits) == (RetrainState.FAILED, True, [])
    else:
        assert_optimal(result, SHARDS)
        assert (result.model.missing_shards, result.model.coverage) == (NAMES[:1], pytest.approx(coverage))


def test_an_unreadable_shard_without_a_bound_fails_the_retrain():
    result = Simulation().run_retrain(SHARDS, faults=LoadFailures(NAMES[:1], TRUNCATED), is_listed=False)
    assert (result.outcome.state, result.commits) == (RetrainState.FAILED, [])
    assert TRUNCATED.message in result.outcome.reason and "its size is unknown" in result.outcome.reason


def test_an_absent_shard_without_a_bound_delays_the_retrain():
    result = Simulation().run_retrain(SHARDS, faults=DeadWorkers(NAMES[:1], end=300), is_listed=False)
    assert_optimal(result, SHARDS)
    assert result.seconds > 300 and result.model.coverage == 1
    assert result.delays[0][0] < 5
    assert f"unknown size and no upper bound ({NAMES[0]})" in result.delays[0][1]


def test_the_weight_of_an_absent_shard_counts_as_well_as_its_rows():
    shards = {
        name: replace(rows, weights=(1.0 + 9 * (name == NAMES[0])) + 0 * rows.labels) for name, rows in SHARDS.items()
    }
    result = Simulation().run_retrain(shards, faults=DeadWorkers(NAMES[:1]), timeout=60)
    assert (result.commits, result.progress.coverage) == ([], pytest.approx(19 / 29))


def test_a_window_is_not_published_without_its_newest_snapshot():
    older = [dict(SHARDS) for _ in range(11)]
    newest = {f"{name}-new": rows for name, rows in SHARDS.items()}
    faults = LoadFailures(newest, SplitFailure(message="storage is unavailable", is_input_error=False))
    result = Simulation().run_retrain(newest, older=older, faults=faults, workers=create_pool(SHARDS)[:2], timeout=30)
    assert (result.commits, result.progress.state) == ([], RetrainState.DELAYED)
    assert "storage is unavailable" in result.progress.reason


@pytest.mark.parametrize("is_upper_bound", [True, False], ids=["bound", "exact"])
def test_shards_that_are_still_being_written_are_awaited(is_upper_bound):
    options = {"sizes": DIRECTORY_SIZES, "is_upper_bound": is_upper_bound, "is_listed": False}
    result = Simulation().run_retrain(DIRECTORIES, faults=WritingInProgress(50, True), **options)
    assert_optimal(result, DIRECTORIES)
    assert (result.model.row_count, result.model.coverage) == (20 * ROW_COUNT, 1.0)
    assert result.delays and result.seconds > 50


@pytest.mark.parametrize("has_marker_later", [True, False])
def test_shards_with_exact_sizes_need_their_markers(has_marker_later):
    options = {"sizes": DIRECTORY_SIZES, "is_listed": False, "timeout": 80}
    result = Simulation().run_retrain(DIRECTORIES, faults=WritingInProgress(50, has_marker_later), **options)
    if has_marker_later:
        assert_optimal(result, DIRECTORIES)
        assert result.model.coverage == 1
    else:
        assert not result.commits and "no _SUCCESS marker" in result.progress.reason


def test_a_pools_copies_are_missing_data_if_the_manifest_has_no_hashes():
    options = {"sizes": DIRECTORY_SIZES, "is_listed": False, "has_hashes": False, "timeout": 10}
    result = Simulation().run_retrain(DIRECTORIES, workers=create_pool(DIRECTORIES, reader_count=2), **options)
    assert not result.commits and "detnewton manifest --write" in result.progress.reason


def test_a_pool_needs_no_listing_if_the_manifest_has_hashes():
    workers = create_pool(DIRECTORIES, reader_count=2)
    result = Simulation().run_retrain(DIRECTORIES, workers=workers, sizes=DIRECTORY_SIZES, is_listed=False)
    assert_optimal(result, DIRECTORIES)
    assert result.model.coverage == 1


@pytest.mark.parametrize("row_count", [ROW_COUNT - 1, ROW_COUNT + 1])
def test_a_shard_that_contradicts_the_manifest_is_not_used(row_count):
    result = Simulation().run_retrain(SHARDS, sizes=declare_sizes(ROW_COUNT) | {NAMES[0]: SplitSize(row_count)})
    assert_optimal(result, SHARDS)
    assert f"it has {ROW_COUNT} rows, but the manifest lists {row_count}" in result.outcome.shard_errors[NAMES[0]]
    assert result.model.coverage <= 0.95


@pytest.mark.parametrize("changes_size", [False, True])
def test_a_standby_with_other_content_is_not_used(changes_size):
    class OtherCopy(Faults):
        def get_copy(self, worker, path, rows):
            other = replace(rows, labels=1 - rows.labels, byte_count=12_345 if changes_size else None)
            return other if worker.endswith("standby") else rows

    options = {"standby_shards": NAMES[:1], "sizes": declare_sizes(ROW_COUNT), "is_listed": False}
    result = Simulation().run_retrain(SHARDS, faults=OtherCopy(), **options)
    assert_optimal(result, SHARDS)
    assert result.model.coverage == 1 and not result.count_read_bytes()[f"{NAMES[0]}-standby"]


def test_a_shard_with_other_columns_is_declared_missing_or_fails_the_retrain():
    shards = SHARDS | {NAMES[0]: replace(SHARDS[NAMES[0]], feature_names=["other", "x1", "x2"])}
    result = Simulation().run_retrain(shards)
    assert_optimal(result, shards)
    assert result.outcome.shard_errors == {NAMES[0]: f"file {NAMES[0]}: column 'x0' is missing"}
    outcome = Simulation().run_retrain(shards, minimum_coverage=1.0).outcome
    assert outcome.is_input_error and "column 'x0' is missing" in outcome.reason


def test_a_failure_that_passes_costs_no_data():
    failure = SplitFailure(message="storage is unavailable", is_input_error=False)
    result = Simulation().run_retrain(SHARDS, faults=LoadFailures(NAMES[:1], failure, end=2))
    assert_optimal(result, SHARDS)
    assert result.model.missing_shards == []


def test_features_are_matched_by_name_and_listed_in_the_majoritys_order():
    reordered = {
        name: replace(rows, features=rows.features[:, ::-1], feature_names=["x2", "x1", "x0"])
        for name, rows in list(SHARDS.items())[5:]
    }
    expected, model = (Simulation().run_retrain(shards).model for shards in (SHARDS, SHARDS | reordered))
    assert (model.feature_names, model.coefficients) == (expected.feature_names[::-1], expected.coefficients[::-1])
