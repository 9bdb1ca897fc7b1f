"""Seeded click-like data in memory. Each shard is a function of the spec and its index alone."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import count

import numpy as np

from detnewton.datasets.synthetic.features import (
    RandomStream,
    build_column_chain,
    build_shard_profile,
    create_random_generator,
    generate_columns,
)
from detnewton.datasets.synthetic.ids import generate_ids
from detnewton.datasets.synthetic.spec import Layout, ShardSizes, SyntheticSpec

MARGIN_DEVIATION = 1.2
# Radians per hour by which the coefficients rotate. The previous hour's optimum then has a gap of about 1e-3.
_HOURLY_ROTATION = 0.08
_ZIPF_EXPONENT = 0.7
_OFFSET_DEVIATION = 0.5
_BLOCK_ROW_COUNT = 65_536
_BLOCK_VALUE_COUNT = 2**25
_CALIBRATION_SHARD_COUNT = 160
_CALIBRATION_ROWS_PER_SHARD = 128


@dataclass(frozen=True)
class SyntheticRows:
    """`features` is column-major float32 (row_count, feature_count), with NaN for a null.

    `labels` is int8, and `weights` and `offsets` are float32.
    """

    features: np.ndarray
    labels: np.ndarray
    weights: np.ndarray
    """All 1 unless the spec has weights."""
    offsets: np.ndarray
    """All 0 unless the spec has offsets."""
    ids: tuple[np.ndarray, ...] = ()
    """A uint32 array for each id column."""

    def select_rows(self, row_indices: np.ndarray) -> "SyntheticRows":
        features = self.features.T.take(row_indices, axis=1).T
        labels, weights, offsets, *ids = (
            values[row_indices] for values in (self.labels, self.weights, self.offsets, *self.ids)
        )
        return SyntheticRows(features, labels, weights, offsets, tuple(ids))


@lru_cache(maxsize=8)
def compute_row_counts(spec: SyntheticSpec) -> tuple[int, ...]:
    """Return each shard's row count. Their sum is `shard_count * rows_per_shard`, in every hour."""
    if spec.sizes == ShardSizes.EVEN:
        return (spec.rows_per_shard,) * spec.shard_count
    ranks = create_random_generator(spec.seed, RandomStream.SIZES).permutation(spec.shard_count) + 1.0
    cumulative_shares = np.cumsum(ranks**-_ZIPF_EXPONENT)
    ends = np.rint(cumulative_shares / cumulative_shares[-1] * spec.shard_count * (spec.rows_per_shard - 1))
    return tuple(int(size) + 1 for size in np.diff(ends, prepend=0))


def _choose_calibration_shards(spec: SyntheticSpec) -> list[int]:
    """Return a systematic sample of shard indices, proportional to size and stratified by site."""
    order = np.array(sorted(range(spec.shard_count), key=spec.get_site_index))
    ends = np.cumsum(np.array(compute_row_counts(spec))[order])
    positions = (np.arange(_CALIBRATION_SHARD_COUNT) + 0.5) / _CALIBRATION_SHARD_COUNT * ends[-1]
    return [int(index) for index in order[np.searchsorted(ends, positions)]]


def _solve_intercept(margins: np.ndarray, click_rate: float) -> float:
    lower, upper = -50.0, 50.0
    for _ in range(20):
        middle = (lower + upper) / 2
        is_below = np.mean(1 + np.tanh((margins + middle) / 2)) / 2 < click_rate
        lower, upper = (middle, upper) if is_below else (lower, middle)
    return lower


@lru_cache(maxsize=8)
def compute_true_model(spec: SyntheticSpec) -> tuple[np.ndarray, float]:
    """Return the coefficients and the intercept that generate the labels.

    A small sample calibrates them to `MARGIN_DEVIATION` and `spec.click_rate`. Layouts whose click rate differs by
    shard add a term that no feature expresses, so their optimum is not this model.
    """
    plane = create_random_generator(spec.seed, RandomStream.COEFFICIENTS).normal(size=(spec.feature_count, 2))
    angle = _HOURLY_ROTATION * spec.hour
    chain = build_column_chain(spec.seed, spec.feature_count, spec.file_layout)
    direction = (plane[:, 0] * math.cos(angle) + plane[:, 1] * math.sin(angle)) / chain.deviations
    generator = create_random_generator(spec.seed, RandomStream.CALIBRATION)
    profiles = [build_shard_profile(spec, index) for index in _choose_calibration_shards(spec)]
    products = np.array(
        [generate_columns(generator, chain, item, direction, _CALIBRATION_ROWS_PER_SHARD)[1] for item in profiles],
        np.float64,
    )
    scale = MARGIN_DEVIATION / products.std()
    margins = products * scale + np.array([[profile.margin_shift] for profile in profiles])
    if spec.has_offsets:
        margins += generator.normal(0, _OFFSET_DEVIATION, margins.shape)
    if spec.id_column_count:
        margins += [
            generate_ids(generator, spec, index, margins.shape[1])[1] for index in _choose_calibration_shards(spec)
        ]
    coefficients = (direction * scale).astype(np.float32)
    coefficients.flags.writeable = False
    return coefficients, _solve_intercept(margins, spec.click_rate)


