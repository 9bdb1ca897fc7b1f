"""Evidence that a partition without its own marker is complete, under a declared `snapshots.completion`."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from detnewton.readers.names import SPARK_JOB_ID, SUCCESS_MARKER, is_staging
from detnewton.readers.stores.data_file import DataFile, Directory, FileStore

IMPALA_STAGING_NAME = "_impala_insert_staging"
"""Impala leaves this directory behind, empty, when it has committed."""

_HADOOP_STAGING_NAME = "_temporary"
_MARKER_NAME = re.compile(r"_(labels_|job_)?(done|ready|success|final|finished|completed?)", re.IGNORECASE)
_NUMBERED_FILE_NAME = re.compile(r"(?P<prefix>.*?)(?<![0-9])(?P<index>[0-9]+)[-_]of[-_](?P<count>[0-9]+)")
"""As Beam, TensorFlow and Hugging Face write them: `part-00002-of-00008.parquet`."""
_TEMPORARY_AFFIXES = re.compile(r"^(\.|_tmp\.)+|\.crc$")
"""Of a checksum file or an unfinished file."""
_TASK_PREFIX = r"part-(?:[rm]-)?[0-9]{5,}"
_TASK_FILE_NAME = re.compile(rf"{_TASK_PREFIX}(?P<job_suffix>.*{SPARK_JOB_ID}.*)")
"""Only the UUID identifies a job: every MapReduce job has the same names."""
_EMPTY_CHECKSUM_FILE_BYTES = 8
"""A `.crc` file of this size has only its header, so its part had 0 bytes."""
_SPARK_TASK_PREFIX = re.compile(rf"^({_TASK_PREFIX}){SPARK_JOB_ID}")
"""A task's number and its job's UUID. In other writers' names, the UUID may be all that identifies the task."""


class CommittedFiles:
    """A snapshot's visible files, which show whether a staged file is left over from a failed job or task."""

    def __init__(self, store: FileStore, files: Iterable[DataFile]) -> None:
        self._store = store
        self._times_ns = {_normalize_path(file.path): file.modification_time_ns or 0 for file in files}

    def replaces_file(self, parent: str, staged: DataFile) -> bool:
        """Return whether a later run has committed the task output `staged`, of a staging directory in `parent`.

        The times alone do not show it: a job that is killed during its commit may leave only its older files staged.
        """
        components = _normalize_path(staged.path).removeprefix(parent).split("/")
        paths = ("/".join([parent, *components[start:]]) for start in range(len(components)))
        return any(self._times_ns.get(path, 0) > (staged.modification_time_ns or 0) for path in paths)

    def replaces_directory(self, directory: str) -> bool:
        """Return whether the staging directory has files, and a later run has committed each of them."""
        parent, files = directory.rpartition("/")[0], list(_iterate_files(self._store, directory))
        return bool(files) and all(self.replaces_file(parent, file) for file in files)


def has_parent_marker(store: FileStore, directory: str, snapshot: str, marker: str, files: Iterable[DataFile]) -> bool:
    """Return whether a directory above the snapshot's, up to the root, has a `marker` that is as new as its `files`."""
    newest_time_ns = max(file.modification_time_ns or 0 for file in files)
    markers = (store.find_file(f"{parent}/{marker}") for parent, _ in _iterate_parents(directory, snapshot))
    return any(file and (file.modification_time_ns or 0) >= newest_time_ns for file in markers)


def has_custom_marker(entries: Directory, files: Iterable[DataFile]) -> bool:
    """Return whether `entries` has a conventional marker, such as `_DONE`, that is as new as each of `files`."""
    newest_time_ns = max(file.modification_time_ns or 0 for file in files)
    markers = (file for name, file in entries.items() if file and _MARKER_NAME.fullmatch(name))
    return any((file.modification_time_ns or 0) >= newest_time_ns for file in markers)


