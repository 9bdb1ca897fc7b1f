"""One version of a table, and the snapshot names that select its partitions."""

import re
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from decimal import Decimal
from typing import Any, NamedTuple
from urllib.parse import quote

from detnewton.datasets.partitions import PartitionFilter, parse_partition_values
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.splits import FileMetadata, PartitionValue
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.data_file import FileStore
from detnewton.readers.stores.locations import resolve_uri
from detnewton.row_filter.values import convert_to_datetime, convert_to_number

WHOLE_TABLE = "all"
"""The name of the snapshot that has every partition."""

Partition = Mapping[str, PartitionValue]


class PartitionSelection(NamedTuple):
    values: Partition
    """The text of a snapshot's name, which may spell a number or a time differently from the log."""
    can_match: PartitionFilter | None = None

    def may_contain(self, values: Partition, temporal_keys: tuple[str, ...]) -> bool:
        """`values` may lack keys."""
        if not self.may_overlap({key: (value, value) for key, value in values.items()}, temporal_keys):
            return False
        return self.can_match is None or self.can_match(
            FileMetadata(tuple(values.items()), temporal_keys=temporal_keys)
        )

    def may_overlap(self, bounds: Mapping[str, tuple[Any, ...]], temporal_keys: tuple[str, ...]) -> bool:
        """`bounds` has the lowest and the highest value of some keys. `can_match` is not applied."""
        texts = self.values.items()
        return all(_is_between(text, bounds[key], key in temporal_keys) for key, text in texts if key in bounds)


def _is_between(text: PartitionValue, bounds: tuple[Any, ...], is_temporal: bool) -> bool:
    """Compare `text` in the type of `bounds`."""
    lower, upper = bounds
    if text is None or lower is None:
        return text is lower
    try:
        if is_temporal:
            return convert_to_datetime(lower) <= convert_to_datetime(text) <= convert_to_datetime(upper)
        if isinstance(lower, bool):
            return text in (str(lower).lower(), str(upper).lower())
        return bool(
            text == str(lower) or lower <= (text if isinstance(lower, str) else convert_to_number(text)) <= upper
        )
    except ValueError:
        return text in bounds


def convert_decimal(value: str | Decimal) -> PartitionValue:
    """Return an equal int64, or a float with the same digits, or else the text."""
    if (number := Decimal(value)) == int(number) and abs(number) < 2**63:
        return int(number)
    return float(number) if Decimal(repr(float(number))) == number else str(value)


class LoggedFile(NamedTuple):
    path: str
    """As `FileEntry.path`."""
    byte_count: int
    row_count: int | None
    """Without deleted rows. None if the log has no statistics."""
    metadata: FileMetadata
    write_time: float
    """The Unix time at which it was written, or an upper bound."""


class TableLog(ABC):
    """Every method blocks."""

    version: str
    """A Delta version or an Iceberg snapshot id."""
    directory: str = ""
    """The table's location, if the log states one."""
    partition_keys: list[str]
    temporal_keys: tuple[str, ...]
    """The partition keys whose values are the texts of dates or times."""
    numeric_keys: tuple[str, ...]

    def _build_metadata(self, values: Partition, column_mapping: bytes, deleted_rows: bytes) -> FileMetadata:
        decimal_keys = tuple(key for key, value in values.items() if key in self.numeric_keys and type(value) is str)
        return FileMetadata(tuple(values.items()), column_mapping, deleted_rows, self.temporal_keys, decimal_keys)

    @abstractmethod
    def list_files(self, selection: PartitionSelection) -> list[LoggedFile]: ...

    @abstractmethod
    def iterate_value_batches(self, keys: list[str]) -> Iterator[set[tuple[PartitionValue, ...]]]:
        """Yield the values of `keys` in the partitions that have files. A later batch has lower values of the first."""

    @abstractmethod
    def list_original_paths(self, selection: PartitionSelection) -> dict[str, float]:
        """Identify the selected files and deletions as they were before any compaction that the log still has.

        Each has its `LoggedFile.write_time`, or 0 if it adds no row.
        """

    def select_files(self, name: str, can_match: PartitionFilter | None) -> tuple[PartitionSelection, list[LoggedFile]]:
        """Return the snapshot's files that have rows. `can_match` is ignored if it excludes them all."""
        selection = self.parse_snapshot(name)._replace(can_match=can_match)
        with translate_log_errors():
            files = [file for file in self.list_files(selection) if file.row_count != 0]
        return (selection, files) if files or can_match is None else self.select_files(name, None)

    def parse_value(self, key: str, text: PartitionValue) -> object:
        """Return the value that a name or a directory spells as `text`, or `text` if it is none of the key's type."""
        with suppress(ValueError):
            if key in self.temporal_keys:
                return convert_to_datetime(text)
            if key in self.numeric_keys:
                return convert_to_number(text)
        return text

    def parse_snapshot(self, name: str) -> PartitionSelection:
        selection = parse_partition_values(f"{name}/")
        if name != WHOLE_TABLE and len(selection.keys() & self.partition_keys) != name.count("/") + 1:
            raise InputError(
                f"snapshot {name!r} is no partition of the table: expected {WHOLE_TABLE!r}, or KEY=VALUE "
                f"components with keys among {self.partition_keys}"
            )
        return PartitionSelection(selection)


def resolve_logged_path(root: str, path: str) -> tuple[FileStore, str]:
    """No request is sent. A file in the bucket of `root` is read with the options of that URI."""
    path = re.sub(r"^s3[an]:", "s3:", re.sub(r"^file:/+", "/", path))
    scheme, separator, key = path.partition("://")
    if path.startswith("/"):
        store, path = resolve_uri(path)
    elif not separator:
        store, directory = resolve_uri(root)
        path = f"{directory}/{path}"
    elif root.startswith(f"{scheme}://") and resolve_uri(root)[1].split("/")[0] == key.split("/")[0]:
        store, path = resolve_uri(root)[0], key
    else:
        store, path = resolve_uri(f"{scheme}://{quote(key, '/@:')}")
    return store, path


@contextmanager
def translate_log_errors() -> Iterator[None]:
    """The libraries and their catalog clients share no exception class."""
    try:
        yield
    except DetnewtonError:
        raise
    except ImportError as error:
        raise InputError(f"a table needs the extra `delta` or `iceberg` (pip install '.[delta]'): {error}") from None
    except Exception as error:
        raise DataUnavailableError(f"cannot read the table's log: {type(error).__name__}: {error}") from error
