"""The label, weight and offset of each row."""

import math

import numpy as np

from detnewton.formats.conventions import ConventionKind, check_conventions
from detnewton.formats.settings import DataSettings
from detnewton.readers import cells
from detnewton.readers.tables import RowSpan


class RoleReader:
    """Reads the spans of one file, which must use either 0 or -1 for a non-click."""

    def __init__(self, settings: DataSettings) -> None:
        self._settings = settings

    def read_columns(self, span: RowSpan) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return labels, sample weights, and offsets that include the correction for negative sampling.

        The labels are boolean, or float64 if there is a click rate among them.
        An unselected row has the label 0 and the offset 0. It keeps its weight if that is valid, and else has 0.
        """
        settings = self._settings
        labels = cells.read_labels(span, settings.label, allows_rates=settings.weight is not None)
        has_rates = span.find_selected_row((labels > 0) & (labels < 1)) is not None
        context = span.get_context()
        for value in 0, -1:
            if span.find_selected_row(labels == value) is not None or (has_rates and value == 0):
                context.add_convention(ConventionKind.NEGATIVE_LABEL, settings.label, value)
        check_conventions(context.conventions.copy())
        weights = np.ones(span.row_count) if settings.weight is None else cells.read_weights(span, settings.weight)
        offsets = np.full(span.row_count, -math.log(settings.negative_sampling_rate))
        if settings.offset is not None:
            offsets += cells.read_finite_values(span, settings.offset)
        if (is_selected := span.is_selected) is not None:
            labels, offsets = np.where(is_selected, labels, 0), np.where(is_selected, offsets, 0)
        return labels.astype(np.float64) if has_rates else labels > 0, weights, offsets
