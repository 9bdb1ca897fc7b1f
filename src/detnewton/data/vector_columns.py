"""Presents a vector column `NAME` as the scalar columns `NAME[0]`, `NAME[1]` and so on."""

import threading
from collections.abc import Iterator
from dataclasses import replace

import pyarrow as pa

from detnewton.data.table_file import RowSpan, TableFile
from detnewton.errors import InputError
from detnewton.vectors import InvalidVectorError, VectorColumn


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

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        stored_names = dict.fromkeys(elements[name][0] if name in elements else name for name in names)
        for span in table.read_spans(list(stored_names)):
            yield replace(span, read_columns=_ElementReader(span, elements, lengths).read_columns)

    schema = pa.schema(fields, table.schema.metadata)
    return replace(table, schema=schema, read_spans=read_spans, vector_types=vector_types)


class _ElementReader:
    """Decodes each vector column of a span once, however many threads read its elements."""

    def __init__(self, span: RowSpan, elements: dict[str, tuple[str, int]], lengths: dict[str, int]) -> None:
        self._span = span
        self._elements = elements
        self._lengths = lengths
        self._locks = {name: threading.Lock() for name in lengths}
        self._vectors: dict[str, VectorColumn] = {}

    def read_columns(self, names: list[str]) -> Iterator[pa.ChunkedArray]:
        stored_columns = self._span.read_columns([name for name in names if name not in self._elements])
        for name in names:
            if name in self._elements:
                vector_name, index = self._elements[name]
                yield self._get_vectors(vector_name)[index]
            else:
                yield next(stored_columns)

    def _get_vectors(self, name: str) -> VectorColumn:
        with self._locks[name]:
            if name not in self._vectors:
                (column,) = self._span.read_columns([name])
                try:
                    self._vectors[name] = VectorColumn(column, self._lengths[name])
                except InvalidVectorError as error:
                    row = self._span.first_row + error.row_index + 1
                    raise InputError(f"column {name!r}, row {row}: {error}") from None
            return self._vectors[name]