def is_staged_in_parent(store: FileStore, directory: str, snapshot: str, committed: CommittedFiles) -> bool:
    """Return whether a staging directory above the snapshot's, up to the root, still holds a file of this partition."""
    return any(
        f"/{partition}/" in file.path.removeprefix(parent) and not committed.replaces_file(parent, file)
        for parent, partition in _iterate_parents(directory, snapshot)
        for name in _list_staging_names(store, parent)
        for file in _iterate_files(store, f"{parent}/{name}")
    )


def has_unidentified_job(store: FileStore, directory: str, snapshot: str) -> bool:
    """Return whether a Hadoop job runs above the snapshot, and no staged file shows which partition it writes.

    Commit algorithm 2 moves each task's files at once, so between its tasks such a job has only empty directories.
    """
    for parent, _ in _iterate_parents(directory, snapshot):
        names = _list_staging_names(store, parent)
        files = (file for name in names for file in _iterate_files(store, f"{parent}/{name}"))
        if _HADOOP_STAGING_NAME in names and next(files, None) is None:
            return True
    return False


def describe_numbered_files(snapshot: str, paths: Iterable[str]) -> str | None:
    """Return an error message if the file names state a file count that all directories together do not reach."""
    indices: dict[tuple[str, int], set[int]] = defaultdict(set)
    for path in paths:
        match = _NUMBERED_FILE_NAME.match(path.rpartition("/")[2])
        if match and int(match["index"]) <= int(match["count"]):
            indices[match["prefix"], int(match["count"])].add(int(match["index"]))
    for (prefix, expected_count), present in indices.items():
        if len(present) < expected_count:
            return (
                f"snapshot {snapshot!r} has {len(present)} of the {expected_count} files that the names beginning with "
                f"{prefix!r} state; if it is complete, write its {SUCCESS_MARKER} file"
            )
    return None


def list_orphaned_checksums(directory: Directory) -> list[DataFile]:
    """Return Hadoop's files `.part-*.crc` whose parts are not in `directory`."""
    names = (name for name in directory if name.startswith(".part-") and name.endswith(".crc"))
    return [file for name in names if name[1:].removesuffix(".crc") not in directory and (file := directory[name])]


def check_orphaned_checksums(checksum_files: Iterable[DataFile], files: Iterable[DataFile]) -> None:
    """Raise `FileNotFoundError` if one of `checksum_files` is that of an absent part of a job that wrote `files`.

    Hadoop deletes a part with its checksums, so that part was lost, or has yet to be copied.
    """
    matches = (_TASK_FILE_NAME.fullmatch(file.path.rpartition("/")[2]) for file in files)
    job_suffixes = {match["job_suffix"] for match in matches if match}
    for file in (file for file in checksum_files if file.size > _EMPTY_CHECKSUM_FILE_BYTES):
        name = file.path.rpartition("/")[2][1:].removesuffix(".crc")
        if (match := _TASK_FILE_NAME.fullmatch(name)) and match["job_suffix"] in job_suffixes:
            raise FileNotFoundError(
                f"{file.path} has the checksums of the absent part {name}: restore that part or, if it was deleted "
                "on purpose, delete its checksums too"
            )


def _normalize_path(path: str) -> str:
    directory, _, name = path.rpartition("/")
    name = _SPARK_TASK_PREFIX.sub(r"\1", _TEMPORARY_AFFIXES.sub("", name))
    return f"{directory}/{name}"


def _list_staging_names(store: FileStore, directory: str) -> list[str]:
    names = (name for name, file in store.list_directory(directory).items() if file is None)
    return [name for name in names if is_staging(name) or name == IMPALA_STAGING_NAME]


def _iterate_parents(directory: str, snapshot: str) -> Iterator[tuple[str, str]]:
    """Yield each parent's path, with the snapshot's path relative to it."""
    for depth in range(1, snapshot.count("/") + 2):
        parent, *components = directory.rsplit("/", depth)
        yield parent, "/".join(components)


def _iterate_files(store: FileStore, directory: str) -> Iterator[DataFile]:
    """Yield each file below `directory`. A commit may remove any directory."""
    with suppress(FileNotFoundError):
        for name, file in store.list_directory(directory).items():
            yield from [file] if file else _iterate_files(store, f"{directory}/{name}")
