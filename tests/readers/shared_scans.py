"""Files and concurrent scans of several models in one pipeline."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq

from detnewton.cache.pipeline import ColumnKey, SplitPipeline, SplitSource
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.numerics.hessian import HessianBuilder
from detnewton.numerics.moments import combine_moments

NAMES = tuple(f"x{index:02}" for index in range(40))
WRITERS = {
    "parquet": partial(pq.write_table, use_dictionary=False),
    "csv": pyarrow.csv.write_csv,
    "arrow": pyarrow.feather.write_feather,
}


def build_columns(names=NAMES, **settings):
    return ColumnKey(DataSettings(features=tuple(names), **settings), tuple(names))


MODELS = {
    "clicks": build_columns(NAMES[:32], holdout_fraction=0.1),
    "conversions": build_columns(NAMES[3:], label="conversion", where="label = 1"),
    "weighted": build_columns(NAMES[1::2], weight="weight", negative_sampling_rate=0.5),
    "germany": build_columns(NAMES[::3], where="country = 'de'"),
    "copy": build_columns(NAMES[:32], holdout_fraction=0.1),
}


def write_sources(directory, row_counts, suffix="parquet", edit_columns=lambda _columns: None):
    for index, row_count in enumerate(row_counts):
        generator = np.random.default_rng(index)
        columns = dict(zip(NAMES, generator.random((len(NAMES), row_count), np.float32), strict=True))
        labels = generator.random(row_count) < 0.3
        columns |= {
            "x03": generator.random(row_count),
            "x09": 1e6 + generator.random(row_count),
            "x39": generator.random(row_count),
            "label": labels.astype(np.int8),
            "conversion": pa.array(np.where(generator.random(row_count) < 0.2, 1, -1), pa.int8(), mask=~labels),
            "weight": generator.integers(3, size=row_count, dtype=np.int8),
            "country": generator.choice(["de", "fr"], row_count),
        }
        edit_columns(columns)
        WRITERS[suffix](pa.table(columns), directory / f"part-{index:03}.{suffix}")
    files = find_files(str(directory))
    entries = [FileEntry(0, "shard", file.path.rpartition("/")[2], file.size, file.is_splittable) for file in files]
    return {index: SplitSource(Split(entries[index]), (file,), "hour", 0, False) for index, file in enumerate(files)}


def build_point(columns):
    coefficients = np.array([np.sin(NAMES.index(name)) / 4 for name in columns.feature_names])
    return np.append(coefficients, -coefficients @ np.where(np.array(columns.feature_names) == "x09", 1e6, 0.5))


def sum_scan(pipeline, scan, columns):
    """Return the loss, the gradient, the Hessian and the moments' fields."""
    point, count = build_point(columns), len(columns.feature_names)
    builder = HessianBuilder(np.zeros(count), np.ones(count), np.eye(count + 1), np.eye(count + 1), np.inf, 1.0, 1)

    def sum_chunk(item):
        totals = [0.0, 0.0, 0.0]
        for part in item[2].slices:
            (sums,) = part.evaluate_points([point])
            hessian = builder.compute_hessian(part.block, sums.margins, item[2].moments).matrix
            terms = sums.loss, sums.products + sums.residual * part.block.shifts, hessian
            totals = [total + term for total, term in zip(totals, terms, strict=True)]
        return *totals, item[2].moments

    *sums, moments = zip(*map(sum_chunk, pipeline.read_scan(scan)), strict=True)
    return [*map(sum, sums), *dataclasses.astuple(combine_moments(moments, count))]


def start_scans(pipeline, sources, models):
    with pipeline.start_scans_together():
        for slot, columns in models.items():
            pipeline.allocate_splits(sources, columns, ["hour"], slot)
        return [pipeline.start_scan(sources, slot=slot) for slot in models]


def scan_together(pipeline, sources, models):
    with ThreadPoolExecutor(len(models)) as executor:
        results = executor.map(partial(sum_scan, pipeline), start_scans(pipeline, sources, models), models.values())
        return dict(zip(models, results, strict=True))


def create_pipeline(memory_limit=10**9):
    return SplitPipeline(memory_limit, 2, lambda: None)


def check_results(pipeline, sources, models, results):
    for slot, columns in models.items():
        expected = scan_together(alone := create_pipeline(), sources, {slot: columns})[slot]
        for actual_value, expected_value in zip(results[slot], expected, strict=True):
            np.testing.assert_allclose(actual_value, expected_value, rtol=1e-6 if np.ndim(actual_value) == 2 else 1e-8)
        summaries = ([state.summary for state in item.get_states(slot).values()] for item in (pipeline, alone))
        for actual, expected in zip(*summaries, strict=True):
            assert (actual.content_hash, actual.conventions) == (expected.content_hash, expected.conventions)
            assert (actual.selected_size, actual.weight_sum) == (expected.selected_size, expected.weight_sum)


def measure_reads(pipeline, sources):
    """Return its bytes over those that one model of every feature reads."""
    scan_together(alone := create_pipeline(), sources, {"": build_columns()})
    return pipeline.read_byte_count / alone.read_byte_count