def _generate_block(spec: SyntheticSpec, shard_index: int, block_index: int, row_count: int) -> SyntheticRows:
    generator = create_random_generator(spec.seed, RandomStream.ROWS, spec.hour, shard_index, block_index)
    coefficients, intercept = compute_true_model(spec)
    profile = build_shard_profile(spec, shard_index)
    chain = build_column_chain(spec.seed, spec.feature_count, spec.file_layout)
    columns, products = generate_columns(generator, chain, profile, coefficients, row_count)
    thresholds = generator.logistic(size=row_count)
    offsets = generator.normal(0, _OFFSET_DEVIATION, row_count) if spec.has_offsets else np.zeros(row_count)
    weights = generator.gamma(2, 0.5, row_count) if spec.has_weights else np.ones(row_count)
    ids, id_margins = generate_ids(generator, spec, shard_index, row_count)
    labels = products + id_margins + offsets + (intercept + profile.margin_shift) > thresholds
    for index in np.flatnonzero(chain.null_rates):
        columns[index, generator.random(row_count, np.float32) < chain.null_rates[index]] = np.nan
    return SyntheticRows(
        columns.T, labels.astype(np.int8), weights.astype(np.float32), offsets.astype(np.float32), tuple(ids)
    )


def _filter_by_label(blocks: Iterable[SyntheticRows], label: int, row_count: int) -> Iterator[SyntheticRows]:
    """Yield the first `row_count` rows that have `label`."""
    for block in blocks if row_count else ():
        row_indices = np.flatnonzero(block.labels == label)[:row_count]
        if len(row_indices):
            yield block.select_rows(row_indices)
        row_count -= len(row_indices)
        if row_count == 0:
            return


def generate_blocks(spec: SyntheticSpec, shard_index: int) -> Iterator[SyntheticRows]:
    """Yield one shard's rows in order, in blocks of at most 128 MiB.

    The sorted layout uses rejection sampling, so a row with a click costs `1 / click_rate` ordinary rows.
    """
    spec.check_shard_index(shard_index)
    row_counts = compute_row_counts(spec)
    row_count = row_counts[shard_index]
    block_size = max(1, min(_BLOCK_ROW_COUNT, _BLOCK_VALUE_COUNT // spec.feature_count))
    if spec.layout != Layout.SORTED_BY_LABEL:
        for block_index, start in enumerate(range(0, row_count, block_size)):
            yield _generate_block(spec, shard_index, block_index, min(block_size, row_count - start))
        return
    total_click_count = math.ceil(spec.click_rate * sum(row_counts))
    click_count = min(row_count, max(0, total_click_count - sum(row_counts[shard_index + 1 :])))
    block_size = min(block_size, row_count + math.ceil(click_count / spec.click_rate))
    blocks = (_generate_block(spec, shard_index, block_index, block_size) for block_index in count())
    yield from _filter_by_label(blocks, 0, row_count - click_count)
    yield from _filter_by_label(blocks, 1, click_count)


def concatenate_rows(parts: Iterable[SyntheticRows]) -> SyntheticRows:
    blocks = list(parts)
    if len(blocks) == 1:
        return blocks[0]
    return SyntheticRows(
        np.concatenate([block.features.T for block in blocks], axis=1).T,
        np.concatenate([block.labels for block in blocks]),
        np.concatenate([block.weights for block in blocks]),
        np.concatenate([block.offsets for block in blocks]),
        tuple(map(np.concatenate, zip(*(block.ids for block in blocks), strict=True))),
    )


def generate_shard(spec: SyntheticSpec, shard_index: int) -> SyntheticRows:
    """Return one shard: the values of its Parquet file, rounded to float32."""
    return concatenate_rows(generate_blocks(spec, shard_index))
