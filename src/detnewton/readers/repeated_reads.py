"""Confirms what was read from an object store where no checksum can, because one response may be corrupt."""

from collections.abc import Callable
from typing import TypeVar

from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.parquet.byte_ranges import clear_footer_cache
from detnewton.readers.stores.data_file import DataFile

Result = TypeVar("Result")

MAX_READ_COUNT = 3


def read_until_confirmed(file: DataFile, read: Callable[[], Result]) -> Result:
    """Return a result that two calls of `read` have given. A local `file` is read once, due to the page cache."""
    results = [read()]
    if file.is_local:
        return results[0]
    while len(results) < MAX_READ_COUNT:
        clear_footer_cache()
        if (result := read()) in results:
            return result
        results.append(result)
    raise DataUnavailableError(f"file {file.path}: each of {MAX_READ_COUNT} reads has returned other bytes")
