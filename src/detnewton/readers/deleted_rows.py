"""Omits the rows of a Parquet file that a table's log has deleted. The others are numbered consecutively."""

import sys
import zlib
from collections.abc import Iterator
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa

from detnewton.model.arrow_arrays import convert_to_arrow, take_rows
from detnewton.readers.table_file import RowSpan, TableFile


def encode_deleted_rows(rows: np.ndarray) -> bytes:
    """`rows` are sorted, distinct row indexes."""
    return zlib.compress(np.diff(rows, prepend=0).astype("<i8").tobytes()) if len(rows) else b""


def omit_deleted_rows(table: TableFile, content: bytes) -> TableFile:
    """`content` is from `encode_deleted_rows`. Only the spans without a deleted row keep the page decoder."""
    deleted = np.frombuffer(zlib.decompress(content), "<i8").cumsum()
    preceding_counts = deleted - np.arange(len(deleted))

    def read_columns(span: RowSpan, rows: np.ndarray, names: list[str]) -> Iterator[pa.ChunkedArray]:
        indexes = convert_to_arrow(np.delete(np.arange(span.row_count), rows - span.first_row))
        return (take_rows(column, indexes) for column in span.read_columns(names))

    def read_spans(rows: range, names: list[str]) -> Iterator[RowSpan]:
        assert table.select_rows is not None
        bounds = (row + int(preceding_counts.searchsorted(row, "right")) for row in (rows.start, rows.stop))
        for span in table.select_rows(range(*bounds)).read_spans(names):
            start, stop = deleted.searchsorted([span.first_row, span.first_row + span.row_count]).tolist()
            first_row, row_count = span.first_row - start, span.row_count - (stop - start)
            if start == stop:
                yield replace(span, first_row=first_row, pages=span.pages and replace(span.pages, first_row=first_row))
            elif row_count:
                read = partial(read_columns, span, deleted[start:stop])
                yield replace(span, first_row=first_row, row_count=row_count, read_columns=read, pages=None)

    def select_rows(rows: range) -> TableFile:
        return replace(table, read_spans=partial(read_spans, rows), select_rows=select_rows)

    return select_rows(range(sys.maxsize))
