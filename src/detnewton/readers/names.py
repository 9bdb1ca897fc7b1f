"""Rules for the names of snapshots, shards and data files. This module does not import pyarrow."""

import enum
import heapq
import re
from collections.abc import Iterable
from itertools import chain, pairwise
from typing import AnyStr

from detnewton.errors import InputError

SUCCESS_MARKER = "_SUCCESS"
"""The file that marks a snapshot as complete, unless the schedule names another."""
MANIFEST_FILE_NAME = "_manifest.json"
SPARK_JOB_ID = r"-[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}"
"""A pattern for what follows the task's number in the name of a part."""


class FileFormat(enum.Enum):
    PARQUET = enum.auto()
    ARROW = enum.auto()
    CSV = enum.auto()
    UNKNOWN = enum.auto()
    """The file may hold rows, so it belongs to a shard, but opening it is an error."""


_FORMATS = {
    **dict.fromkeys(("parquet", "parq", "pq"), FileFormat.PARQUET),
    **dict.fromkeys(("arrow", "arrows", "feather", "ipc"), FileFormat.ARROW),
    **dict.fromkeys(("csv", "tsv", "txt"), FileFormat.CSV),
}
_CODECS = {"gz": "gzip", "gzip": "gzip", "bz2": "bz2", "zst": "zstd", "zstd": "zstd", "lz4": "lz4"}
_COMPRESSION_SUFFIXES = {*_CODECS, "snappy", "br", "xz", "zip", "lzo", "deflate"}
# Hive, Trino and Spark write Parquet files with no format suffix, such as 000000_0 and part-00000-UUID.c000.
_SUFFIXLESS_PARQUET_NAME = re.compile(r"(\d+_\d+|part-)[^.]*(\.c\d+)?")
_PART_NAME = re.compile(
    r"(\d+_\d+|part-)[^.]*(\.c\d+)?"  # Hive, Trino, Athena, Spark, Hadoop and Flink.
    r"|[^.]*([-_]\d+|\d{3})"  # A counter, as of Redshift, BigQuery, Beam and Snowflake.
    r"|[^.]*[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}[^.]*"  # A UUID, as of Firehose.
)
_AUXILIARY_FILE_NAME = re.compile(
    r"(readme|license|licence|notice|notes|changelog|requirements|(md5|sha\d+)sums)(\.txt)?|makefile|thumbs\.db"
    r"|desktop\.ini|.*_\$folder\$"
    r"|.*\.(md|rst|html|pdf|png|jpe?g|svg|py|pyc|ipynb|r|scala|sh|sql|ya?ml|toml|crc|md5|sha\d+|onnx|skops)",
    re.IGNORECASE,
)
_STAGING_NAME = re.compile(
    r"_temporary|_tmp\..+|__magic.*|\.(spark|hive)-staging.*|\.emrfs_staging.*|\.distcp\.tmp\..+|\..+\.inprogress.*"
    r"|\.~tmp~"
)
"""Where Hadoop, Spark, Hive, EMRFS, DistCp, Flink and `rsync --delay-updates` keep what they have not committed yet."""
_RSYNC_TEMPORARY_NAME = re.compile(
    r"\.(?P<target>.+)\.(?!(?i:backup|digest|md5sum|sha\d{3}|crc32c|blake[23]|xxh128|xxhash))[A-Za-z0-9]{6}"
)
"""The last six characters are random. Suffixes of backups and checksums with that length are excluded."""
_TOOL_DIRECTORY_NAME = re.compile(
    r"\..*|__magic.*|_dyn\d.*|_(.*[-_.])?"
    r"(temporary|temp|tmp|staging|scratch|started|committed|checkpoints?|logs|schemas?|trash)([-_.\d].*)?",
    re.IGNORECASE,
)
_VISIBLE_COMPONENT = re.compile(r"(?![._])[^/\\\x00-\x1f\ud800-\udfff]+")
_SORT_RUN_LENGTH = 2**15
_MAX_NAME_BYTES = 240


