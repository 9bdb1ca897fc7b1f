"""Discovery of the shards in a data directory, to which snapshots are added while the cluster runs."""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from detnewton.datasets.snapshots import list_shard_files, list_snapshots
from detnewton.errors import DetnewtonError
from detnewton.readers.names import SUCCESS_MARKER

RECENT_SNAPSHOT_COUNT = 2
_TIME_PARTITION_NAME = re.compile(r"\w+=[0-9].*")


class ShardWatcher:
    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._modification_times: dict[str, int] = {}
        self._known_shards: set[str] = set()

    def find_new_shards(self, submitted_snapshots: Iterable[str] = ()) -> dict[str, int]:
        """Return the bytes of each shard that no earlier call returned, sorted by shard.

        Only a retrain shows for certain which level of nested directories is a snapshot, hence `submitted_snapshots`.
        A directory that is being written or removed, or is invalid, is skipped: a retrain on it reports the cause.
        """
        sizes: dict[str, int] = {}
        for snapshot in sorted(self._select_snapshots().union(submitted_snapshots)):
            with contextlib.suppress(DetnewtonError):
                shard_files = list_shard_files(str(self._data_directory / snapshot))
                sizes |= {shard: sum(file.size for file in files) for shard, files in shard_files.items()}
        new_shards = sorted(sizes.keys() - self._known_shards)
        self._known_shards.update(new_shards)
        return {shard: sizes[shard] for shard in new_shards}

    def _select_snapshots(self) -> set[str]:
        """Return the modified snapshots, and the most recent ones: a file in a shard's directory modifies only that."""
        previous_times, times = self._modification_times, {}
        with contextlib.suppress(DetnewtonError, OSError):
            for snapshot in self._iterate_snapshots(list_snapshots(str(self._data_directory))):
                times[snapshot] = os.stat(self._data_directory / snapshot).st_mtime_ns
        self._modification_times = times
        modified = {snapshot for snapshot, time in times.items() if previous_times.get(snapshot) != time}
        return modified.union(sorted(times, key=times.__getitem__)[-RECENT_SNAPSHOT_COUNT:])

    def _iterate_snapshots(self, names: list[str]) -> Iterator[str]:
        """Descend through names such as `dt=2027-03-01/hour=05`, as far as a directory with a marker."""
        for name in names:
            path = self._data_directory / name
            may_nest = _TIME_PARTITION_NAME.fullmatch(path.name) and not (path / SUCCESS_MARKER).exists()
            children = list_snapshots(str(path)) if may_nest else []
            if children and all(map(_TIME_PARTITION_NAME.fullmatch, children)):
                yield from self._iterate_snapshots([f"{name}/{child}" for child in children])
            else:
                yield name
