"""Reproducible Bernoulli sampling of rows."""

from collections.abc import Sequence

import numpy as np

_GOLDEN_RATIO_INCREMENT = np.uint64(0x9E3779B97F4A7C15)


def sample_rows(first_row: int, row_count: int, probability: float, seed: int) -> np.ndarray:
    """Return a mask that keeps each row with `probability`, as a function of `seed` and the row index only."""
    if probability <= 0 or probability >= 1:
        return np.full(row_count, probability >= 1)
    key = _mix_bits(np.array([seed % 2**64], np.uint64) + _GOLDEN_RATIO_INCREMENT)
    counters = np.arange(first_row, first_row + row_count, dtype=np.uint64) * _GOLDEN_RATIO_INCREMENT + key
    return _mix_bits(counters) < np.uint64(int(probability * 2.0**64))


def sample_row_ranges(ranges: Sequence[range], probability: float, seeds: Sequence[int]) -> np.ndarray:
    """Return the concatenated results of `sample_rows` for each of `ranges`, with its unsigned 64-bit seed."""
    row_counts = np.array(list(map(len, ranges)))
    if probability <= 0 or probability >= 1:
        return np.full(row_counts.sum(), probability >= 1)
    shifts = np.array([rows.start for rows in ranges]) - (row_counts.cumsum() - row_counts)
    keys = _mix_bits(np.array(seeds, np.uint64) + _GOLDEN_RATIO_INCREMENT)
    keys += shifts.astype(np.uint64) * _GOLDEN_RATIO_INCREMENT
    counters = np.arange(row_counts.sum(), dtype=np.uint64) * _GOLDEN_RATIO_INCREMENT + keys.repeat(row_counts)
    return _mix_bits(counters) < np.uint64(int(probability * 2.0**64))


def _mix_bits(values: np.ndarray) -> np.ndarray:
    """Apply the SplitMix64 output function in place."""
    values ^= values >> np.uint64(30)
    values *= np.uint64(0xBF58476D1CE4E5B9)
    values ^= values >> np.uint64(27)
    values *= np.uint64(0x94D049BB133111EB)
    values ^= values >> np.uint64(31)
    return values