def validate_name(kind: str, name: str) -> None:
    """Raise `InputError` unless a "shard" `name` is one visible path component, or a "snapshot" a path of them."""
    components = name.split("/") if kind == "snapshot" else [name]
    if not all(map(_VISIBLE_COMPONENT.fullmatch, components)):
        subject, separator = ("each path component", "backslash") if kind == "snapshot" else ("it", "path separator")
        raise InputError(
            f"invalid {kind} name {name[:_MAX_NAME_BYTES]!r}: {subject} must be non-empty, must not start with "
            f"'.' or '_', and must not contain a {separator} or a control character"
        )
    if len(name.encode()) > _MAX_NAME_BYTES:
        raise InputError(f"invalid {kind} name {name[:40]!r}...: it is longer than {_MAX_NAME_BYTES} bytes")


def parse_file_name(name: str) -> tuple[str, FileFormat | None]:
    """Return the name without its format suffix, which is the shard's name, and the format if it is a data file."""
    stem, _, suffix = name.rpartition(".")
    if stem and suffix in _FORMATS:
        return stem, _FORMATS[suffix]
    if suffix.casefold() in _COMPRESSION_SUFFIXES:
        stem, _, suffix = stem.rpartition(".")
    if stem and (file_format := _FORMATS.get(suffix.casefold())) is not None:
        return stem, file_format
    return name, FileFormat.PARQUET if _SUFFIXLESS_PARQUET_NAME.fullmatch(name) else None


def get_format(name: str) -> FileFormat:
    return parse_file_name(name)[1] or FileFormat.UNKNOWN


def has_compression_suffix(name: str) -> bool:
    return name.rpartition(".")[2].casefold() in _COMPRESSION_SUFFIXES


def is_part_name(name: str) -> bool:
    """Return whether `name` is that of a numbered part of an export, and does not state the part's format."""
    stem, _, suffix = name.rpartition(".")
    return suffix not in _FORMATS and bool(_PART_NAME.fullmatch(stem if has_compression_suffix(name) else name))


def sort_names(names: list[AnyStr]) -> Iterable[AnyStr]:
    """One sort would hold the GIL throughout, so this merges runs that take about 10 ms each."""
    runs = [sorted(names[start : start + _SORT_RUN_LENGTH]) for start in range(0, len(names), _SORT_RUN_LENGTH)]
    return chain(*runs) if all(first[-1] <= second[0] for first, second in pairwise(runs)) else heapq.merge(*runs)


def get_codec(name: str) -> str | None:
    """Return Arrow's name for the compression that the suffix of `name` states."""
    return _CODECS.get(name.rpartition(".")[2].casefold())


def is_auxiliary(name: str) -> bool:
    """Return whether `name` is that of documentation, code, a checksum or a directory marker, which hold no rows."""
    return bool(_AUXILIARY_FILE_NAME.fullmatch(name))


def is_hidden(name: str) -> bool:
    """Return whether `name` is a marker or temporary entry, such as `_SUCCESS` or `.part-0.crc`."""
    return name.startswith((".", "_"))


def is_listed_directory(name: str) -> bool:
    """Return whether a listing descends into the directory `name`. A partition's key may start with `_`."""
    return not is_hidden(name) or (name.startswith("_") and "=" in name)


def is_staging(name: str) -> bool:
    """Return whether `name` is that of a file or a directory that exists only until its writer has committed."""
    match = _RSYNC_TEMPORARY_NAME.fullmatch(name)
    has_data_target = match and (
        parse_file_name(target := match["target"])[1] or get_codec(target) or is_part_name(target)
    )
    return bool(_STAGING_NAME.fullmatch(name) or has_data_target)


def is_tool_directory(name: str) -> bool:
    """Return whether `name` starts with `.`, or with `_` and a word for temporary files or a job's state."""
    return bool(_TOOL_DIRECTORY_NAME.fullmatch(name))
