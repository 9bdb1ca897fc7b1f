"""Rules for the names of snapshots, shards and data files. This module does not import pyarrow."""

import enum
import re

from detnewton.errors import InputError

SUCCESS_MARKER = "_SUCCESS"
"""The file that marks a snapshot as complete, unless the schedule names another."""


class FileFormat(enum.Enum):
    PARQUET = enum.auto()
    ARROW = enum.auto()
    CSV = enum.auto()


_FORMATS = {
    **dict.fromkeys(("parquet", "parq", "pq"), FileFormat.PARQUET),
    **dict.fromkeys(("arrow", "arrows", "feather", "ipc"), FileFormat.ARROW),
    **dict.fromkeys(("csv", "tsv"), FileFormat.CSV),
}
# Unsupported compression is listed too: such a file must cause an error, not be left out of the snapshot unnoticed.
_DATA_FILE_NAME = re.compile(
    rf"(.+?)\.({'|'.join(_FORMATS)})(?:\.(?:gz|gzip|bz2|zst|zstd|lz4|snappy|br|xz|zip))?", re.IGNORECASE
)
# Hive and Trino write Parquet files with no suffix, such as 000000_0.
_SUFFIXLESS_PARQUET_NAME = re.compile(r"(\d+_\d+|part-)[^.]*")
_MAX_NAME_BYTES = 240


def validate_name(kind: str, name: str) -> None:
    """Raise `InputError` unless `name` is one visible path component. `kind` is "snapshot" or "shard"."""
    if not name or is_hidden(name) or re.search(r"[/\\\x00-\x1f\ud800-\udfff]", name):
        raise InputError(
            f"invalid {kind} name {name[:_MAX_NAME_BYTES]!r}: it must be non-empty, must not start with '.' or '_', "
            "and must not contain a path separator or a control character"
        )
    if len(name.encode()) > _MAX_NAME_BYTES:
        raise InputError(f"invalid {kind} name {name[:40]!r}...: it is longer than {_MAX_NAME_BYTES} bytes")


def parse_file_name(name: str) -> tuple[str, FileFormat | None]:
    """Return the name without its format suffix, which is the shard's name, and the format if it is a data file."""
    if match := _DATA_FILE_NAME.fullmatch(name):
        return match[1], _FORMATS[match[2].casefold()]
    return name, FileFormat.PARQUET if _SUFFIXLESS_PARQUET_NAME.fullmatch(name) else None


def is_hidden(name: str) -> bool:
    """Return whether `name` is a marker or temporary entry, such as `_SUCCESS` or `.part-0.crc`."""
    return name.startswith((".", "_"))
