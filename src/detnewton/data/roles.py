"""The label, weight and offset of each row."""

import math

import numpy as np

from detnewton.data import cells
from detnewton.data.tables import RowSpan
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings


class RoleReader:
    """Reads the spans of one file, which must use either 0 or -1 for a non-click."""

    def __init__(self, settings: DataSettings) -> None:
        self._settings = settings
        self._negative_labels: set[int] = set()

    def read_columns(self, span: RowSpan) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return boolean labels, sample weights, and offsets that include the correction for negative sampling."""
        settings = self._settings
        labels = cells.read_labels(span, settings.label)
        self._negative_labels.update(value for value in (0, -1) if (labels == value).any())
        if len(self._negative_labels) > 1:
            raise InputError(f"column {settings.label!r} has both 0 and -1: labels must be 0/1, -1/+1 or boolean")
        weights = np.ones(span.row_count) if settings.weight is None else cells.read_weights(span, settings.weight)
        offsets = np.full(span.row_count, -math.log(settings.negative_sampling_rate))
        if settings.offset is not None:
            offsets += cells.read_finite_values(span, settings.offset)
        return labels > 0, weights, offsets
