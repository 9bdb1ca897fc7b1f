"""The matrices of a model with many features count towards a worker's memory limit."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import numpy as np
import psutil
import pyarrow as pa
import pytest

from detnewton.cache.matrix_memory import MAX_MATRIX_SHARE, check_matrix_bytes, estimate_matrix_bytes
from detnewton.cache.pipeline import ColumnKey, SplitPipeline
from detnewton.errors import MemoryLimitError
from detnewton.formats.settings import DataSettings, RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import ShardExpectation
from detnewton.loading.split_reader import check_batch_bytes
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.scheduler.planning import Planner
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns, write_columns
from testing.split_sources import COLUMNS, build_source, scan_sources, write_batches


def build_identifier_columns(category_count):
    encoding = Encoding(columns=(InputColumn("x0"), InputColumn("id", tuple(map(str, range(category_count))))))
    names = tuple(feature.name for feature in encoding.list_features())
    return ColumnKey(DataSettings(categorical=("id",)), names, encoding)


def scan_identifiers(pipeline, path, category_count, row_count):
    source = build_source(write_columns(path, build_columns(row_count, 1) | {"id": np.arange(row_count) // 5}))
    pipeline.allocate_splits({0: source}, build_identifier_columns(category_count), ["hour"])
    return sum(rows.row_count for _, _, rows in pipeline.read_scan(pipeline.start_scan([0])))


def test_recurring_identifiers_are_refused_only_if_their_matrices_do_not_fit(tmp_path):
    pipeline = SplitPipeline(400 * 10**6, 2, lambda: None)
    assert scan_identifiers(pipeline, tmp_path / "a.parquet", 4094, 100) == 0
    error = pipeline.get_states()[0].failure.error
    assert str(error) == (
        "4096 features need at least 2686 MB of matrices, which is too much for memory_limit=400MB: "
        "exclude column 'id', whose categories are 4095 of them, or raise the limit to 3275MB"
    )
    pipeline = SplitPipeline(error.required_memory_limit, 2, lambda: None)
    assert scan_identifiers(pipeline, tmp_path / "a.parquet", 4094, 100) == 100


def test_method_without_local_steps_is_refused_only_for_its_fewer_matrices(tmp_path):
    source = build_source(write_columns(tmp_path / "a.parquet", build_columns(100, 1) | {"id": np.arange(100)}))
    pipeline = SplitPipeline(400 * 10**6, 2, lambda: None)
    for category_count, row_count in (2000, 100), (4094, 0):
        pipeline.allocate_splits({0: source}, build_identifier_columns(category_count), ["hour"], has_local_steps=False)
        assert sum(rows.row_count for _, _, rows in pipeline.read_scan(pipeline.start_scan([0]))) == row_count
    assert "4096 features need at least" in str(pipeline.get_states()[0].failure.error)


def test_rows_leave_memory_for_the_matrices_of_the_current_model(tmp_path):
    """The rows take 160 MB, which would fit without the matrices."""
    pipeline = SplitPipeline(400 * 10**6, 2, lambda: None)
    capacity = pipeline._state.row_capacity
    assert scan_identifiers(pipeline, tmp_path / "a.parquet", 1000, 160_000) == 160_000
    assert not pipeline.get_states()[0].is_resident and pipeline._cache.used_byte_count <= 10**8

    assert scan_sources(pipeline, [build_source(write_columns(tmp_path / "b.parquet", build_columns(10, 2)))]) == 10
    assert pipeline._state.row_capacity == capacity


def test_batches_are_reserved_beside_the_matrices(tmp_path):
    columns = dict.fromkeys(["x0", "x1", "label"], np.zeros(2**23))
    source = build_source(write_batches(tmp_path / "a.arrow", columns, 2**23, compression="zstd"))
    assert check_batch_bytes(source, 4 * 10**8, []) > 2 * 10**8
    assert check_batch_bytes(source, 4 * 10**8, [], matrix_byte_count=10**8) == 3 * 10**8 * 5 // 8


@pytest.mark.parametrize(
    ("category_count", "memory_limit", "expected_limit"),
    [(1000, 300e6, 323e6), (2000, 300e6, 549e6), (1000, 323e6, None), (2000, 2000e6, None)],
)
def test_limit_that_an_error_names_suffices_for_batches_and_matrices(
    tmp_path, category_count, memory_limit, expected_limit
):
    """The batch needs 201 MB, most of it for a column that is not used."""
    padding = pa.FixedSizeListArray.from_arrays(np.zeros(3 * 2**23), 3 * 2**16)
    columns = build_columns(128, 1) | {"id": np.arange(128), "padding": padding}
    source = build_source(write_batches(tmp_path / "a.arrow", columns, 128, compression="zstd"))
    key = build_identifier_columns(category_count)
    key = key._replace(settings=DataSettings(categorical=("id",), exclude=("padding",)))

    def find_failure(limit):
        pipeline = SplitPipeline(limit, 2, lambda: None)
        pipeline.allocate_splits({0: source}, key, ["hour"])
        row_count = sum(rows.row_count for _, _, rows in pipeline.read_scan(pipeline.start_scan([0])))
        return None if row_count == 128 else pipeline.get_states()[0].failure

    if expected_limit:
        memory_limit = find_failure(int(memory_limit)).error.required_memory_limit
        assert memory_limit == pytest.approx(expected_limit, rel=0.01)
    assert find_failure(int(memory_limit)) is None


def test_limit_that_an_error_names_suffices_for_all_files_of_the_split(tmp_path):
    small, large = (
        build_source(write_batches(tmp_path / f"{count}.arrow", {"x0": np.zeros(count)}, count, compression="zstd"))
        for count in (25 * 10**6, 30 * 10**6)
    )
    source = small._replace(files=small.files + large.files)
    with pytest.raises(MemoryLimitError, match=r"30000000\.arrow: its record batches need 240 MB") as raised:
        check_batch_bytes(source, 10**8, [])
    assert check_batch_bytes(source, raised.value.required_memory_limit, []) > 0


@pytest.mark.parametrize(("feature_count", "memory_limit"), [(2, 10**6), (1000, 10**6), (2000, 6 * 10**8)])
def test_models_that_may_fit_are_accepted(feature_count, memory_limit):
    check_matrix_bytes(COLUMNS._replace(feature_names=tuple(map(str, range(feature_count)))), memory_limit)


@pytest.mark.parametrize(
    "memory_limit",
    [3 * 10**9, pytest.param(6 * 10**8, marks=expect_known_issue("the number of matrices depends on the rounds"))],
)
def test_matrices_are_reserved_in_full_or_refused(memory_limit):
    with suppress(MemoryLimitError):
        check_matrix_bytes(columns := build_identifier_columns(2000), memory_limit)
        byte_count = estimate_matrix_bytes([(columns, True)], 2, memory_limit)
        check_expectation(byte_count <= MAX_MATRIX_SHARE * memory_limit, byte_count)


@pytest.mark.parametrize("l1", [0.0, 1e-4])
def test_rows_leave_memory_for_the_hessians(l1):
    """One Hessian of 4,000 features takes 128 MB."""
    spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings(l1=l1))
    window = Window(
        catalogs=[
            SnapshotManifest.from_shards(snapshot="hour", shards=[ShardExpectation(age=0, shard="a")], digest="catalog")
        ]
    )
    start = RetrainStart(retrain_id="id", spec=spec, window=window, epoch=1)
    has_local_steps = RetrainMachine(start, TimingSettings(), Planner(), 2, 0.0).assignment.has_local_steps
    pipeline = SplitPipeline(4 * 10**9, 2, lambda: None)
    capacity = pipeline.estimate_capacity()
    pipeline.allocate_splits({}, build_identifier_columns(4000), ["hour"], has_local_steps=has_local_steps)
    assert pipeline.estimate_capacity() < capacity / 2


def measure_freed_bytes(category_count):
    """Return the resident memory that remains of 20 freed matrices of 8 MB, between which others stay in use."""
    SplitPipeline(4 * 10**8, 2, lambda: None).allocate_splits({}, build_identifier_columns(category_count), ["hour"])
    np.ones(2 * 10**6)  # glibc raises its threshold to the size of a freed mapping.
    byte_count, matrices = psutil.Process().memory_info().rss, [np.ones(10**6) for _ in range(40)]
    del matrices[::2]
    return psutil.Process().memory_info().rss - byte_count - 20 * 8 * 10**6


@pytest.mark.parametrize(("category_count", "is_released"), [(100, False), (1000, True)])
def test_freed_matrices_release_their_pages_if_the_estimate_does_not_fit(category_count, is_released):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert (executor.submit(measure_freed_bytes, category_count).result() < 5 * 10**7) == is_released
