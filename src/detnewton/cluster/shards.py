"""Discovery of the shards in a data directory, to which snapshots are added while the cluster runs."""

import contextlib
import os
from pathlib import Path

from detnewton.data.snapshots import list_shard_files, list_snapshots
from detnewton.errors import DetnewtonError

RECENT_SNAPSHOT_COUNT = 2


def measure_shards(snapshot_uri: str) -> dict[str, int]:
    """Return the bytes of each shard's files, sorted by shard."""
    shard_files = list_shard_files(snapshot_uri)
    return {shard: sum(file.size for file in files) for shard, files in shard_files.items()}


class ShardWatcher:
    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._modification_times: dict[str, int] = {}
        self._known_shards: set[str] = set()

    def find_new_shards(self) -> dict[str, int]:
        """Return the bytes of each shard that no earlier call returned, sorted by shard.

        A directory that is being written or removed, or is invalid, is skipped: a retrain on it reports the cause.
        """
        sizes: dict[str, int] = {}
        for snapshot in sorted(self._select_snapshots()):
            with contextlib.suppress(DetnewtonError):
                sizes |= measure_shards(str(self._data_directory / snapshot))
        new_shards = sorted(sizes.keys() - self._known_shards)
        self._known_shards.update(new_shards)
        return {shard: sizes[shard] for shard in new_shards}

    def _select_snapshots(self) -> set[str]:
        """Return the modified snapshots, and the most recent ones: a file in a shard's directory modifies only that."""
        previous_times, times = self._modification_times, {}
        with contextlib.suppress(DetnewtonError, OSError):
            for snapshot in list_snapshots(str(self._data_directory)):
                times[snapshot] = os.stat(self._data_directory / snapshot).st_mtime_ns
        self._modification_times = times
        modified = {snapshot for snapshot, time in times.items() if previous_times.get(snapshot) != time}
        return modified.union(sorted(times, key=times.__getitem__)[-RECENT_SNAPSHOT_COUNT:])
