"""The rows of a CSV file, as batches of text.

Arrow's parser is fast, but it accepts any quoting: an unclosed quote silently takes all later rows into one cell. So it
gets only regular lines, whose quotes enclose whole fields and close on that line. `parse_row` reads the other
lines, and they are passed on with standard quoting.
"""

import re
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cached_property, partial
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from detnewton.errors import InputError
from detnewton.model.arrow_arrays import convert_to_arrow, convert_to_numpy
from detnewton.model.cell_text import NUMBER, is_missing_number
from detnewton.readers.csv.header import BLANK_CHARACTERS, END_OF_FILE_CHARACTER, LINE_COLUMN, CsvHeader, EmptyRows
from detnewton.readers.csv.literal_quotes import LiteralQuoteCheck
from detnewton.readers.csv.quoting import (
    FileQuoting,
    Quoting,
    TextBlock,
    build_escape_line_pattern,
    detect_quoting,
    parse_row,
)
from detnewton.readers.errors import AmbiguousEscapeError

_PARSER_THREAD_COUNT = 3
"""They parse blocks ahead, on the assumption that each starts with a row."""
_BLOCK_BYTES = 4 * 2**20
_LOOKAHEAD_BYTES = 2**20
"""Buffered beyond a block's last line, for a quoted value that continues on later lines."""
_TSV_ESCAPE_PATTERN = r"\\[tnr0']"


class _FieldCountError(InputError):
    """No quoting gives a row the header's number of fields."""


def read_batches(
    source: pa.NativeFile,
    header: CsvHeader,
    names: list[str],
    empty_rows: EmptyRows,
    get_quoting: Callable[[], FileQuoting],
    may_lack_quoting: bool,
) -> Iterator[pa.RecordBatch]:
    """Yield `names` as strings that are not validated as UTF-8, and `LINE_COLUMN`. `source` is from `open_text`.

    `get_quoting` returns `read_quoting` of the file, and is called only if a block may have an escape sequence.
    With `may_lack_quoting`, the rows pass `LiteralQuoteCheck`.
    """
    quote_check = LiteralQuoteCheck(header, names)
    parse_block = partial(_parse_block, header=header, names=names, get_quoting=get_quoting)
    next_line = header.line_count + 1
    with ThreadPoolExecutor(_PARSER_THREAD_COUNT) as executor:
        jobs = ((block, executor.submit(parse_block, block)) for block in _read_blocks(source, header, empty_rows))
        pending = deque(islice(jobs, _PARSER_THREAD_COUNT))
        while pending:
            pending.extend(islice(jobs, 1))
            block, future = pending.popleft()
            if block.first_line == next_line:
                table, next_line = future.result()
            elif remainder := block.skip_to_line(next_line):  # The previous block's last row continued in this one.
                table, next_line = parse_block(block := remainder)
            else:
                continue
            if may_lack_quoting and table.num_rows and block.has_quote():
                quote_check.check_rows(*block.select_row_lines(table[LINE_COLUMN], next_line))
            yield from table.to_batches()


def read_quoting(source: pa.NativeFile, header: CsvHeader) -> FileQuoting:
    """Return `detect_quoting`, with which each row is parsed first. `source` is from `open_text`."""
    return detect_quoting((block.build_text_block() for block in _read_blocks(source, header, EmptyRows.OMIT)), header)


def _read_blocks(source: pa.NativeFile, header: CsvHeader, empty_rows: EmptyRows) -> Iterator["_Block"]:
    source.read(header.byte_count)
    content, first_line, is_last = b"", header.line_count + 1, False
    while not is_last:
        chunk = source.read_buffer(_BLOCK_BYTES)
        content, is_last = b"".join([content, chunk]), not chunk.size
        is_full = len(content) > _LOOKAHEAD_BYTES
        if empty_rows is EmptyRows.OMIT_TRAILING:  # Only a later cell shows that an empty row is not a trailing one.
            is_full = is_full and bool(
                content[-_LOOKAHEAD_BYTES:].strip((BLANK_CHARACTERS + header.delimiter).encode())
            )
        if content and (is_last or is_full):
            yield (block := _Block(content, is_last, first_line, header, empty_rows))
            content, first_line = content[block.offsets[block.line_count] :], first_line + block.line_count


