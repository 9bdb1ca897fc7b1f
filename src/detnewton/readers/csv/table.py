"""A CSV file as a table of text, and the Arrow files that hold its row ranges."""

import threading
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import cache, partial
from typing import TYPE_CHECKING

import msgspec
import pyarrow as pa

from detnewton.datasets.snapshots import DataFile
from detnewton.formats.settings import CsvDialect
from detnewton.model.cell_text import collect_evidence, fold_name, list_decimals, parse_number
from detnewton.model.ids.integer_ids import are_integer_ids
from detnewton.readers.csv.header import LINE_COLUMN, EmptyRows, open_text, read_header
from detnewton.readers.csv.truncation import check_last_line
from detnewton.readers.file_context import TextFormat, scan_evidence
from detnewton.readers.table_file import RowSpan, TableFile, TextSource, merge_batches

if TYPE_CHECKING:
    from detnewton.readers.csv.quoting import FileQuoting

_FORMAT_KEY = b"detnewton.text_format"


def open_csv(file: DataFile, dialect: CsvDialect, empty_rows: EmptyRows, max_span_bytes: int) -> TableFile:
    """Read every cell as text: inferring types from the first block would reject a later 0.5 in a column of zeros."""
    header = read_header(file, dialect)
    check_last_line(file)
    columns = dict(zip(header.names, zip(*header.sample_rows, strict=True), strict=False))
    evidence = {name: collect_evidence(cells) for name, cells in columns.items()}
    # Between commas, a cell such as "3,17" may be a list. It is taken for one if another column has decimal points.
    has_lists = header.delimiter == "," and ["."] in map(list_decimals, evidence.values())
    comma_names = (name for name in columns if not has_lists and list_decimals(evidence[name]) == [","])
    comma_name = next((name for name in comma_names if _has_only_numbers(columns[name], ",")), None)
    text_format = TextFormat(header.delimiter, dialect.decimal or None, evidence, comma_name)
    allows_comma = text_format.allows_comma_in_ids
    integer_names = [fold_name(name) for name in header.names if are_integer_ids(columns.get(name, ()), allows_comma)]
    text_format = msgspec.structs.replace(text_format, integer_columns=integer_names)
    content = msgspec.json.encode(text_format, order="sorted")
    fields = [*((name, pa.string()) for name in header.names), (LINE_COLUMN, pa.int64())]

    lock = threading.Lock()

    @cache
    def scan_quoting() -> "FileQuoting":
        from detnewton.readers.csv.quoting import STATED_QUOTINGS, FileQuoting
        from detnewton.readers.csv.rows import read_quoting

        if dialect.escapes:
            has_tsv_escapes = dialect.escapes == "all" and header.delimiter == "\t"
            return FileQuoting(STATED_QUOTINGS[dialect.escapes], has_tsv_escapes=has_tsv_escapes)
        with open_text(file, dialect) as source:
            return read_quoting(source, header)

    def get_quoting() -> "FileQuoting":
        with lock:
            return scan_quoting()

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        from detnewton.readers.csv.rows import read_batches  # It imports `pyarrow.compute`, which takes 40 ms.

        stored_names = [name for name in names if name != LINE_COLUMN]
        has_quoting = header.has_quoted_names or dialect.escapes in ("none", "quoted")
        may_lack_quoting = header.delimiter == "\t" and not has_quoting
        with open_text(file, dialect) as source:
            batches = read_batches(source, header, stored_names, empty_rows, get_quoting, may_lack_quoting)
            yield from merge_batches(batches, 0, max_span_bytes)

    return restore_text_table(TableFile(file.path, pa.schema(fields, {_FORMAT_KEY: content}), read_spans))


def _has_only_numbers(cells: Iterable[str], decimal: str) -> bool:
    try:
        for cell in set(cells):
            parse_number(cell, decimal)
    except ValueError:
        return False
    return True


def complete_evidence(table: pa.Table) -> pa.Table:
    """If `table` has all rows of a CSV file, return it with metadata from which any slice finds the same separators."""
    if (text_format := read_text_format(table.schema)) is None:
        return table
    columns = ((name, table[name]) for name in table.schema.names if not text_format.decimal)
    text_format = msgspec.structs.replace(text_format, evidence=scan_evidence(columns, text_format.evidence))
    return table.replace_schema_metadata({_FORMAT_KEY: msgspec.json.encode(text_format, order="sorted")})


def read_text_format(schema: pa.Schema) -> TextFormat | None:
    """Return None unless `schema` is that of a CSV file's rows."""
    content = (schema.metadata or {}).get(_FORMAT_KEY)
    return None if content is None else msgspec.json.decode(content, type=TextFormat)


def restore_text_table(table: TableFile) -> TableFile:
    """If `table` holds the rows of a CSV file, give its spans their `TextSource`, and hide `LINE_COLUMN`."""
    if read_text_format(table.schema) is None:
        return table

    def get_line(span: RowSpan, row: int) -> int:
        return int(next(span.read_columns([LINE_COLUMN]))[row - span.first_row].as_py())

    def read_spans(names: list[str]) -> Iterator[RowSpan]:
        for span in table.read_spans(list(dict.fromkeys([*names, LINE_COLUMN]))):
            yield replace(span, text_source=TextSource(partial(get_line, span)))

    schema = table.schema.remove(table.schema.get_field_index(LINE_COLUMN))
    return replace(table, schema=schema, read_spans=read_spans, is_text=True)
