"""Detects a part of a CSV export that was cut within a line, where the rest of that line is still a valid row."""

import posixpath
import re
from collections.abc import Iterator
from contextlib import suppress

from detnewton.errors import InputError
from detnewton.readers.names import SPARK_JOB_ID, get_codec
from detnewton.readers.stores.data_file import DataFile

_PART_NAME = re.compile(r"(?P<prefix>part[-_.]?(?:[mr]-)?|.*?(?=[0-9]+[-_]of[-_][0-9]))(?P<index>[0-9]+)(?P<suffix>.*)")
_MAX_CHARACTER_BYTES = 4


def check_last_line(file: DataFile) -> None:
    """Raise `InputError` if a numbered part lacks the final line break that its writer evidently writes.

    Spark ends every line, and an adjacent part shows what another writer does. Codecs and checksums detect a cut.
    """
    directory, name = posixpath.split(file.path)
    match = _PART_NAME.fullmatch(name)
    if not match or get_codec(name) or file.observer.checksums or not file.size or _ends_with_line_break(file):
        return
    if re.search(SPARK_JOB_ID, name) or any(map(_ends_with_line_break, _iterate_adjacent_parts(file, match))):
        raise InputError(
            f"its last line has no line break, unlike that of a complete part in {directory}, so it was truncated: "
            "restore it or, if it is complete, append a line break"
        )


def _ends_with_line_break(file: DataFile) -> bool:
    """In UTF-16 and UTF-32, null bytes may follow it."""
    start = max(file.size - _MAX_CHARACTER_BYTES, 0)
    blocks = [file.head[start:]] if len(file.head) == file.size else file.read_blocks(start, file.size)
    return b"".join(blocks).rstrip(b"\0").endswith((b"\n", b"\r"))


def _iterate_adjacent_parts(file: DataFile, match: re.Match[str]) -> Iterator[DataFile]:
    """A listing for each file would take a time that is quadratic in their number."""
    index, width = int(match["index"]), len(match["index"])
    numbers = (f"{other:0{digits}d}" for other in (index - 1, index + 1, 0, 1) if other >= 0 for digits in (width, 1))
    for number in dict.fromkeys(number for number in numbers if int(number) != index):
        with suppress(PermissionError):  # The credentials may be limited to some objects.
            path = posixpath.join(posixpath.dirname(file.path), match["prefix"] + number + match["suffix"])
            if (other := file.store.find_file(path)) and other.size:
                yield other
