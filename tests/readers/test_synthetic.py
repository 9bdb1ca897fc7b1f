import hashlib
import os
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest
from scipy.special import expit
from scipy.stats import kurtosis

from benchmarks.verification import read_batches
from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.rows import compute_row_counts, compute_true_model, concatenate_rows, generate_shard
from detnewton.datasets.synthetic.spec import FileLayout, Layout, ShardSizes, SyntheticSpec
from detnewton.errors import InputError

SPEC = SyntheticSpec(shard_count=20, rows_per_shard=5000, feature_count=100)
BINARY_COLUMNS = slice(2, None, 5)


def compute_true_margins(spec, features):
    coefficients, intercept = compute_true_model(spec)
    return features.astype(float) @ coefficients + intercept


def generate_shards(spec):
    return [generate_shard(spec, index) for index in range(spec.shard_count)]


def generate_all_rows(spec):
    return concatenate_rows(generate_shards(spec))


def test_columns_are_correlated_binary_and_heavy_tailed():
    features = generate_all_rows(SPEC).features.astype(float)
    assert 3e3 < np.linalg.cond(np.corrcoef(features.T)) < 3e4
    assert set(np.unique(features[:, BINARY_COLUMNS])) == {0, 1}
    rates = features[:, BINARY_COLUMNS].mean(axis=0)
    assert 0.045 < rates.min() < 0.1 < 0.3 < rates.max() < 0.51
    assert kurtosis(features[:, 5::10]).min() > 5


@pytest.mark.parametrize("layout", Layout)
@pytest.mark.parametrize("click_rate", [0.03, 0.0005])
def test_click_rate_and_margin_deviation_hold_in_every_layout(layout, click_rate):
    spec = replace(SPEC, rows_per_shard=50_000, feature_count=20, layout=layout, sizes="zipf", click_rate=click_rate)
    rows = generate_all_rows(spec)
    assert len(rows.labels) == 1_000_000
    assert rows.labels.mean() == pytest.approx(click_rate, rel=0.2)
    assert compute_true_margins(spec, rows.features).std() == pytest.approx(1.2, rel=0.1)


def test_labels_follow_the_true_model_with_offsets():
    spec = replace(SPEC, has_offsets=True, has_weights=True)
    rows = generate_all_rows(spec)
    probabilities = expit(compute_true_margins(spec, rows.features) + rows.offsets)
    columns = np.column_stack([rows.features, rows.offsets, np.ones(len(probabilities))])
    scores = (rows.labels - probabilities) @ columns / np.sqrt(probabilities * (1 - probabilities) @ columns**2)
    assert np.abs(scores).max() < 4.5
    assert (rows.weights.mean(), rows.weights.std()) == pytest.approx((1, 0.5**0.5), rel=0.02)


@pytest.mark.parametrize("hour", [0, 700])
def test_previous_hours_model_has_a_gap_near_one_thousandth(hour):
    spec = replace(SPEC, hour=hour + 1)
    features = generate_all_rows(spec).features
    current, previous = (compute_true_margins(item, features) for item in (spec, replace(spec, hour=hour)))
    losses = [np.mean(np.logaddexp(0, margins) - expit(current) * margins) for margins in (previous, current)]
    assert 4e-4 < losses[0] / losses[1] - 1 < 2.5e-3


def test_regional_binary_features_occur_in_one_site_only():
    spec = replace(SPEC, layout=Layout.REGIONAL)
    shards = generate_shards(spec)
    is_present = np.array([shard.features[:, BINARY_COLUMNS].any(axis=0) for shard in shards])
    assert all(len({spec.get_site_name(index) for index in np.flatnonzero(column)}) == 1 for column in is_present.T)
    means = [shard.features.mean(axis=0) for shard in shards]
    assert np.abs(means[0] - means[5]).max() < 0.3 < 1 < np.abs(means[0] - means[1]).max()


@pytest.mark.parametrize(("layout", "maximum_share"), [(Layout.SKEWED, 0.1), (Layout.TIME_ORDERED, 0.35)])
def test_binary_features_are_absent_on_most_shards(layout, maximum_share):
    shards = generate_shards(replace(SPEC, layout=layout))
    assert 0 < np.mean([shard.features[:, BINARY_COLUMNS].any(axis=0) for shard in shards]) < maximum_share
    assert np.abs(shards[0].features.mean(axis=0) - shards[5].features.mean(axis=0)).max() > 0.5


def test_sorted_layout_is_sorted_across_shards():
    spec = SyntheticSpec(shard_count=100, rows_per_shard=200, feature_count=10, layout=Layout.SORTED_BY_LABEL)
    assert generate_all_rows(spec).labels.tolist() == [0] * 19_400 + [1] * 600


def test_zipf_sizes_are_uneven_and_never_empty():
    row_counts = compute_row_counts(SyntheticSpec(shard_count=1000, rows_per_shard=3, sizes=ShardSizes.ZIPF))
    assert (sum(row_counts), min(row_counts)) == (3000, 1)
    assert max(row_counts) > 50


