"""Detects a part of a Spark export that was cut within a line, where the rest of that line is still a valid row."""

import posixpath
import re

from detnewton.errors import InputError
from detnewton.readers.names import SPARK_JOB_ID, get_codec
from detnewton.readers.stores.data_file import DataFile

_SPARK_PART_NAME = re.compile(rf"part-(?:[mr]-)?[0-9]+.*{SPARK_JOB_ID}")
_TRAILER_BYTES = b"\0 \t\x1a"
"""They may follow the last line break: the null bytes of UTF-16 and UTF-32, blanks, and Ctrl-Z."""
_MAX_TRAILER_LENGTH = 4096


def check_last_line(file: DataFile) -> None:
    """Raise `InputError` if a part with Spark's name lacks the final line break. Codecs and checksums detect a cut."""
    name = posixpath.basename(file.path)
    if not _SPARK_PART_NAME.match(name) or get_codec(name) or file.observer.checksums or not file.size:
        return
    start = max(file.size - _MAX_TRAILER_LENGTH, 0)
    blocks = [file.head[start:]] if len(file.head) == file.size else file.read_blocks(start, file.size)
    if not b"".join(blocks).rstrip(_TRAILER_BYTES).endswith((b"\n", b"\r")):
        raise InputError(
            "its last line has no line break, unlike that of a complete part of a Spark job, so it was truncated: "
            "restore it or, if it is complete, append a line break"
        )
