"""The delimiter and the header of a CSV file, found from its first lines. See journal/decisions/csv-dialects.md."""

import codecs
import csv
import enum
import itertools
import re
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

import pyarrow as pa

from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.settings import CsvDialect
from detnewton.model.cell_text import NUMBER
from detnewton.readers.content_formats import describe_other_format
from detnewton.readers.names import get_codec, has_compression_suffix

LINE_COLUMN = "\0line"
"""The number of the line on which each row starts. No header has this name."""
END_OF_FILE_CHARACTER = "\x1a"
BLANK_CHARACTERS = f' \t\r\n"{END_OF_FILE_CHARACTER}'
ENCODING_ADVICE = "state the file's encoding, such as --encoding cp1252"

_DELIMITERS = ",;\t|"
_SAMPLE_BYTES = 2**20
_MAX_SAMPLE_BYTES = 2**24
_FORMAT_SAMPLE_BYTES = 2**16
_SAMPLE_CELL_COUNT = 20_000
_MAX_HEADER_LINE = 32


class EmptyRows(enum.Enum):
    """The treatment of the rows whose cells are all empty."""

    OMIT = enum.auto()
    OMIT_TRAILING = enum.auto()
    KEEP = enum.auto()


@dataclass(frozen=True)
class CsvHeader:
    names: list[str]
    delimiter: str
    has_initial_spaces: bool
    """A space follows every delimiter of the header, so the spaces at the start of a cell are not part of it."""
    has_quoted_names: bool
    sample_rows: list[list[str]]
    line_count: int
    """Lines before the first row. Like `byte_count`, it includes any title."""
    byte_count: int


class _Record(NamedTuple):
    fields: list[str]
    start_line: int
    stop_line: int


class _HeaderCandidate(NamedTuple):
    """The header that a file has if `delimiter` is its delimiter."""

    header: _Record
    delimiter: str
    row_lines: set[int]
    """The lines of the later records that have as many fields as the header."""


@contextmanager
def open_text(file: DataFile, dialect: CsvDialect) -> Iterator[pa.NativeFile]:
    """Yield the decompressed content as UTF-8, which is not validated. A byte order mark overrides `dialect`."""
    with file.open_stream() as source:
        prefix = source.read(len(codecs.BOM_UTF32))
    encoding = codecs.lookup(dialect.encoding or "utf-8").name
    if prefix in (codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE):
        encoding = "utf-32"
    elif prefix.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        encoding = "utf-16"
    with file.open_stream() as source:
        if prefix.startswith(codecs.BOM_UTF8):
            encoding = "utf-8"
            source.read(len(codecs.BOM_UTF8))
        try:
            yield pa.transcoding_input_stream(source, encoding, "utf-8")
        except UnicodeError as error:
            raise InputError(f"the content is not {encoding} ({error}): {ENCODING_ADVICE}") from error


