"""The feature distribution of synthetic click data.

A row is a Markov chain of approximately normal latent values, one for each column. The innovation deviations are
spread over a logarithmic range, which gives an ill-conditioned correlation matrix for O(1) work per value. A column
is a function of its latent value that depends on its `ColumnKind`, with the scale and the shift of the shard.

The kernel uses only integer arithmetic and correctly rounded float32 operations, so its output is the same on any CPU.
"""

import enum
from functools import lru_cache
from statistics import NormalDist
from typing import NamedTuple

import numba
import numpy as np

from detnewton.datasets.synthetic.spec import FileLayout, Layout, SyntheticSpec


class ColumnKind(enum.IntEnum):
    NORMAL = 0
    BINARY = 1
    HEAVY_TAILED = 2
    COUNT = 3
    """A log-normal value, rounded down to an integer."""
    RATE = 4
    """One of 50 to 2,000 evenly spaced values between 0 and `_MAX_RATE`."""


_NORMAL, _BINARY, _HEAVY_TAILED, _COUNT, _RATE = map(int, ColumnKind)
_PLAIN_KINDS = [_NORMAL, _NORMAL, _BINARY, _NORMAL, _NORMAL, _HEAVY_TAILED, _NORMAL, _BINARY, _NORMAL, _NORMAL]
_TYPED_KINDS = [_BINARY, _COUNT, _NORMAL, _BINARY, _COUNT, _RATE, _BINARY, _COUNT, _HEAVY_TAILED, _BINARY]
_NULLABLE_INDICES = 1, 5, 8, 21
"""Of each 40 columns: two counts, a rate and a continuous column."""
_SMALLEST_INNOVATION = 0.03
_MAX_RATE = 0.1


class RandomStream(enum.IntEnum):
    """Separates the random numbers of each purpose, so that changing one parameter leaves the others' draws alone."""

    INNOVATIONS = enum.auto()
    BINARY_RATES = enum.auto()
    SITE = enum.auto()
    SHARD = enum.auto()
    TIME = enum.auto()
    SIZES = enum.auto()
    COEFFICIENTS = enum.auto()
    CALIBRATION = enum.auto()
    ROWS = enum.auto()
    MAGNITUDES = enum.auto()
    NULL_RATES = enum.auto()


class ColumnChain(NamedTuple):
    """Arrays of shape (feature_count,), shared by all shards."""

    kinds: np.ndarray
    correlations: np.ndarray
    innovations: np.ndarray
    thresholds: np.ndarray
    magnitudes: np.ndarray
    """The median of a count before it is rounded, or the number of a rate's values."""
    deviations: np.ndarray
    """The order of magnitude of each column's standard deviation."""
    null_rates: np.ndarray


class ShardProfile(NamedTuple):
    """How one shard differs from the shuffled distribution. A scale of 0 removes a binary feature."""

    scales: np.ndarray
    shifts: np.ndarray
    margin_shift: float


def create_random_generator(seed: int, stream: RandomStream, *indices: int) -> np.random.Generator:
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=(int(stream), *indices)))


@lru_cache(maxsize=8)
def build_column_chain(seed: int, feature_count: int, file_layout: FileLayout) -> ColumnChain:
    is_plain = file_layout == FileLayout.PLAIN
    kinds = np.resize(np.array(_PLAIN_KINDS if is_plain else _TYPED_KINDS), feature_count)
    exponents = create_random_generator(seed, RandomStream.INNOVATIONS).random(feature_count) ** 2
    exponents[::10] = 0  # An independent column bounds the largest eigenvalue for any feature_count.
    innovations = _SMALLEST_INNOVATION**exponents
    exponents = create_random_generator(seed, RandomStream.BINARY_RATES).random(feature_count)
    rates = 0.05 * 10**exponents if is_plain else 0.005 * 100**exponents
    exponents = create_random_generator(seed, RandomStream.MAGNITUDES).random(feature_count)
    magnitudes = np.where(kinds == _RATE, np.floor(50 * 40**exponents), np.exp(5 * exponents**3 - 0.7))
    deviations = np.select([kinds == _COUNT, kinds == _RATE], [2 * magnitudes, _MAX_RATE / 3], 1.0)
    null_rates = 0.01 * 20 ** create_random_generator(seed, RandomStream.NULL_RATES).random(feature_count)
    has_nulls = np.isin(np.arange(feature_count) % 40, _NULLABLE_INDICES) & FileLayout(file_layout).has_nulls
    return ColumnChain(
        kinds=kinds,
        correlations=np.sqrt(1 - innovations**2).astype(np.float32),
        innovations=innovations.astype(np.float32),
        thresholds=np.array([NormalDist().inv_cdf(1 - rate) for rate in rates], np.float32),
        magnitudes=magnitudes.astype(np.float32),
        deviations=deviations,
        null_rates=null_rates * has_nulls,
    )


def _draw_distortion(generator: np.random.Generator, feature_count: int) -> np.ndarray:
    """Return log-scales and shifts, of shape (2, feature_count)."""
    return (generator.normal(size=(feature_count, 2)) * [0.4, 0.5]).T


