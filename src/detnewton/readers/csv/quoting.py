"""The ways in which CSV writers quote a field, and the choice of a file's escape character."""

import enum
import re
from collections.abc import Iterable
from functools import cache
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from detnewton.readers.csv.header import CsvHeader

_STANDARD_CONTENT = r'(?:[^"]|"")*'
_BACKSLASH_CONTENT = r'(?:[^"\\]|\\.|"")*'
_LITERAL_BACKSLASH = re.compile(rb"\\(?![Ntnr0Z'])")
"""A writer that escapes backslashes leaves a single one only for a null, a control character or an apostrophe."""
_LITERAL_TSV_BACKSLASH = re.compile(rb"\\(?![Ntnr0Z'bfv])")
_TSV_ESCAPES = {"t": "\t", "n": "\n", "r": "\r", "0": "\0", "b": "\b", "f": "\f", "v": "\v", "'": "'"}
"""Of ClickHouse, PostgreSQL and MySQL, by the character after the backslash. They apply only between tabs."""


class Quoting(enum.Enum):
    """A row is parsed with the first member that gives it the header's number of fields."""

    STANDARD = enum.auto()
    BACKSLASH = enum.auto()
    """Spark's default: a backslash escapes a quote or a backslash, inside quotes only."""
    ESCAPED_DELIMITERS = enum.auto()
    """MySQL's and Python's: it also escapes those characters, a delimiter and a line break outside quotes."""
    INITIAL_SPACES = enum.auto()
    STRAY_QUOTES = enum.auto()
    """A quote that does not enclose a field is text. With this member and the later ones, a row has one line."""
    UNQUOTED_DELIMITERS = enum.auto()
    """Every delimiter ends a field."""
    TEXT_AFTER_QUOTE = enum.auto()

    @property
    def allows_line_breaks(self) -> bool:
        return self.value < Quoting.STRAY_QUOTES.value


class FileQuoting(NamedTuple):
    quoting: Quoting
    """Each row is parsed with it first."""
    has_ambiguous_pairs: bool = False
    """Two backslashes that `quoting` keeps may also be one that is escaped. So may the `\\t` of a TSV file."""
    has_tsv_escapes: bool = False
    """`_TSV_ESCAPES` are decoded. Only the option `escapes` shows this, because a Windows path looks the same."""


STATED_QUOTINGS = {"none": Quoting.STANDARD, "quoted": Quoting.BACKSLASH, "all": Quoting.ESCAPED_DELIMITERS}
"""By `CsvDialect.escapes`."""


@cache
def _compile_patterns(
    quoting: Quoting, delimiter: str, has_initial_spaces: bool
) -> tuple[re.Pattern[str], re.Pattern[str]]:
    """Return the pattern of a field with its terminator, and that of an escape sequence inside quotes."""
    separators = rf"{re.escape(delimiter)}\r\n"
    quoted, unquoted = f'"({_STANDARD_CONTENT}+)"', f'(?!")([^{separators}]*+)'
    escape = '"(")'
    if quoting in (Quoting.BACKSLASH, Quoting.ESCAPED_DELIMITERS):
        quoted, escape = f'"({_BACKSLASH_CONTENT}+)"', rf'(?:\\|"(?="))(["\\{separators}])'
    if quoting is Quoting.ESCAPED_DELIMITERS:
        unquoted = rf'(?!")((?:[^\\{separators}]|\\.)*+)'
    if quoting is Quoting.UNQUOTED_DELIMITERS:
        quoted = f'"((?:[^"{separators}]|"")*+)"'
    if not quoting.allows_line_breaks:
        unquoted = f"([^{separators}]*+)"
    field = f"(?:{quoted})?{unquoted}" if quoting is Quoting.TEXT_AFTER_QUOTE else f"(?:{quoted}|{unquoted})"
    spaces = " *+" * (delimiter != " " and (has_initial_spaces or quoting is Quoting.INITIAL_SPACES))
    return re.compile(rf"{spaces}{field}({re.escape(delimiter)}|\r\n?|\n|\Z)", re.DOTALL), re.compile(escape)


