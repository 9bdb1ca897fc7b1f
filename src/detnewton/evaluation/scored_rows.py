"""The scores of evaluated rows, in a temporary file, so that further passes need neither the data nor much memory."""

from collections.abc import Iterator, Sequence
from typing import IO

import numpy as np

from detnewton.numerics.margin_histogram import MarginHistogram

BLOCK_ROW_COUNT = 2**19


class ScoredRows:
    """A record has `segment`, `label` and `weight`, and for each model one of `margins` and of `bins`."""

    def __init__(self, file: IO[bytes], model_count: int) -> None:
        self._file, self.model_count, shape = file, model_count, (model_count,)
        self._record_type = np.dtype(
            [("label", "f8"), ("weight", "f8"), ("margins", "f8", shape), ("bins", "i4", shape), ("segment", "i4")],
            align=True,
        )

    def append_rows(self, segments: np.ndarray, labels: np.ndarray, weights: np.ndarray, margins: np.ndarray) -> None:
        """`margins` has the shape (model_count, row_count)."""
        block = np.zeros(len(labels), self._record_type)
        block["segment"], block["label"], block["weight"], block["margins"] = segments, labels, weights, margins.T
        self._file.write(block.data)

    def assign_bins(self, histograms: Sequence[MarginHistogram]) -> None:
        """Set `bins` to the index of each margin in its model's histogram of all rows."""
        for block in self.read_blocks():
            for index, histogram in enumerate(histograms):
                block["bins"][:, index] = histogram.find_bins(block["margins"][:, index])
            self._rewrite_block(block)

    def renumber_segments(self, indices: np.ndarray) -> None:
        """Replace each `segment` with its item of `indices`."""
        for block in self.read_blocks():
            block["segment"] = indices[block["segment"]]
            self._rewrite_block(block)

    def _rewrite_block(self, block: np.ndarray) -> None:
        self._file.seek(self._file.tell() - block.nbytes)
        self._file.write(block.data)

    def read_blocks(self) -> Iterator[np.ndarray]:
        self._file.seek(0)
        while len(block := np.fromfile(self._file, self._record_type, BLOCK_ROW_COUNT)):
            yield block
