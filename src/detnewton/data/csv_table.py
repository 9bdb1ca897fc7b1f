"""A CSV file as a table of text, and the Arrow files that hold its row ranges."""

from collections.abc import Iterator
from dataclasses import replace

import pyarrow as pa

from detnewton.data.csv_header import open_text, read_header
from detnewton.data.csv_rows import read_batches
from detnewton.data.snapshots import DataFile
from detnewton.data.table_file import RowSpan, TableFile, merge_batches

_DECIMAL_SEPARATOR_KEY = b"detnewton.decimal_separator"
"""Schema metadata of a table whose cells are text."""


def open_csv(file: DataFile, keep_empty_rows: bool) -> TableFile:
    """Read every cell as text: inferring types from the first block would reject a later 0.5 in a column of zeros."""
    header = read_header(file)
    metadata = {_DECIMAL_SEPARATOR_KEY: "," if header.has_decimal_comma else "."}
    schema = pa.schema([(name, pa.string()) for name in header.names], metadata)

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        with open_text(file) as source:
            yield from merge_batches(read_batches(source, header, names, keep_empty_rows), 0)

    return restore_text_table(TableFile(file.path, schema, read_spans))


def restore_text_table(table: TableFile) -> TableFile:
    if (separator := (table.schema.metadata or {}).get(_DECIMAL_SEPARATOR_KEY)) is None:
        return table

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        return (replace(span, has_decimal_comma=separator == b",") for span in table.read_spans(names))

    return replace(table, read_spans=read_spans, is_text=True)
