"""Presents a span's raw columns as the features of an `Encoding`."""

import threading
from collections.abc import Iterator
from dataclasses import replace
from itertools import groupby
from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.data import cells
from detnewton.data.table_file import RowSpan
from detnewton.objective.encoder import compute_feature, encode_categories
from detnewton.objective.encoding import Encoding, Feature, InputColumn


def encode_span(span: RowSpan, encoding: Encoding | None) -> RowSpan:
    """Return a span that reads the features from their input columns, and other columns as they are."""
    return span if encoding is None else replace(span, read_columns=_FeatureReader(span, encoding).read_columns)


def factorize_column(column: pa.ChunkedArray) -> tuple[list[Any], np.ndarray]:
    """Return Python values, and each row's index among them. A value may repeat or have no row."""
    values: list[Any] = []
    indices = []
    for chunk in column.chunks:
        if pa.types.is_float16(chunk.type):
            chunk = chunk.cast(pa.float32())
        encoded = chunk if pa.types.is_dictionary(chunk.type) else chunk.dictionary_encode()
        dictionary = encoded.dictionary
        if dictionary.type in (pa.string(), pa.large_string(), pa.string_view()):
            dictionary = dictionary.cast(pa.large_binary())  # Text is not validated as UTF-8.
        indices.append(np.from_dlpack(encoded.indices.cast(pa.int64()).fill_null(len(dictionary))) + len(values))
        values += [*dictionary.to_pylist(), None]
    return values, np.concatenate(indices)


class _FeatureReader:
    """Decodes each categorical column of a span once, however many threads read its features."""

    def __init__(self, span: RowSpan, encoding: Encoding) -> None:
        self._span = span
        self._allows_missing = encoding.allows_missing
        self._features = {feature.name: feature for feature in encoding.list_features()}
        self._locks = {name: threading.Lock() for name in encoding.list_categorical_names()}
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
            for feature in features:
                values = compute_feature(feature, inputs, self._allows_missing)
                buffers = [None, pa.py_buffer(values)]
                yield pa.chunked_array([pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), buffers)])

    def _get_offsets(self, column: InputColumn) -> np.ndarray:
        with self._locks[column.name]:
            if column.name not in self._offsets:
                values, indices = factorize_column(*self._span.read_columns([column.name]))
                self._offsets[column.name] = encode_categories(column, values)[indices]
            return self._offsets[column.name]
