"""The layout of a CSV file, found from its first lines: encoding, delimiter, header and decimal separator.

Lines are decoded as Latin-1, which maps each byte to one character, so the encoding of an unselected column is
irrelevant.
"""

import codecs
import csv
import itertools
import re
from dataclasses import dataclass

import pyarrow as pa

from detnewton.data.snapshots import DataFile
from detnewton.errors import InputError

NUMBER = re.compile(r"\s*[+-]?(\d+[.,]?\d*|[.,]\d+)([eE][+-]?\d+)?\s*")
GROUPED_INTEGER = re.compile(r"^\s*[+-]?[1-9]\d{0,2}[.,]\d{3}\s*$")
"""Such as 1,234 or 1.234, whose separator may be a decimal or a thousands separator."""
BLANK_CHARACTERS = ' \t\r\n"\x1a'

_DELIMITERS = ",;\t|"
_SAMPLE_BYTES = 2**20
_SAMPLE_CELL_COUNT = 20_000
_MAX_HEADER_LINE = 32


@dataclass(frozen=True)
class CsvHeader:
    names: list[str]
    delimiter: str
    has_initial_spaces: bool
    """A space follows every delimiter of the header, so the spaces at the start of a cell are not part of it."""
    has_decimal_comma: bool
    line_count: int
    """Lines before the first row. Like `byte_count`, it includes any title."""
    byte_count: int


@dataclass(frozen=True)
class _Record:
    fields: list[str]
    delimiter: str
    start_line: int
    stop_line: int


def open_text(file: DataFile) -> pa.NativeFile:
    """Return the decompressed content after any byte order mark, with UTF-16 converted to UTF-8."""
    with file.open_stream() as source:
        prefix = source.read(len(codecs.BOM_UTF8))
    source = file.open_stream()
    if prefix.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        return pa.transcoding_input_stream(source, "utf-16", "utf-8")
    if prefix == codecs.BOM_UTF8:
        source.read(len(prefix))
    return source


def read_header(file: DataFile) -> CsvHeader:
    with open_text(file) as source:
        lines = [line.decode("latin-1") for line in source.read(_SAMPLE_BYTES).splitlines(keepends=True)]
    header = _find_header(lines)
    if any("\0" in name for name in header.fields):
        raise InputError(
            "the content is not CSV text: expected UTF-8, or UTF-16 with a byte order mark, "
            "uncompressed or in a .gz, .bz2, .zst or .lz4 file"
        )
    return CsvHeader(
        names=[name.encode("latin-1").decode(errors="replace").strip() for name in header.fields],
        delimiter=header.delimiter,
        has_initial_spaces=_has_initial_spaces(lines, header),
        has_decimal_comma=_has_decimal_comma(lines[header.stop_line :], header),
        line_count=header.stop_line,
        byte_count=sum(map(len, lines[: header.stop_line])),
    )


def _find_header(lines: list[str]) -> _Record:
    """Return the first record, unless a later one has more names, no number, and as many fields as a row below it."""
    indexes = (index for index, line in enumerate(lines) if line.strip(BLANK_CHARACTERS + _DELIMITERS))
    start_lines = list(itertools.islice(indexes, _MAX_HEADER_LINE))
    if not start_lines:
        raise InputError("the file is empty, expected a header with the column names")
    candidates = []
    for delimiter in _DELIMITERS:
        records = [_parse_record(lines, index, delimiter) for index in start_lines]
        escaped_records = [_parse_record(lines, index, delimiter, escape_character="\\") for index in start_lines]
        continuation_lines = _find_continuation_lines(records) | _find_continuation_lines(escaped_records)
        for index, record in enumerate(records):
            if record.start_line in continuation_lines:
                continue
            rows = records[index + 1 :] + escaped_records[index + 1 :]
            has_rows = any(len(row.fields) == len(record.fields) > 1 for row in rows)
            name_count = sum(bool(field.strip()) for field in record.fields)
            if index == 0 or (has_rows and not any(map(NUMBER.fullmatch, record.fields))):
                candidates.append(((has_rows, name_count, -index), record))
    header = max(candidates, key=lambda candidate: candidate[0])[1]
    for index in range(header.start_line):
        fields = _parse_record(lines, index, header.delimiter).fields
        if len(fields) == len(header.fields) and NUMBER.fullmatch(next(filter(None, fields), "")):
            raise InputError(f"line {index + 1} is a row, but the header is below it, on line {header.start_line + 1}")
    return header


def _find_continuation_lines(records: list[_Record]) -> set[int]:
    """Return the lines that start inside a quoted value of an earlier record."""
    lines: set[int] = set()
    for record in records:
        if record.start_line not in lines:
            lines.update(range(record.start_line + 1, record.stop_line))
    return lines


def _parse_record(lines: list[str], index: int, delimiter: str, escape_character: str | None = None) -> _Record:
    reader = csv.reader(
        itertools.islice(lines, index, None),
        delimiter=delimiter,
        escapechar=escape_character,
        strict=True,
        skipinitialspace=True,
    )
    try:
        return _Record(next(reader), delimiter, index, index + reader.line_num)
    except csv.Error:
        return _Record(
            [field.strip(BLANK_CHARACTERS) for field in lines[index].split(delimiter)], delimiter, index, index + 1
        )


def _has_initial_spaces(lines: list[str], header: _Record) -> bool:
    unquoted = re.sub(r'"[^"]*"', '""', "".join(lines[header.start_line : header.stop_line]))
    return 0 < unquoted.count(header.delimiter) == unquoted.count(f"{header.delimiter} ")


def _has_decimal_comma(lines: list[str], header: _Record) -> bool:
    """Return whether some number must have a decimal comma, and none must have a decimal point."""
    row_count = min(len(lines), _SAMPLE_CELL_COUNT // len(header.fields) + 1)
    rows = (_parse_record([line], 0, header.delimiter).fields for line in lines[:row_count])
    numbers = "".join(
        cell for row in rows for cell in row if NUMBER.fullmatch(cell) and not GROUPED_INTEGER.match(cell)
    )
    return "," in numbers and "." not in numbers
