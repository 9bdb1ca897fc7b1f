"""Looks for columns in the schema of every file, where a sample of the schemas cannot show that none has them."""

import math
import threading
import time
from collections.abc import Callable, Collection, Iterable, Set
from contextlib import suppress
from itertools import takewhile
from typing import NamedTuple

from detnewton.datasets.snapshots import DataFile
from detnewton.formats.settings import DataSettings
from detnewton.model.scoring import fold_column_name
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.tables import open_table

_THREAD_COUNT = 16
_STALL_TIMEOUT_SECONDS = 10.0
"""A search ends once no file has been read for this long."""


class SchemaSearchResult(NamedTuple):
    found_names: set[str]
    is_complete: bool
    """No file has another of the names. False if a file was unreadable, or the search has timed out."""


def search_schemas(
    files: Iterable[DataFile],
    read_names: Callable[[DataFile], Iterable[str]],
    names: Set[str],
    timeout_seconds: float = math.inf,
) -> SchemaSearchResult:
    """Return those of `names` that `read_names` gives for any file. A file that hangs does not block the caller."""
    found_names, has_ended, has_read_all = set[str](), threading.Event(), threading.Event()
    deadline = (progress_time := time.monotonic()) + timeout_seconds

    def search_file(file: DataFile) -> bool:
        nonlocal progress_time
        try:
            found_names.update(names & set(read_names(file)))
        except Exception:  # Loading reports the cause.
            return False
        progress_time = time.monotonic()
        if found_names == names:
            has_ended.set()
        return True

    def search_files() -> None:
        with suppress(Exception):  # `files` may raise one too.
            remaining_files = takewhile(lambda _: not has_ended.is_set(), files)
            if set(map_in_threads(search_file, remaining_files, _THREAD_COUNT)) <= {True} and not has_ended.is_set():
                has_read_all.set()
        has_ended.set()

    if not names:
        return SchemaSearchResult(found_names, True)
    threading.Thread(target=search_files, daemon=True).start()
    while (seconds := min(deadline, progress_time + _STALL_TIMEOUT_SECONDS) - time.monotonic()) > 0:
        if has_ended.wait(seconds):
            break
    has_ended.set()
    is_complete = has_read_all.is_set() or found_names == names
    return SchemaSearchResult(found_names.copy(), is_complete)


def find_unsampled_names(
    files: Iterable[DataFile],
    settings: DataSettings,
    searched_names: Iterable[str],
    sampled_names: Collection[str],
    timeout_seconds: float = math.inf,
) -> list[str]:
    """Return those of `searched_names` that `sampled_names` lacks and a file has, as `fold_column_name` names them."""

    def read_names(file: DataFile) -> Iterable[str]:
        return map(fold_column_name, open_table(file, settings).schema.names)

    names = set(map(fold_column_name, searched_names)).difference(map(fold_column_name, sampled_names))
    return sorted(search_schemas(files, read_names, names, timeout_seconds).found_names)