def parse_row(
    text: str, start: int, stop: int, header: CsvHeader, quoting: Quoting, has_tsv_escapes: bool = False
) -> tuple[list[str], int] | None:
    """Return the fields of the first row in `text[start:stop]` and its end, or None unless it matches `header`.

    A backslash that escapes nothing is kept, so that the null marker and Windows paths keep their meaning.
    """
    field_pattern, escape_pattern = _compile_patterns(quoting, header.delimiter, header.has_initial_spaces)
    fields: list[str] = []
    while len(fields) < len(header.names) and (match := field_pattern.match(text, start, stop)):
        quoted, unquoted, terminator = match.groups("")
        if has_tsv_escapes or quoting is Quoting.ESCAPED_DELIMITERS:
            unquoted = _remove_escapes(unquoted, header.delimiter, _TSV_ESCAPES if has_tsv_escapes else {})
        fields.append((quoted and escape_pattern.sub(r"\1", quoted)) + unquoted)
        start = match.end()
        if terminator != header.delimiter:
            return (fields, start) if len(fields) == len(header.names) else None
    return None


def _remove_escapes(field: str, delimiter: str, escapes: dict[str, str]) -> str:
    pattern = rf'\\(["\\{re.escape(delimiter)}\r\n{"".join(escapes)}])'
    return re.sub(pattern, lambda match: escapes.get(match[1], match[1]), field)


class TextBlock(NamedTuple):
    content: bytes
    """Its first `byte_count` bytes are whole lines. The next block starts with the rest."""
    byte_count: int
    escape_line_offsets: list[int]
    """Of the lines in which a backslash precedes a quote, a delimiter or a line break that may be outside quotes."""


class _Grammar(NamedTuple):
    """Patterns for both `re` and RE2. They do not count the fields of a row."""

    quoted_content: str
    unquoted_field: str

    def build_pattern(self, header: CsvHeader, *, ends_in_quotes: bool = False) -> str:
        separators, spaces = rf"{re.escape(header.delimiter)}\r\n", " *" * header.has_initial_spaces
        content = self.quoted_content.format(separators)
        field = f'(?:{spaces}"{content}"|{self.unquoted_field.format(separators)})'
        last_field = f'{spaces}"{content}' if ends_in_quotes else field
        return f"(?s)^(?:{field}[{separators}])*{last_field}$"

    def continue_scan(self, lines: bytes, header: CsvHeader, is_in_quotes: bool | None) -> bool | None:
        """Return whether `lines` end inside quotes, or None if they or earlier ones are malformed."""
        if is_in_quotes is None or not (b'"' in lines or b"\\" in lines):
            return is_in_quotes
        buffer = b'"\n' * is_in_quotes + lines
        offsets = pa.py_buffer(bytes(8) + len(buffer).to_bytes(8, "little"))
        text = pa.Array.from_buffers(pa.large_binary(), 1, [None, offsets, pa.py_buffer(buffer)])
        for is_open in False, True:
            if pc.match_substring_regex(text, self.build_pattern(header, ends_in_quotes=is_open))[0].as_py():
                return is_open
        return None


_STANDARD_GRAMMAR = _Grammar(_STANDARD_CONTENT, '[^"{0}]*')
_BACKSLASH_GRAMMAR = _Grammar(_BACKSLASH_CONTENT, '[^"{0}]*')
_NULL_MARKER_GRAMMAR = _Grammar(_BACKSLASH_CONTENT, r'(?:[^"\\{0}]|\\N)*')
_PAIRED_BACKSLASH_GRAMMAR = _Grammar(f"{_BACKSLASH_CONTENT}[{{0}}]{_BACKSLASH_CONTENT}", r'(?:[^"\\{0}]|\\[\\N])*')
"""Python's writer doubles a backslash outside quotes, and quotes only a field with a separator. Spark does neither."""
_ESCAPED_GRAMMAR = _Grammar(_BACKSLASH_CONTENT, r'(?:[^"\\{0}]|\\.)*')
_STRAY_QUOTE_GRAMMAR = _Grammar(_BACKSLASH_CONTENT, r'(?:(?:[^"\\{0}]|\\.)(?:[^\\{0}]|\\.)*)?')


def build_escape_line_pattern(header: CsvHeader) -> str:
    """Return the RE2 pattern of a line for `TextBlock.escape_line_offsets`."""
    delimiter, spaces = re.escape(header.delimiter), " *" * header.has_initial_spaces
    unquoted = rf'(?:[^"\\{delimiter}]|\\.)*'
    return rf'\\[{delimiter}\r\n]|^(?:(?:{spaces}"{_BACKSLASH_CONTENT}"|{unquoted}){delimiter})*{unquoted}\\"'


