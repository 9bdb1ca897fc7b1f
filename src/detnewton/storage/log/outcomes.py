"""The directory `history/outcomes`, which is derived from the entries. All methods block and are thread-safe."""

import logging
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from detnewton.files import create_directory
from detnewton.formats.codec import compute_digest
from detnewton.storage.blobs.files import read_checksummed_file, write_checksummed_files
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.entry import Entry

logger = logging.getLogger(__name__)

_REPUBLICATION_PREFIX = "republished-"


class OutcomeIndex:
    """A file for each finished retrain and each republished version. Until `open_for_writing`, nothing is modified.

    An absent file means that no entry matches only while the names of all files are known. `IndexState` stores their
    checksum, so the entries are scanned only after damage, a crash or an upgrade.
    """

    def __init__(
        self,
        path: Path,
        temporary_directory: Path,
        read_entry: Callable[[int], Entry],
        get_last_version: Callable[[], int],
        append_lock: AbstractContextManager[object],
    ) -> None:
        """`append_lock` is reentrant, and is held while entries are appended."""
        self._path = path
        self._temporary_directory = temporary_directory
        self._read_entry = read_entry
        self._get_last_version = get_last_version
        self._lock = append_lock
        self._scan_lock = threading.Lock()
        self._is_writable = False
        self._has_all_names = False
        self._names: set[str] = set()
        self._names_checksum = 0
        self._damaged_versions: dict[str, int | None] = {}
        """By the name of a corrupt or lost file: its correct content, or None until a scan has determined that."""

    def open_for_writing(self, expected_checksum: int | None, has_entries: bool) -> None:
        create_directory(self._path)
        self._add_names(os.listdir(self._path))
        self._has_all_names = self._names_checksum == expected_checksum or not has_entries
        self._is_writable = True

    def get_names_checksum(self) -> int | None:
        """Return None if a file of unknown name may be lost."""
        return self._names_checksum if self._has_all_names else None

    def get_outcome_path(self, retrain_id: str) -> Path:
        return self._path / compute_digest(retrain_id.encode())

    def get_republication_path(self, source_version: int) -> Path:
        return self._path / f"{_REPUBLICATION_PREFIX}{source_version}"

    def read_final_version(self, retrain_id: str) -> int:
        """Return the newest version that holds an outcome of `retrain_id`, or 0 if there is none."""
        return self._read_version(self.get_outcome_path(retrain_id).name)

    def read_republished_version(self, source_version: int) -> int:
        """Return the first version that republishes `source_version`, or 0 if there is none."""
        return self._read_version(self.get_republication_path(source_version).name)

    def record_entries(self, entries: Iterable[Entry]) -> None:
        """Make the reads cover `entries`. A damaged file is left to `repair_files`."""
        with self._lock:
            self._write_files(self._select_changes(self._collect_versions(entries)))

    def repair_files(self, skips_corrupt_entries: bool = False) -> None:
        """Rebuild the files that are known to be damaged, and those that were lost while the replica was stopped.

        Raises `HistoryUnavailableError` if an entry is corrupt, unless `skips_corrupt_entries`. The damaged files then
        stay so, and the lost ones are rebuilt from the other entries.
        """
        with self._scan_lock:
            if not self._has_all_names or (not skips_corrupt_entries and None in self._damaged_versions.values()):
                self._scan_entries(skips_corrupt_entries)
        with self._lock, suppress(OSError):  # Reads use `_damaged_versions`, and the next call repeats the write.
            self._write_files({name: value for name, value in self._damaged_versions.items() if value is not None})

    def _scan_entries(self, skips_corrupt_entries: bool) -> None:
        """Appends wait only for the entries that were added during the scan."""
        errors: list[CorruptFileError] = []

        def read_entries(versions: range) -> Iterator[Entry]:
            for version in versions:
                try:
                    yield self._read_entry(version)
                except CorruptFileError as error:
                    if not skips_corrupt_entries:
                        raise HistoryUnavailableError(f"a file in {self._path} cannot be rebuilt: {error}") from error
                    errors.append(error)

        last_version = self._get_last_version()
        versions = self._collect_versions(read_entries(range(1, last_version + 1)))
        with self._lock:
            self._collect_versions(read_entries(range(last_version + 1, self._get_last_version() + 1)), versions)
            if not self._has_all_names:
                self._damaged_versions |= (changes := self._select_changes(versions))
                self._add_names(changes)
                self._has_all_names = True
            if not errors:
                unknown_names = [name for name, value in self._damaged_versions.items() if value is None]
                self._damaged_versions |= {name: versions.get(name, 0) for name in unknown_names}

    def _read_version(self, name: str) -> int:
        if self._is_writable and not self._has_all_names:
            self.repair_files(skips_corrupt_entries=True)
        while (version := self._read_file(name)) is None:
            self.repair_files()
        return version

    def _read_file(self, name: str) -> int | None:
        """Return None if the file must be rebuilt. An index that is not writable raises instead."""
        with suppress(KeyError):
            return self._damaged_versions[name]
        is_expected = name in self._names
        try:
            return int(read_checksummed_file(self._path / name))
        except CorruptFileError as error:
            if isinstance(error.__cause__, FileNotFoundError) and not is_expected:
                return 0
            if not self._is_writable:
                raise CorruptFileError(f"{self._path / name} is missing or altered") from error
            logger.warning("repairing from the entries: %s", error)
        with self._lock:
            return self._damaged_versions.setdefault(name, None)

    def _collect_versions(self, entries: Iterable[Entry], versions: dict[str, int] | None = None) -> dict[str, int]:
        """Return the content that `entries`, in ascending order, give each file. `versions` is that of earlier ones."""
        versions = {} if versions is None else versions
        for entry in entries:
            if entry.outcome is not None:
                versions[self.get_outcome_path(entry.retrain_id).name] = entry.version
            if entry.source_version is not None:
                versions.setdefault(self.get_republication_path(entry.source_version).name, entry.version)
        return versions

    def _select_changes(self, versions: Mapping[str, int]) -> dict[str, int]:
        """Return those of `versions` that supersede the content of an intact or a new file."""
        changes: dict[str, int] = {}
        for name, version in versions.items():
            if (stored := self._read_file(name)) is not None:
                is_current = 0 < stored <= version if name.startswith(_REPUBLICATION_PREFIX) else stored >= version
                changes |= {} if is_current else {name: version}
        return changes

    def _write_files(self, versions: Mapping[str, int]) -> None:
        if versions:
            texts = {name: str(version).encode() for name, version in versions.items()}
            contents = {name: (compute_digest(text), text) for name, text in texts.items()}
            create_directory(self._path)
            write_checksummed_files(self._path, contents, self._temporary_directory)
            self._add_names(versions)
            for name in versions:
                self._damaged_versions.pop(name, None)

    def _add_names(self, names: Iterable[str]) -> None:
        for name in set(names) - self._names:
            self._names.add(name)
            self._names_checksum ^= int(compute_digest(os.fsencode(name))[:15], 16)
