"""Evidence that a partition without its own marker is complete, under a declared `snapshots.completion`."""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from detnewton.readers.names import is_staging
from detnewton.readers.stores.data_file import DataFile, FileStore

_HADOOP_STAGING_NAME = "_temporary"


def has_parent_marker(store: FileStore, directory: str, snapshot: str, marker: str, files: Iterable[DataFile]) -> bool:
    """Return whether a directory above the snapshot's, up to the root, has a `marker` that is as new as its `files`."""
    newest_time_ns = max(file.modification_time_ns or 0 for file in files)
    markers = (store.find_file(f"{parent}/{marker}") for parent, _ in _iterate_parents(directory, snapshot))
    return any(file and (file.modification_time_ns or 0) >= newest_time_ns for file in markers)


def is_staged_in_parent(store: FileStore, directory: str, snapshot: str) -> bool:
    """Return whether a staging directory above the snapshot's, up to the root, still holds a file of this partition."""
    return any(
        f"/{partition}/" in path
        for parent, partition in _iterate_parents(directory, snapshot)
        for name, file in store.list_directory(parent).items()
        if file is None and is_staging(name)
        for path in _iterate_relative_paths(store, f"{parent}/{name}")
    )


def has_unidentified_job(store: FileStore, directory: str, snapshot: str) -> bool:
    """Return whether a Hadoop job runs above the snapshot, and no staged file shows which partition it writes.

    Commit algorithm 2 moves each task's files at once, so between its tasks such a job has only empty directories.
    """
    for parent, _ in _iterate_parents(directory, snapshot):
        names = [name for name, file in store.list_directory(parent).items() if file is None and is_staging(name)]
        paths = (path for name in names for path in _iterate_relative_paths(store, f"{parent}/{name}"))
        if _HADOOP_STAGING_NAME in names and not any(paths):
            return True
    return False


def _iterate_parents(directory: str, snapshot: str) -> Iterator[tuple[str, str]]:
    """Yield each parent's path, with the snapshot's path relative to it."""
    for depth in range(1, snapshot.count("/") + 2):
        parent, *components = directory.rsplit("/", depth)
        yield parent, "/".join(components)


def _iterate_relative_paths(store: FileStore, directory: str) -> Iterator[str]:
    """Yield the path of each file below `directory`, with a leading slash. A commit may remove any directory."""
    with suppress(FileNotFoundError):
        for name, file in store.list_directory(directory).items():
            paths = [""] if file else _iterate_relative_paths(store, f"{directory}/{name}")
            yield from (f"/{name}{path}" for path in paths)
