"""A histogram of a numeric column whose quantiles ignore outliers. It does not depend on the cells' division or order.

A bin holds the cells whose float64 bits are equal above `shift`, which is the lowest one that leaves at most
`HISTOGRAM_BIN_COUNT` bins. It stores its cell count and, for each of `HISTOGRAM_BIN_MULTIPLIERS`, the lowest product
with a cell's bits. The products are invertible, so they are a sample of the bin's distinct values. A slot stores the
lowest product with `HISTOGRAM_SLOT_MULTIPLIER` that has its leading bits, which samples a wide bin more densely.

An encoded histogram is the byte `shift`, and then the slots and the rows of the bins as uint64.
"""

from collections.abc import Sequence

import numpy as np

from detnewton.numerics.layout import (
    HISTOGRAM_BIN_COUNT,
    HISTOGRAM_BIN_MULTIPLIERS,
    HISTOGRAM_SLOT_BITS,
    HISTOGRAM_SLOT_MULTIPLIER,
)
from detnewton.numerics.native import call_kernel

_BIN_INVERSES = np.array([pow(multiplier, -1, 2**64) for multiplier in HISTOGRAM_BIN_MULTIPLIERS], np.uint64)
_SLOT_INVERSE = np.uint64(pow(HISTOGRAM_SLOT_MULTIPLIER, -1, 2**64))
_SLOT_COUNT = 2**HISTOGRAM_SLOT_BITS
_EMPTY_SLOT = 2**64 - 1
_BINS_OFFSET = 1 + 8 * _SLOT_COUNT
_ROW_LENGTH = 1 + len(HISTOGRAM_BIN_MULTIPLIERS)


def build_histogram(cells: np.ndarray) -> bytes:
    """`cells` is contiguous float32 or float64. Cells that are missing or out of range do not count."""
    keys, slots, shift = (np.zeros(length, np.uint64) for length in (HISTOGRAM_BIN_COUNT + 1, _SLOT_COUNT, 1))
    bins = np.zeros((len(keys), _ROW_LENGTH), np.uint64)
    call_kernel("count_column_bins", cells, keys, bins, slots, shift)
    return _encode_histogram(shift.item(), slots, bins[bins[:, 0] > 0])


def merge_histograms(histograms: Sequence[bytes]) -> bytes:
    shift, slots, bins = _decode_histograms(histograms)
    bits = bins[:, 1] * _BIN_INVERSES[0]
    bins, bits = bins[order := bits.argsort()], bits[order]
    while len(starts := np.flatnonzero(np.diff(bits >> shift, prepend=~(bits[:1] >> shift)))) > HISTOGRAM_BIN_COUNT:
        shift += 1
    merged = np.column_stack([np.add.reduceat(bins[:, 0], starts), np.minimum.reduceat(bins[:, 1:], starts)])
    return _encode_histogram(shift, slots, merged)


def count_histogram_cells(histogram: bytes) -> int:
    return int(_decode_histograms([histogram])[2][:, 0].sum())


def sample_quantiles(histogram: bytes, probabilities: np.ndarray) -> list[np.ndarray]:
    """Return, for each of `probabilities`, the sampled values of the bin that holds that quantile."""
    shift, slots, bins = _decode_histograms([histogram])
    bits = bins[:, 1:] * _BIN_INVERSES
    totals = bins[order := bits[:, 0].view(np.float64).argsort(), 0].cumsum()
    keys = bits[order[totals.searchsorted(probabilities * totals[-1])], 0] >> shift
    samples = np.append(bits, slots[slots != _EMPTY_SLOT] * _SLOT_INVERSE)
    return [samples[samples >> shift == key].view(np.float64) for key in keys]


def _encode_histogram(shift: int, slots: np.ndarray, bins: np.ndarray) -> bytes:
    return bytes([shift]) + slots.tobytes() + bins.tobytes()


def _decode_histograms(histograms: Sequence[bytes]) -> tuple[int, np.ndarray, np.ndarray]:
    """Return the highest shift, the merged slots, and the bins of all `histograms`."""
    slots = np.frombuffer(b"".join(item[1:_BINS_OFFSET] for item in histograms), np.uint64).reshape(-1, _SLOT_COUNT)
    bins = np.frombuffer(b"".join(item[_BINS_OFFSET:] for item in histograms), np.uint64).reshape(-1, _ROW_LENGTH)
    return max(item[0] for item in histograms), slots.min(axis=0), bins
