"""The rows of a file that belong to one split."""

from collections.abc import Iterator
from dataclasses import replace

import pyarrow as pa

from detnewton.formats.splits import Split, find_part_rows
from detnewton.readers.tables import RowSpan, TableFile


def read_split_spans(table: TableFile, names: list[str], split: Split | None) -> Iterator[RowSpan]:
    """Yield the spans of `split`, or of the whole file, for the columns `names`. A file's splits partition its rows."""
    if split is None or split.part_count == 1:
        yield from table.read_spans(names)
        return
    spans = list(table.read_spans([]))
    bounds = [span.first_row for span in spans[:1]] + [span.first_row + span.row_count for span in spans]
    if spans and (rows := find_part_rows(bounds, split)):
        selected = table.select_rows(rows) if table.select_rows else table
        yield from filter(None, (slice_span(span, rows.start, rows.stop) for span in selected.read_spans(names)))


def slice_span(span: RowSpan, start: int, stop: int) -> RowSpan | None:
    """Return the rows of `span` whose index in the file is in `range(start, stop)`, or None if there are none."""
    start = max(start, span.first_row)
    row_count = min(stop, span.first_row + span.row_count) - start
    if row_count == span.row_count:
        return span
    if row_count <= 0:
        return None
    offset = start - span.first_row

    def read_batches(name: str) -> Iterator[pa.Array] | None:
        batches = span.read_batches(name)
        return batches and _slice_batches(batches, offset, row_count, name)

    def read_columns(names: list[str]) -> Iterator[pa.ChunkedArray]:
        readers = [read_batches(name) for name in names]
        columns = span.read_columns([name for name, batches in zip(names, readers, strict=True) if batches is None])
        for batches in readers:
            yield next(columns).slice(offset, row_count) if batches is None else pa.chunked_array(list(batches))

    return replace(span, first_row=start, row_count=row_count, read_columns=read_columns, read_batches=read_batches)


def _slice_batches(batches: Iterator[pa.Array], offset: int, row_count: int, name: str) -> Iterator[pa.Array]:
    for batch in batches:
        if offset < len(batch):
            yield (part := batch.slice(offset, row_count))
            if (row_count := row_count - len(part)) == 0:
                return
        offset = max(offset - len(batch), 0)
    raise ValueError(f"column {name!r} ends {row_count} rows before the row count that the footer states")