def _parse_block(
    block: "_Block", header: CsvHeader, names: list[str], get_quoting: Callable[[], FileQuoting]
) -> tuple[pa.Table, int]:
    """Return the block's rows and the next block's line. A row's cells do not depend on the block's other rows."""
    quotings, irregular_lines = list(Quoting), block.find_irregular_lines()
    file_quoting = get_quoting() if block.may_have_escapes() else FileQuoting(Quoting.STANDARD)
    first, has_ambiguous_pairs, has_tsv_escapes = file_quoting
    if first is not Quoting.STANDARD:
        quotings = [first, *(item for item in Quoting if item not in (first, Quoting.STANDARD))]
        irregular_lines = sorted({*irregular_lines, *block.find_backslash_lines()})

    def parse_lines(indexes: list[int]) -> tuple[pa.Table, int]:
        text, line_numbers, stop_line = block.rewrite_lines(indexes, quotings, has_tsv_escapes)
        lines = pa.Array.from_buffers(pa.int64(), len(line_numbers), [None, pa.py_buffer(line_numbers)])
        table = _parse_rows(text, header, names)
        if has_ambiguous_pairs:
            _check_backslash_pairs(table, header, line_numbers, first)
            if header.delimiter == "\t" and first is Quoting.STANDARD:
                _check_tsv_escapes(table, line_numbers)
        if first is Quoting.ESCAPED_DELIMITERS and not has_tsv_escapes and block.has_tsv_escape():
            # In `table`, an escaped backslash before a letter looks like an escape.
            decoded = _parse_rows(block.rewrite_lines(indexes, quotings, has_tsv_escapes=True)[0], header, names)
            _check_tsv_escapes(table, line_numbers, decoded)
        return table.append_column(LINE_COLUMN, lines), block.first_line + stop_line

    with suppress(pa.ArrowInvalid, _FieldCountError):
        return parse_lines(irregular_lines)
    with suppress(pa.ArrowInvalid):
        return parse_lines(sorted({*irregular_lines, *block.find_backslash_lines()}))
    # A regular line has the wrong number of fields, and Arrow's error does not locate it.
    return parse_lines(list(range(block.line_count)))


def _check_backslash_pairs(table: pa.Table, header: CsvHeader, line_numbers: np.ndarray, quoting: Quoting) -> None:
    """With `Quoting.BACKSLASH`, a field with a separator was quoted, so its backslashes are not ambiguous."""
    text = rf"[^{re.escape(header.delimiter)}\r\n]*"
    is_standard = quoting is Quoting.STANDARD
    pattern = r"\\\\" if is_standard else rf"^{text}\\\\{text}$"
    readings = (
        "one (--escapes all, or --escapes quoted for Spark), or two, as in standard CSV (--escapes none)"
        if is_standard
        else "one, as pandas writes it (--escapes all), or two, as Spark does (--escapes quoted)"
    )
    for name, column in zip(table.column_names, table.columns, strict=True):
        if len(indexes := pc.indices_nonzero(pc.match_substring_regex(column.cast(pa.binary()), pattern))):
            raise AmbiguousEscapeError(
                f"the two backslashes in column {name!r} on line {line_numbers[indexes[0].as_py()]} are either "
                f"{readings}: state the option, or exclude the column"
            )


def _check_tsv_escapes(table: pa.Table, line_numbers: np.ndarray, decoded: pa.Table | None = None) -> None:
    """A cell that is the same in `decoded` has no escape."""
    for name, column in zip(table.column_names, table.columns, strict=True):
        is_ambiguous = pc.match_substring_regex(column.cast(pa.binary()), _TSV_ESCAPE_PATTERN)
        if decoded is not None:
            is_ambiguous = pc.and_(is_ambiguous, pc.not_equal(column, decoded[name]))
        if len(indexes := pc.indices_nonzero(is_ambiguous)):
            raise AmbiguousEscapeError(
                f"the backslash in column {name!r} on line {line_numbers[indexes[0].as_py()]} is either an escape, as "
                "ClickHouse, PostgreSQL and MySQL write it (--escapes all), or text (--escapes none): state the "
                "option, or exclude the column"
            )


