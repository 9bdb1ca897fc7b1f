"""Presents a span's raw columns as the features of an `Encoding`."""

import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import lru_cache
from itertools import groupby

import numpy as np
import pyarrow as pa

from detnewton.errors import CellError, InputError, MissingIndicatorError
from detnewton.model.arrow_arrays import convert_to_arrow
from detnewton.model.encoder import CategoryEncoder, compute_feature
from detnewton.model.encoding import Encoding, Feature, InputColumn
from detnewton.readers import cells
from detnewton.readers.table_file import RowSpan, read_column_parts


def encode_span(
    span: RowSpan, encoding: Encoding | None, lock: AbstractContextManager[object] | None = None
) -> RowSpan:
    """Return a span that reads the features from their input columns, and other columns as they are.

    With `lock`, only one categorical column is decoded at a time.
    """
    return span if encoding is None else replace(span, read_columns=_FeatureReader(span, encoding, lock).read_columns)


def read_category_offsets(span: RowSpan, column: InputColumn, encoder: CategoryEncoder) -> np.ndarray:
    if not encoder.matches_values and any("\\x" in category for category in column.categories or ()):
        span = replace(span, text_source=None)  # Release 0.2.0 trained on undecodable bytes, as escape sequences.
    offsets = []
    for name, part, stored in read_column_parts(span, [column.name]):
        values, indices = cells.factorize_categories(stored, name, part)
        try:
            offsets.append(encoder.encode_cells(values, indices, stored, part.is_selected))
        except CellError as error:
            raise InputError(f"row {part.first_row + error.row_index + 1}: {error}") from None
    return np.concatenate(offsets)


@lru_cache(maxsize=4)
def _build_encoders(encoding: Encoding) -> dict[str, CategoryEncoder]:
    categorical = (column for column in encoding.columns if column.categories is not None)
    return {column.name: CategoryEncoder(column, encoding.matches_values, is_training=True) for column in categorical}


class _FeatureReader:
    """Decodes each categorical column of a span once, however many threads read its features."""

    def __init__(self, span: RowSpan, encoding: Encoding, lock: AbstractContextManager[object] | None) -> None:
        self._span = span
        self._allows_missing = encoding.allows_missing
        self._features = {feature.name: feature for feature in encoding.list_features()}
        self._encoders = _build_encoders(encoding)
        self._locks = {name: lock or threading.Lock() for name in encoding.list_categorical_names()}
        self._offsets: dict[str, np.ndarray] = {}

    def read_columns(self, names: list[str]) -> Iterator[pa.ChunkedArray]:
        stored_columns = self._span.read_columns([name for name in names if name not in self._features])
        feature_columns = self._read_features([self._features[name] for name in names if name in self._features])
        for name in names:
            yield next(feature_columns if name in self._features else stored_columns)

    def _read_features(self, selected: list[Feature]) -> Iterator[pa.ChunkedArray]:
        groups = [(column, list(group)) for column, group in groupby(selected, lambda feature: feature.column)]
        numeric_names = [column.name for column, _ in groups if column.categories is None]
        numbers = cells.read_values(self._span, numeric_names, allows_missing=self._allows_missing)
        for column, features in groups:
            inputs = next(numbers) if column.categories is None else self._get_offsets(column)
            if (
                self._allows_missing
                and not column.has_indicator
                and self._span.find_selected_row(np.isnan(inputs)) is not None
            ):
                raise MissingIndicatorError(
                    f"column {column.name!r} has missing cells, but no indicator feature, because the retrain chose "
                    "its features without reading them"
                )
            for feature in features:
                yield pa.chunked_array([convert_to_arrow(compute_feature(feature, inputs))])

    def _get_offsets(self, column: InputColumn) -> np.ndarray:
        with self._locks[column.name]:
            if column.name not in self._offsets:
                self._offsets[column.name] = read_category_offsets(self._span, column, self._encoders[column.name])
            return self._offsets[column.name]