def read_header(file: DataFile, dialect: CsvDialect) -> CsvHeader:
    _check_format(file)
    raw_lines, is_cut = _read_sample_lines(file, dialect)
    lines = [line.decode(errors="replace") for line in raw_lines]
    header, delimiter, _ = _find_header(lines, dialect.delimiter or _DELIMITERS)
    if any("\0" in name for name in header.fields):
        raise InputError(
            "the content is not CSV text: expected UTF-8, UTF-32 or UTF-16 with a byte order mark, or the stated "
            "--encoding, uncompressed or in a .gz, .bz2, .zst or .lz4 file"
        )
    if is_cut:
        raise InputError(f"its first line, the header, is longer than the limit of {_MAX_SAMPLE_BYTES} bytes")
    rows = (row for row in _parse_rows(lines, header.stop_line, delimiter) if len(row) == len(header.fields))
    unquoted = re.sub(r'"[^"]*"', '""', "".join(lines[header.start_line : header.stop_line]))
    return CsvHeader(
        names=[name.strip() for name in header.fields],
        delimiter=delimiter,
        has_initial_spaces=0 < unquoted.count(delimiter) == unquoted.count(f"{delimiter} "),
        has_quoted_names='""' in unquoted.rstrip("\r\n").split(delimiter),
        sample_rows=list(itertools.islice(rows, _SAMPLE_CELL_COUNT // len(header.fields) + 1)),
        line_count=header.stop_line,
        byte_count=sum(map(len, raw_lines[: header.stop_line])),
    )


def _read_sample_lines(file: DataFile, dialect: CsvDialect) -> tuple[list[bytes], bool]:
    """Return the first whole lines and False, or only the start of an overlong first line and True.

    The sample doubles while most of it is one unfinished line, which may be the header.
    """
    sample, byte_count = b"", _SAMPLE_BYTES
    with open_text(file, dialect) as source:
        while True:
            sample += source.read(byte_count - len(sample))
            lines = sample.splitlines(keepends=True)
            if len(sample) < byte_count:
                return lines, False
            if 2 * len(lines[-1]) < byte_count or byte_count >= _MAX_SAMPLE_BYTES:
                return lines[:-1] or [sample[:_SAMPLE_BYTES]], len(lines) == 1
            byte_count *= 2


def _check_format(file: DataFile) -> None:
    if get_codec(file.path) == "lz4":
        with file.open_input() as source:
            if source.read(1) == b"\0":
                raise InputError("it has Hadoop's LZ4 blocks, not LZ4 frames: write it with gzip or bzip2 compression")
    with file.open_stream() as source:
        if description := describe_other_format(source.read(_FORMAT_SAMPLE_BYTES)):
            raise InputError(f"the content is not CSV text, but {description}")
    if has_compression_suffix(file.path) and not get_codec(file.path):
        raise InputError("the content is not CSV text, but compressed: decompress it, or use .gz, .bz2, .zst or .lz4")


def _find_header(lines: list[str], delimiters: str) -> _HeaderCandidate:
    """Choose the delimiter that makes a table of the most lines. One that occurs only inside cells lacks the header."""
    indexes = (index for index, line in enumerate(lines) if line.strip(BLANK_CHARACTERS + delimiters))
    start_lines = list(itertools.islice(indexes, _MAX_HEADER_LINE))
    if not start_lines:
        raise InputError("the file is empty, expected a header with the column names")
    candidates = [_find_candidate(lines, start_lines, delimiter) for delimiter in delimiters]
    row_lines = set().union(*(candidate.row_lines for candidate in candidates))

    def rank_candidate(candidate: _HeaderCandidate) -> tuple[bool, int, int]:
        return candidate.header.start_line not in row_lines, len(candidate.row_lines), len(candidate.header.fields)

    best, *others = sorted(candidates, key=rank_candidate, reverse=True)
    header_line = best.header.start_line
    if best.row_lines and others and rank_candidate(others[0]) == rank_candidate(best):
        raise InputError(
            f"both {best.delimiter!r} and {others[0].delimiter!r} divide line {header_line + 1} and the rows below "
            f"it: state one with --delimiter: {lines[header_line].strip()[:120]!r}"
        )
    for index in range(header_line):
        fields = _parse_record(lines, index, best.delimiter).fields
        if len(fields) == len(best.header.fields) and NUMBER.fullmatch(next(filter(None, fields), "")):
            raise InputError(f"line {index + 1} is a row, but the header is below it, on line {header_line + 1}")
    return best


def _find_candidate(lines: list[str], start_lines: list[int], delimiter: str) -> _HeaderCandidate:
    """Return the first record, unless a later one has more names, no number, and as many fields as a row below it."""
    records = [_parse_record(lines, index, delimiter) for index in start_lines]
    escaped_records = [_parse_record(lines, index, delimiter, escape_character="\\") for index in start_lines]
    continuation_lines = _find_continuation_lines(records) | _find_continuation_lines(escaped_records)
    candidates = []
    for index, record in enumerate(records):
        if index == 0 or not (record.start_line in continuation_lines or any(map(NUMBER.fullmatch, record.fields))):
            later = records[index + 1 :] + escaped_records[index + 1 :]
            rows = (row for row in later if len(row.fields) == len(record.fields) > 1)
            row_lines = {line for row in rows for line in range(row.start_line, row.stop_line)}
            candidates.append(_HeaderCandidate(record, delimiter, row_lines))
    # The first name is not counted, because pandas leaves that of an index empty.
    tables = (candidate for candidate in candidates if candidate.row_lines)
    return max(tables, key=lambda candidate: sum(map(bool, candidate.header.fields[1:])), default=candidates[0])


def _find_continuation_lines(records: list[_Record]) -> set[int]:
    """Return the lines that start inside a quoted value of an earlier record."""
    lines: set[int] = set()
    for record in records:
        if record.start_line not in lines:
            lines.update(range(record.start_line + 1, record.stop_line))
    return lines


def _parse_rows(lines: list[str], index: int, delimiter: str) -> Iterator[list[str]]:
    while index < len(lines):
        fields, _, index = _parse_record(lines, index, delimiter)
        yield fields


def _parse_record(lines: list[str], index: int, delimiter: str, escape_character: str | None = None) -> _Record:
    reader = csv.reader(
        map(lines.__getitem__, range(index, len(lines))),
        delimiter=delimiter,
        escapechar=escape_character,
        strict=True,
        skipinitialspace=delimiter != " ",
    )
    try:
        return _Record(next(reader), index, index + reader.line_num)
    except csv.Error:
        return _Record([field.strip(BLANK_CHARACTERS) for field in lines[index].split(delimiter)], index, index + 1)