def detect_quoting(blocks: Iterable[TextBlock], header: CsvHeader) -> FileQuoting:
    """Return the file's use of the backslash: `STANDARD`, unless the file is well formed only with escapes.

    One row cannot decide this: the standard quoting takes an escaped quote for a closing one, and keeps both
    characters of an escaped backslash.
    """
    grammars = _STANDARD_GRAMMAR, _BACKSLASH_GRAMMAR, _NULL_MARKER_GRAMMAR, _PAIRED_BACKSLASH_GRAMMAR
    states: dict[_Grammar, bool | None] = dict.fromkeys(grammars, False)
    is_in_quotes = has_unquoted_escapes = has_literal_backslash = False
    literal_backslash = _LITERAL_TSV_BACKSLASH if header.delimiter == "\t" else _LITERAL_BACKSLASH
    for content, byte_count, offsets in blocks:
        text, scanned_count = content.decode("latin-1") if offsets else "", 0
        standard_state = states[_STANDARD_GRAMMAR]
        has_literal_backslash |= bool(literal_backslash.search(content[:byte_count].replace(rb"\\", b"")))
        for offset in offsets:
            if _needs_unquoted_escapes(text, offset, header):
                lines, scanned_count = content[scanned_count:offset], offset
                is_in_quotes = bool(_STRAY_QUOTE_GRAMMAR.continue_scan(lines, header, is_in_quotes))
                standard_state = _STANDARD_GRAMMAR.continue_scan(lines, header, standard_state)
                if not is_in_quotes:  # Otherwise the line is part of a quoted value.
                    if standard_state is None or not (standard_state or _starts_standard_rows(text, offset, header)):
                        return FileQuoting(Quoting.ESCAPED_DELIMITERS)
                    has_unquoted_escapes = True  # Unless the rest of the file is standard too.
        is_in_quotes = bool(_STRAY_QUOTE_GRAMMAR.continue_scan(content[scanned_count:byte_count], header, is_in_quotes))
        states = {item: item.continue_scan(content[:byte_count], header, state) for item, state in states.items()}
    if has_unquoted_escapes and states[_STANDARD_GRAMMAR] is not False:
        return FileQuoting(Quoting.ESCAPED_DELIMITERS)
    if states[_STANDARD_GRAMMAR] is False or states[_BACKSLASH_GRAMMAR] is not False:
        return FileQuoting(Quoting.STANDARD, has_ambiguous_pairs=not has_literal_backslash)
    may_be_escaped = states[_PAIRED_BACKSLASH_GRAMMAR] is False and states[_NULL_MARKER_GRAMMAR] is not False
    return FileQuoting(Quoting.BACKSLASH, has_ambiguous_pairs=may_be_escaped)


def _starts_standard_rows(text: str, start: int, header: CsvHeader) -> bool:
    """Return whether standard rows cover the lines of the escaped row at `start`. The last one may end after them."""
    row = parse_row(text, start, len(text), header, Quoting.ESCAPED_DELIMITERS)
    stop = start + len(text[start : row[1]].rstrip("\r\n")) if row else start
    while start < stop and (row := parse_row(text, start, len(text), header, Quoting.STANDARD)):
        start = row[1]
    return start >= stop


def _needs_unquoted_escapes(text: str, start: int, header: CsvHeader) -> bool:
    """Return whether the row at `start` is well formed only if a backslash outside quotes is an escape character."""
    if not (row := parse_row(text, start, len(text), header, Quoting.ESCAPED_DELIMITERS)):
        return False
    lines = text[start : row[1]].rstrip("\r\n")

    def is_whole_rows(quoting: Quoting) -> bool:
        offset = 0
        while offset < len(lines) and (other := parse_row(lines, offset, len(lines), header, quoting)):
            offset = other[1]
        return offset == len(lines)

    def is_well_formed(grammar: _Grammar) -> bool:
        return bool(re.fullmatch(grammar.build_pattern(header), lines))

    if not (is_whole_rows(Quoting.STANDARD) or is_whole_rows(Quoting.BACKSLASH)):
        return True
    return is_well_formed(_ESCAPED_GRAMMAR) and not any(map(is_well_formed, (_STANDARD_GRAMMAR, _BACKSLASH_GRAMMAR)))
