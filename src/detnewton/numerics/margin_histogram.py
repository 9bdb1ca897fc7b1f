"""A streaming histogram of margins by class, with a bin for each distinct margin as far as its size allows."""

import numpy as np

from detnewton.numerics.metrics import split_by_class

MAX_BIN_COUNT = 2**20


class MarginHistogram:
    """A bin's key is a margin's float64 bits, without as many low bits as `max_bin_count` requires.

    The bins therefore do not depend on the order of the rows, and there are at least half as many as allowed.
    """

    def __init__(self, max_bin_count: int = MAX_BIN_COUNT) -> None:
        self._max_bin_count = max_bin_count
        self._dropped_bit_count = 0
        self._keys = [np.zeros(0, np.int64)]
        self._weights: list[np.ndarray] = [np.zeros((2, 0))]
        """The first entry of each list holds the bins, and the others hold rows that are not merged yet."""
        self._pending_row_count = 0

    def add_rows(self, margins: np.ndarray, labels: np.ndarray, weights: np.ndarray) -> None:
        self._keys.append(self._compute_keys(margins))
        self._weights.append(split_by_class(labels, weights))
        self._pending_row_count += len(margins)
        if self._pending_row_count >= self._max_bin_count:
            self.compute_weights()

    def compute_weights(self) -> np.ndarray:
        """Return the sample weight sums of non-clicks and of clicks, (2, bin_count), by ascending margin."""
        keys, indices = np.unique(np.concatenate(self._keys), return_inverse=True)
        is_first = np.ones(len(keys), bool)
        while np.count_nonzero(is_first) > self._max_bin_count:
            keys >>= 1
            self._dropped_bit_count += 1
            is_first[1:] = keys[1:] != keys[:-1]
        bin_indices = (np.cumsum(is_first) - 1)[indices]
        weights = np.array([np.bincount(bin_indices, row) for row in np.hstack(self._weights)])
        self._keys, self._weights, self._pending_row_count = [keys[is_first]], [weights], 0
        return weights

    def find_bins(self, margins: np.ndarray) -> np.ndarray:
        """Return the number of bins below each of `margins`, in the last result of `compute_weights`."""
        keys = self._compute_keys(margins)
        order, indices = keys.argsort(), np.empty_like(keys)  # Searching in ascending order avoids cache misses.
        indices[order] = self._keys[0].searchsorted(keys[order])
        return indices

    def _compute_keys(self, margins: np.ndarray) -> np.ndarray:
        magnitudes = np.abs(margins).view(np.int64)
        keys: np.ndarray = np.where(margins < 0, -magnitudes, magnitudes) >> self._dropped_bit_count
        return keys