def test_seed_hour_and_shard_each_change_the_rows():
    shards = [generate_shard(SPEC, 0), generate_shard(SPEC, 1)]
    shards += [generate_shard(replace(SPEC, **change), 0) for change in ({"seed": 1}, {"hour": 1})]
    correlations = np.corrcoef([shard.features[:, 0] for shard in shards])
    assert np.abs(correlations - np.eye(4)).max() < 0.06


def test_shard_is_identical_when_compiled_for_another_cpu(tmp_path):
    script = (
        "import hashlib; from detnewton.datasets.synthetic.rows import *;"
        "rows = generate_shard(SyntheticSpec(layout='skewed'), 3);"
        "print(hashlib.sha256(rows.features.tobytes() + rows.labels.tobytes()).hexdigest())"
    )
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    output = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True, check=True)
    rows = generate_shard(SyntheticSpec(layout=Layout.SKEWED), 3)
    assert output.stdout.strip() == hashlib.sha256(rows.features.tobytes() + rows.labels.tobytes()).hexdigest()


def test_files_hold_the_in_memory_rows_and_a_shard_can_be_written_alone(tmp_path):
    spec = SyntheticSpec(shard_count=3, rows_per_shard=70_000, feature_count=6, has_weights=True, has_offsets=True)
    paths = write_snapshot(spec, tmp_path / "all")
    (single_path,) = write_snapshot(spec, tmp_path / "single", [2])
    assert single_path.read_bytes() == paths[2].read_bytes()
    assert sorted(path.name for path in single_path.parent.iterdir()) == ["_SUCCESS", "shard-0002.parquet"]
    rows, frame = generate_shard(spec, 2), pq.read_table(single_path).to_pandas()
    assert list(frame) == [*spec.get_feature_names(), "label", "weight", "offset"]
    np.testing.assert_array_equal(frame, np.column_stack([rows.features, rows.labels, rows.weights, rows.offsets]))
    assert pq.read_metadata(single_path).num_row_groups == 2


def test_stray_shards_and_invalid_indices_are_refused_before_any_write(tmp_path):
    spec = SyntheticSpec(shard_count=2, rows_per_shard=10, feature_count=2)
    write_snapshot(spec, tmp_path)
    with pytest.raises(InputError, match=r"shard-0001\.parquet"):
        write_snapshot(replace(spec, shard_count=1), tmp_path)
    with pytest.raises(InputError, match="shard_index must be between 0 and 1, got 2"):
        write_snapshot(spec, tmp_path, [2])
    assert (tmp_path / "_SUCCESS").exists()


@pytest.mark.parametrize(
    "fields", [{"shard_count": 0}, {"seed": -1}, {"click_rate": 0}, {"click_rate": np.nan}, {"layout": "random"}]
)
def test_invalid_spec_names_the_field(fields):
    with pytest.raises(InputError, match=next(iter(fields))):
        SyntheticSpec(**fields)


@pytest.mark.parametrize("file_layout", FileLayout)
def test_each_file_layout_stores_the_generated_rows(tmp_path, file_layout):
    spec = SyntheticSpec(shard_count=1, rows_per_shard=70_000, feature_count=40, file_layout=file_layout)
    (path,), expected = write_snapshot(spec, tmp_path), generate_shard(spec, 0)
    names = spec.get_feature_names()
    features, labels = zip(*read_batches(path, names, dict.fromkeys(names, np.nan)), strict=True)
    np.testing.assert_array_equal(np.concatenate(features).astype(np.float32), expected.features)
    np.testing.assert_array_equal(np.concatenate(labels), expected.labels)
    assert 0.025 < expected.labels.mean() < 0.035
    assert np.isnan(expected.features).any(axis=0).sum() == (4 if "nulls" in file_layout else 0)


def test_typed_columns_have_the_encodings_of_spark(tmp_path):
    spec = SyntheticSpec(shard_count=1, rows_per_shard=5000, feature_count=10, file_layout=FileLayout.ZSTD_NULLS)
    group = pq.read_metadata(*write_snapshot(spec, tmp_path)).row_group(0)
    chunks = list(map(group.column, range(10)))
    assert {chunk.compression for chunk in chunks} == {"ZSTD"}
    assert {chunk.physical_type for chunk in chunks} == {"INT64", "DOUBLE"}
    assert [index for index, chunk in enumerate(chunks) if not chunk.has_dictionary_page] == [2, 8]
    assert [index for index, chunk in enumerate(chunks) if chunk.statistics.null_count] == [1, 5, 8]


def test_spark_vectors_are_both_sparse_and_dense(tmp_path):
    spec = SyntheticSpec(shard_count=1, rows_per_shard=5000, feature_count=40, file_layout=FileLayout.VECTOR)
    vectors = pq.read_table(*write_snapshot(spec, tmp_path))["features"].to_pylist()
    assert {(item["type"], item["size"], item["indices"] is None) for item in vectors} == {
        (0, 40, False),
        (1, None, True),
    }
