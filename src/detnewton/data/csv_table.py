"""A CSV file as a table of text, and the Arrow files that hold its row ranges."""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial

import msgspec
import pyarrow as pa

from detnewton.cell_text import collect_evidence
from detnewton.data.csv_header import LINE_COLUMN, open_text, read_header
from detnewton.data.snapshots import DataFile
from detnewton.data.table_file import RowSpan, TableFile, TextSource, merge_batches
from detnewton.formats.settings import CsvDialect

_FORMAT_KEY = b"detnewton.text_format"


class _TextFormat(msgspec.Struct):
    """Schema metadata of a table whose cells are text."""

    delimiter: str
    decimal: str | None
    evidence: dict[str, frozenset[str]]


def open_csv(file: DataFile, dialect: CsvDialect, keep_empty_rows: bool) -> TableFile:
    """Read every cell as text: inferring types from the first block would reject a later 0.5 in a column of zeros."""
    header = read_header(file, dialect)
    columns = zip(header.names, zip(*header.sample_rows, strict=True), strict=False)
    evidence = {name: collect_evidence(cells) for name, cells in columns}
    content = msgspec.json.encode(_TextFormat(header.delimiter, dialect.decimal or None, evidence), order="sorted")
    fields = [*((name, pa.string()) for name in header.names), (LINE_COLUMN, pa.int64())]

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        from detnewton.data.csv_rows import read_batches  # It imports `pyarrow.compute`, which takes 40 ms.

        stored_names = [name for name in names if name != LINE_COLUMN]
        with open_text(file, dialect) as source:
            yield from merge_batches(read_batches(source, header, stored_names, keep_empty_rows), 0)

    return restore_text_table(TableFile(file.path, pa.schema(fields, {_FORMAT_KEY: content}), read_spans))


def restore_text_table(table: TableFile) -> TableFile:
    """If `table` holds the rows of a CSV file, give its spans their `TextSource`, and hide `LINE_COLUMN`."""
    if (content := (table.schema.metadata or {}).get(_FORMAT_KEY)) is None:
        return table
    text_format = msgspec.json.decode(content, type=_TextFormat)

    def get_evidence(name: str) -> frozenset[str]:
        return text_format.evidence.get(table.resolve_name(name), frozenset())

    def get_line(span: RowSpan, row: int) -> int:
        return int(next(span.read_columns([LINE_COLUMN]))[row - span.first_row].as_py())

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        for span in table.read_spans(list(dict.fromkeys([*names, LINE_COLUMN]))):
            source = TextSource(text_format.delimiter, text_format.decimal, get_evidence, partial(get_line, span))
            yield replace(span, text_source=source)

    schema = table.schema.remove(table.schema.get_field_index(LINE_COLUMN))
    return replace(table, schema=schema, read_spans=read_spans, is_text=True)