def build_shard_profile(spec: SyntheticSpec, shard_index: int) -> ShardProfile:
    feature_count = spec.feature_count
    is_binary = build_column_chain(spec.seed, feature_count, spec.file_layout).kinds == _BINARY
    distortion, is_present, margin_shift = np.zeros((2, feature_count)), np.ones(feature_count, bool), 0.0
    if spec.layout in (Layout.REGIONAL, Layout.SKEWED):
        site_index = spec.get_site_index(shard_index)
        distortion = _draw_distortion(create_random_generator(spec.seed, RandomStream.SITE, site_index), feature_count)
        is_present = (np.cumsum(is_binary) - 1) % min(spec.site_count, spec.shard_count) == site_index
        margin_shift = float(np.linspace(-1.1, 1.1, spec.site_count)[site_index])
    if spec.layout == Layout.SKEWED:
        generator = create_random_generator(spec.seed, RandomStream.SHARD, shard_index)
        distortion = distortion + _draw_distortion(generator, feature_count)
        is_present &= generator.random(feature_count) < 0.2
    if spec.layout == Layout.TIME_ORDERED:
        generator = create_random_generator(spec.seed, RandomStream.TIME)
        position = (shard_index + 0.5) / spec.shard_count
        distortion = _draw_distortion(generator, feature_count) * (3 * position - 1.5)
        is_present = (position - generator.random(feature_count)) % 1 < 0.3
        margin_shift = 1.5 * position - 0.75
    if spec.file_layout != FileLayout.PLAIN:  # A constant column is cheap to decode, so most flags occur everywhere.
        is_present |= np.arange(feature_count) % len(_TYPED_KINDS) > 0
    return ShardProfile(
        scales=np.where(is_binary, is_present, np.exp(distortion[0])).astype(np.float32),
        shifts=np.where(is_binary, 0, distortion[1]).astype(np.float32),
        margin_shift=margin_shift,
    )


@numba.njit(inline="always")  # type: ignore[untyped-decorator]
def _compute_noise(counter: np.uint64) -> np.float32:
    """Return a value with mean 0 and variance 1: the sum of the four 16-bit parts of the SplitMix64 hash."""
    bits = counter * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    bits ^= bits >> np.uint64(31)
    mask = np.uint64(0x0000FFFF0000FFFF)
    pairs = (bits & mask) + ((bits >> np.uint64(16)) & mask)
    total = np.int32(pairs + (pairs >> np.uint64(32)))
    return (np.float32(total) - np.float32(2 * 65535)) * np.float32(3**0.5 / 65536)


@numba.njit(inline="always")  # type: ignore[untyped-decorator]
def _approximate_exponential(value: np.float32) -> np.float32:
    """Return (1 + value / 8) ** 8. The rounding of exp(value) would depend on the platform."""
    value = np.float32(1) + np.float32(0.125) * value
    value *= value
    value *= value
    return value * value


@numba.njit(nogil=True, cache=True, error_model="numpy")  # type: ignore[untyped-decorator]
def _fill_columns(
    key: np.uint64,
    chain: ColumnChain,
    profile: ShardProfile,
    coefficients: np.ndarray,
    latent: np.ndarray,
    columns: np.ndarray,
    margins: np.ndarray,
) -> None:
    feature_count, row_count = columns.shape
    for column_index in range(feature_count):
        correlation, innovation = chain.correlations[column_index], chain.innovations[column_index]
        kind, threshold = chain.kinds[column_index], chain.thresholds[column_index]
        magnitude = chain.magnitudes[column_index]
        scale, shift = profile.scales[column_index], profile.shifts[column_index]
        coefficient, column = coefficients[column_index], columns[column_index]
        column_key = key + (np.uint64(column_index) << np.uint64(32))
        for row_index in range(row_count):
            value = correlation * latent[row_index] + innovation * _compute_noise(column_key + np.uint64(row_index))
            latent[row_index] = value
            if kind == _BINARY:
                value = np.float32(1) if value > threshold else np.float32(0)
            elif kind == _HEAVY_TAILED:
                value = _approximate_exponential(value) - np.float32(1.5)
            value = value * scale + shift
            if kind == _COUNT:
                value = np.floor(magnitude * _approximate_exponential(value))
            elif kind == _RATE:
                share = np.float32(0.5) + np.float32(0.5) * value / np.sqrt(np.float32(1) + value * value)
                value = np.floor(share * magnitude) * (np.float32(_MAX_RATE) / magnitude)
            column[row_index] = value
            margins[row_index] += coefficient * value


def generate_columns(
    generator: np.random.Generator, chain: ColumnChain, profile: ShardProfile, coefficients: np.ndarray, row_count: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return float32 columns (feature_count, row_count) and their products with `coefficients` (row_count,)."""
    columns = np.empty((len(coefficients), row_count), np.float32)
    latent, margins = np.zeros((2, row_count), np.float32)
    key = np.uint64(generator.bit_generator.random_raw())
    _fill_columns(key, chain, profile, coefficients.astype(np.float32), latent, columns, margins)
    return columns, margins
