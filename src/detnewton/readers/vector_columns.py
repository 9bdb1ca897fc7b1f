"""Presents a vector column `NAME` as the scalar columns `NAME[0]`, `NAME[1]` and so on."""

import threading
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from decimal import Decimal
from functools import partial

import numpy as np
import pyarrow as pa

from detnewton.errors import CellError, InputError
from detnewton.model.vectors import VectorColumn
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.parquet.vectors import VectorMatrix, decode_vectors
from detnewton.readers.rounded_integers import find_element_bounds
from detnewton.readers.table_file import RowSpan, TableFile

_MIN_BATCH_ROW_COUNT = 2048
_BATCH_CELL_COUNT = 2**20
"""Arrow takes about 25 bytes for each element while it decodes a batch."""


def expand_vectors(table: TableFile, lengths: dict[str, int]) -> TableFile:
    """Replace each column in `lengths` by its elements. It can still be read, and is listed in `vector_types`."""
    elements = {f"{name}[{index}]": (name, index) for name, length in lengths.items() for index in range(length)}
    fields, vector_types = [], {}
    for field in table.schema:
        if field.name in lengths:
            fields += [pa.field(f"{field.name}[{index}]", pa.float64()) for index in range(lengths[field.name])]
            vector_types[field.name] = field.type
        else:
            fields.append(field)

    def get_element_bounds(reader: _ElementReader, name: str) -> list[Decimal]:
        return reader.element_bounds.get(expanded.resolve_name(name), [])

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        stored_names = dict.fromkeys(elements[name][0] if name in elements else name for name in names)
        for span in table.read_spans(list(stored_names)):
            reader = _ElementReader(span, elements, lengths, vector_types)
            get_bounds = partial(get_element_bounds, reader)
            yield replace(
                span,
                read_columns=reader.read_columns,
                retain_rows=reader.retain_rows,
                decode_matrix=reader.decode_matrix,
                get_element_bounds=get_bounds,
            )

    schema = pa.schema(fields, table.schema.metadata)
    expanded = replace(table, schema=schema, read_spans=read_spans, vector_types=vector_types, vector_lengths=lengths)
    return expanded


class _ElementReader:
    """Decodes each vector column of a span once, however many threads read its elements.

    The page decoder takes the Parquet columns that it can. Arrow reads all others, and is the source of error messages.
    """

    def __init__(
        self,
        span: RowSpan,
        elements: dict[str, tuple[str, int]],
        lengths: dict[str, int],
        types: dict[str, pa.DataType],
    ) -> None:
        self._span = span
        self._elements = elements
        self._lengths = lengths
        self._types = types
        self._locks = {name: threading.Lock() for name in lengths}
        self._rows = range(span.first_row, span.first_row + span.row_count)
        self._matrices: dict[str, VectorMatrix | None] = {}
        """None for a column that the page decoder has refused."""
        self._vectors: dict[str, tuple[int, list[VectorColumn]]] = {}
        """The number of skipped rows, and the batches of Arrow that follow them."""
        self.element_bounds: dict[str, list[Decimal]] = defaultdict(list)

    def retain_rows(self, rows: range) -> None:
        if rows != self._rows:
            self._rows = rows
            for cache in self._matrices, self._vectors, self.element_bounds:
                cache.clear()

    def decode_matrix(self, name: str, memory: TileMemory) -> VectorMatrix | None:
        if self._span.pages is None:
            return None
        with self._locks[name]:
            if name not in self._matrices:
                data_type, length = self._types[name], self._lengths[name]
                self._matrices[name] = decode_vectors(self._span.pages, name, data_type, length, self._rows, memory)
            return self._matrices[name]

    def read_columns(self, names: list[str]) -> Iterator[pa.ChunkedArray]:
        stored_columns = self._span.read_columns([name for name in names if name not in self._elements])
        for name in names:
            if name in self._elements:
                vector_name, index = self._elements[name]
                yield self._get_element(vector_name, index)
            else:
                yield next(stored_columns)

    def _get_element(self, name: str, index: int) -> pa.ChunkedArray:
        if matrix := self.decode_matrix(name, TileMemory()):
            values = matrix.elements[index]
            validity = pa.py_buffer(np.packbits(~matrix.is_null, bitorder="little")) if matrix.is_null.any() else None
            buffers = [validity, pa.py_buffer(values)]
            chunks = [pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), buffers)]
            skipped_count = self._rows.start - self._span.first_row
        else:
            with self._locks[name]:
                if name not in self._vectors:
                    self._vectors[name] = self._decode_vectors(name)
            skipped_count, batches = self._vectors[name]
            chunks = [chunk for batch in batches for chunk in batch[index].chunks]
        if skipped_count:  # The caller slices these rows off, so their pages are never touched.
            padding = pa.py_buffer(np.empty(skipped_count))
            chunks.insert(0, pa.Array.from_buffers(chunks[0].type, skipped_count, [None, padding]))
        return pa.chunked_array(chunks)

    def _read_arrays(self, name: str) -> Iterator[pa.Array]:
        if pages := self._span.pages:
            yield from pages.read_batches(name, max(_BATCH_CELL_COUNT // self._lengths[name], _MIN_BATCH_ROW_COUNT))
        else:
            yield from next(self._span.read_columns([name])).iterchunks()

    def _decode_vectors(self, name: str) -> tuple[int, list[VectorColumn]]:
        length = self._lengths[name]
        first_row, skipped_count, batches = self._span.first_row, 0, []
        for array in self._read_arrays(name):
            try:
                if first_row + len(array) <= self._rows.start:
                    skipped_count += len(array)
                elif len(array):
                    batches.append(VectorColumn(pa.chunked_array([array]), length))
                    for index, bounds in find_element_bounds(array, length):
                        self.element_bounds[f"{name}[{index}]"] += bounds
            except CellError as error:
                raise InputError(f"column {name!r}, row {first_row + error.row_index + 1}: {error}") from None
            if (first_row := first_row + len(array)) >= self._rows.stop:
                return skipped_count, batches
        raise ValueError(f"column {name!r} ends at row {first_row}, before the row count that the footer states")
