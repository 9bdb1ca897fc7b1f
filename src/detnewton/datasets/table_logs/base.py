"""One version of a table, and the snapshot names that select its partitions."""

import re
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import quote

from detnewton.datasets.partitions import PartitionFilter, parse_partition_values
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.splits import FileMetadata, PartitionValue
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.data_file import FileStore
from detnewton.readers.stores.locations import resolve_uri

WHOLE_TABLE = "all"
"""The name of the snapshot that has every partition."""

Partition = Mapping[str, PartitionValue]


class PartitionSelection(NamedTuple):
    values: Partition
    """The text of a snapshot's name, in which an integer may have leading zeros."""
    can_match: PartitionFilter | None = None

    def may_contain(self, values: Partition, temporal_keys: tuple[str, ...]) -> bool:
        """`values` may lack keys."""

        def is_equal(value: PartitionValue, text: PartitionValue) -> bool:
            if isinstance(value, bool):
                return str(value).lower() == text
            return value == text or (isinstance(value, int | float) and str(value).zfill(len(str(text))) == text)

        if not all(is_equal(values[key], text) for key, text in self.values.items() if key in values):
            return False
        return self.can_match is None or self.can_match(
            FileMetadata(tuple(values.items()), temporal_keys=temporal_keys)
        )


class LoggedFile(NamedTuple):
    path: str
    """As `FileEntry.path`."""
    byte_count: int
    row_count: int | None
    """Without deleted rows. None if the log has no statistics."""
    metadata: FileMetadata


class TableLog(ABC):
    """Every method blocks."""

    version: str
    """A Delta version or an Iceberg snapshot id."""
    partition_keys: list[str]

    @abstractmethod
    def list_files(self, selection: PartitionSelection) -> list[LoggedFile]: ...

    @abstractmethod
    def iterate_value_batches(self, keys: list[str]) -> Iterator[set[tuple[PartitionValue, ...]]]:
        """Yield the values of `keys` in the partitions that have files. A later batch has lower values of the first."""

    @abstractmethod
    def list_original_paths(self, selection: PartitionSelection) -> set[str]:
        """Identify the selected files and deletions as they were before any compaction that the log still has."""

    def select_files(self, name: str, can_match: PartitionFilter | None) -> tuple[PartitionSelection, list[LoggedFile]]:
        """Return the snapshot's files that have rows. `can_match` is ignored if it excludes them all."""
        selection = self.parse_snapshot(name)._replace(can_match=can_match)
        with translate_log_errors():
            files = [file for file in self.list_files(selection) if file.row_count != 0]
        return (selection, files) if files or can_match is None else self.select_files(name, None)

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
        raise DataUnavailableError(f"cannot read the table's log: {type(error).__name__}: {error}") from None