def _parse_rows(text: bytes | memoryview, header: CsvHeader, names: list[str]) -> pa.Table:
    keys = [str(index) for index in range(len(header.names))]
    keys_by_name = dict(zip(header.names, keys, strict=True))
    selected = [keys_by_name[name] for name in names]
    table = pyarrow.csv.read_csv(
        pa.BufferReader(text or b"\n"),
        pyarrow.csv.ReadOptions(use_threads=False, block_size=len(text) + 1, column_names=keys),
        pyarrow.csv.ParseOptions(delimiter=header.delimiter, newlines_in_values=True),
        pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(keys, pa.string()), include_columns=selected or keys[:1], check_utf8=False
        ),
    )
    if header.has_initial_spaces:
        table = pa.Table.from_arrays([pc.ascii_ltrim(column, " ") for column in table.columns], table.column_names)
    return table.rename_columns(names) if names else table.select([])


class _Block:
    """Buffered text that starts with a row. Rows that start on its first `line_count` lines belong to the block."""

    def __init__(self, content: bytes, is_last: bool, first_line: int, header: CsvHeader, empty_rows: EmptyRows):
        self._content = content
        self._is_last = is_last
        self.first_line = first_line
        self._header = header
        self._delimiter = header.delimiter
        self._field_count = len(header.names)
        self._blank_characters = BLANK_CHARACTERS + header.delimiter
        self._empty_rows = empty_rows
        codes = np.frombuffer(content, np.uint8)
        is_line_end = codes == ord("\n")
        if b"\r" in content:
            is_line_end[:-1] |= (codes[:-1] == ord("\r")) & ~is_line_end[1:]
        is_line_end[-1] |= is_last
        self.offsets = np.concatenate([[0], np.flatnonzero(is_line_end) + 1])
        limit = len(content) - (0 if is_last else _LOOKAHEAD_BYTES)
        self.line_count = int(np.searchsorted(self.offsets[1:], limit, "right"))
        buffers = [None, pa.py_buffer(self.offsets), pa.py_buffer(content)]
        self._lines = pa.Array.from_buffers(pa.large_binary(), self.line_count, buffers)

    def skip_to_line(self, line: int) -> "_Block | None":
        content = self._content[self.offsets[line - self.first_line] :]
        return _Block(content, self._is_last, line, self._header, self._empty_rows) if content else None

    def build_text_block(self) -> TextBlock:
        indexes = pc.indices_nonzero(pc.match_substring_regex(self._lines, build_escape_line_pattern(self._header)))
        return TextBlock(self._content, int(self.offsets[self.line_count]), self.offsets[indexes.to_pylist()].tolist())

    def has_quote(self) -> bool:
        return b'"' in self._content

    def select_row_lines(self, start_lines: pa.ChunkedArray, stop_line: int) -> tuple[pa.Array, np.ndarray]:
        """Return the lines that are whole rows, and their numbers. The rows start on `start_lines`."""
        numbers = convert_to_numpy(start_lines.combine_chunks(), np.dtype(np.int64), 0)
        numbers = numbers[np.diff(numbers, append=stop_line) == 1]
        return self._lines.take(convert_to_arrow(numbers - self.first_line)), numbers

    def may_have_escapes(self) -> bool:
        if self._delimiter == "\t":
            return bool(re.search(rb"\\(?!N)", self._content))
        return bool(re.search(rf'\\["\\{re.escape(self._delimiter)}\r\n]'.encode(), self._content))

    def has_tsv_escape(self) -> bool:
        pattern = _TSV_ESCAPE_PATTERN.encode()
        return self._delimiter == "\t" and bool(re.search(pattern, self._content.replace(rb"\\", b"")))

    def find_backslash_lines(self) -> list[int]:
        indexes: list[int] = pc.indices_nonzero(pc.match_substring(self._lines, "\\")).to_pylist()
        return indexes

    def find_irregular_lines(self) -> list[int]:
        is_irregular = pc.match_substring_regex(self._lines, f"^[{re.escape(self._blank_characters)}]*$")
        if self.has_quote():
            field = f'(?:"(?:[^"]|"")*"|[^"{re.escape(self._delimiter)}]*)'
            pattern = rf"^{field}(?:{re.escape(self._delimiter)}{field})*[\r\n]*$"
            is_irregular = pc.or_(is_irregular, pc.invert(pc.match_substring_regex(self._lines, pattern)))
        indexes: list[int] = pc.indices_nonzero(is_irregular).to_pylist()
        return indexes

    def rewrite_lines(
        self, indexes: list[int], quotings: list[Quoting], has_tsv_escapes: bool
    ) -> tuple[bytes | memoryview, np.ndarray, int]:
        """Return the block with standard quoting in the rows at `indexes`, each row's line, and the next block's."""
        is_row_start = np.ones(self.line_count, bool)
        parts: list[bytes | memoryview] = []
        content, next_line = memoryview(self._content), 0
        for index in indexes:
            if index >= next_line:
                parts.append(content[self.offsets[next_line] : self.offsets[index]])
                fields, line_count = self._parse_row(index, quotings, has_tsv_escapes)
                if fields:
                    row = self._delimiter.join('"' + field.replace('"', '""') + '"' for field in fields)
                    parts.append(f"{row}\n".encode("latin-1"))
                next_line = index + line_count
                is_row_start[index + bool(fields) : next_line] = False
        stop_line = max(next_line, self.line_count)
        rest = content[self.offsets[next_line] : self.offsets[stop_line]]
        return b"".join([*parts, rest]) if parts else rest, self.first_line + np.flatnonzero(is_row_start), stop_line

    @cached_property
    def _text(self) -> str:
        return self._content.decode("latin-1")

    @cached_property
    def _empty_row_limit(self) -> int:
        """The offset from which empty rows are omitted."""
        if self._empty_rows is EmptyRows.OMIT_TRAILING:
            return len(self._content.rstrip(self._blank_characters.encode()))
        return len(self._content) if self._empty_rows is EmptyRows.KEEP else 0

    def _get_line(self, index: int) -> str:
        return self._content[self.offsets[index] : self.offsets[index + 1]].decode("latin-1")

    def _parse_row(self, index: int, quotings: list[Quoting], has_tsv_escapes: bool) -> tuple[list[str], int]:
        """Return the fields of the row that starts on line `index`, or none to omit it, and its number of lines."""
        line = self._get_line(index)
        if not line.strip(self._blank_characters) and line.count('"') % 2 == 0:
            is_row = line.count(self._delimiter) + 1 == self._field_count and line != END_OF_FILE_CHARACTER
            return [""] * self._field_count if is_row and self.offsets[index] < self._empty_row_limit else [], 1
        for quoting in quotings:
            stop = self.offsets[-1 if quoting.allows_line_breaks else index + 1]
            if row := parse_row(self._text, self.offsets[index], stop, self._header, quoting, has_tsv_escapes):
                line_count = int(self.offsets.searchsorted(row[1])) - index
                self._check_unambiguous(index, row[0], line_count)
                return row[0], line_count
        text = line.encode("latin-1").decode(errors="replace").rstrip("\r\n")
        cause = "a field is missing, or has an unquoted delimiter"
        if line.count('"') % 2:
            cause = f"a quote is unbalanced, or a value with line breaks exceeds {_LOOKAHEAD_BYTES // 2**20} MiB"
        raise _FieldCountError(
            f"line {self.first_line + index} does not have the header's {self._field_count} fields, "
            f"separated by {self._delimiter!r}: {cause}: {text[:120]!r}"
        )

    def _check_unambiguous(self, index: int, fields: list[str], line_count: int) -> None:
        """Two stray quotes look like one value with line breaks. It is refused if two of its lines could be rows."""
        if line_count == 1:
            return
        number_count = sum(bool(NUMBER.fullmatch(field)) for field in fields)

        def could_be_row(line: str) -> bool:
            cells = [cell.strip(BLANK_CHARACTERS) for cell in line.split(self._delimiter)]
            count = sum(is_missing_number(cell) or bool(NUMBER.fullmatch(cell)) for cell in cells)
            return len(cells) >= self._field_count and count >= number_count

        if sum(could_be_row(self._get_line(index + offset)) for offset in range(line_count)) > 1:
            first_line = self.first_line + index
            raise InputError(
                f"a quote opens on line {first_line} and closes on line {first_line + line_count - 1}, so these lines "
                "are either one row or several: remove or escape the quotes, or write the table as Parquet"
            )
