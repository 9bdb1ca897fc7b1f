"""Columns that only some files of an input have. In the others they are null, as in training with `missing`."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import lru_cache, partial

import pyarrow as pa

from detnewton.datasets.snapshots import DataFile
from detnewton.formats.settings import CsvDialect
from detnewton.model import Model
from detnewton.model.cell_text import fold_name
from detnewton.model.encoding import list_id_columns
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.tables import RowSpan, TableFile, open_table


def add_absent_columns(table: TableFile, model: Model, files: Sequence[DataFile], dialect: CsvDialect) -> TableFile:
    """If `model` allows missing cells, add each of its columns that another one of `files` has."""
    if not (model.encoding and model.encoding.allows_missing):
        return table
    optional_names = [column.name for column in model.encoding.columns]
    optional_names += [column.name for column in list_id_columns(model.id_fields)]
    present_names = {*table.schema.names, *table.vector_types}
    absent_names = [
        name
        for name in optional_names
        if table.resolve_name(name) not in present_names
        and any(fold_name(name) in _read_folded_names(file, dialect) for file in reversed(files))
    ]
    return add_null_columns(table, absent_names)


def add_null_columns(table: TableFile, null_names: Sequence[str]) -> TableFile:
    null_fields = {name: pa.field(name, pa.null()) for name in null_names}

    def read_columns(span: RowSpan, names: list[str]) -> Iterator[pa.ChunkedArray]:
        stored = span.read_columns([name for name in names if name not in null_fields])
        for name in names:
            yield pa.chunked_array([pa.nulls(span.row_count)]) if name in null_fields else next(stored)

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        for span in table.read_spans([name for name in names if name not in null_fields]):
            yield replace(span, read_columns=partial(read_columns, span))

    if not null_fields:
        return table
    schema = pa.schema([*table.schema, *null_fields.values()], table.schema.metadata)
    return replace(table, schema=schema, read_spans=read_spans, select_rows=None)


@lru_cache(maxsize=1024)
def _read_folded_names(file: DataFile, dialect: CsvDialect) -> frozenset[str]:
    with translate_read_errors(f"file {file.path}"):
        table = open_table(file, dialect)
    return frozenset(map(fold_name, [*table.schema.names, *table.vector_types]))
