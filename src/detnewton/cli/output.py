"""Results on standard output, progress on standard error."""

import sys
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

import msgspec


def escape_text(text: str) -> str:
    """Escape control characters other than newlines, so that names from data cannot drive the terminal."""
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() or char == "\n" else repr(char)[1:-1] for char in text)


def escape_line(text: str) -> str:
    """Escape newlines too, so that a name from data cannot start a line of its own."""
    return escape_text(text).replace("\n", "\\n")


def join_lines(lines: Iterable[str]) -> str:
    """Return text with exactly one line for each item of `lines`."""
    return "\n".join(map(escape_line, lines))


def print_progress(text: str) -> None:
    print(escape_line(text), file=sys.stderr, flush=True)


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def print_result(value: object, text: str, *, as_json: bool) -> None:
    if as_json:
        print_json(value)
    else:
        print(escape_text(text))


def format_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    lines = [header, *([escape_line(str(cell)) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
