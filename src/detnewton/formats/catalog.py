"""What the leader knows of a retrain's snapshots before any worker has answered."""

from collections.abc import Callable
from functools import cached_property

import msgspec

from detnewton.formats.fingerprints import is_sequential
from detnewton.formats.shard_listings import needs_worker_listing
from detnewton.formats.splits import ShardExpectation
from detnewton.model.id_types import StoredIdColumn


class Catalog(msgspec.Struct, frozen=True, kw_only=True, eq=False, dict=True):
    """One snapshot's shards and, where the leader can list them, their files with their versions. Every age is 0."""

    snapshot: str
    shards: list[ShardExpectation]
    """Sorted by name, and their files by path."""
    digest: str
    """Changes with any file's path, size or version, and with the manifest."""
    site_digests: dict[str, str] = {}
    """By `FileEntry.site`: the listing digest of its files."""
    change_digests: dict[str, str] = {}
    """The same with the change times. A worker that finds these in the root's path reads the leader's storage."""
    block_lists: dict[str, str] = {}
    """The manifest's, by fingerprint."""
    table_version: str | None = None
    """Of a table's partition. A compaction then changes only `change_digests`."""
    has_declared_files: bool = False
    """A table's log or the request names the files, so no worker lists a directory."""
    stated_time: int | None = None
    """The `time` of its `_manifest.json`. None if that has none, or if the snapshot's name states the time."""

    @property
    def key(self) -> str:
        """Unlike `digest`, it also differs for files with other change times."""
        return "".join([self.digest, *self.change_digests.values()])

    @cached_property
    def is_listed(self) -> bool:
        """Whether the leader has listed the files of every shard."""
        return all(shard.files for shard in self.shards)

    @cached_property
    def has_exact_sizes(self) -> bool:
        return not any(shard.is_upper_bound for shard in self.shards)

    @cached_property
    def shards_by_name(self) -> dict[str, ShardExpectation]:
        return {shard.shard: shard for shard in self.shards}

    @cached_property
    def has_sequential_fingerprints(self) -> bool:
        return any(is_sequential(item) for shard in self.shards for item in (shard.file_fingerprints or {}).values())

    @cached_property
    def worker_shards(self) -> list[str]:
        """Those whose files only their designated workers can list."""
        return [shard.shard for shard in self.shards if needs_worker_listing(shard)]


class Window(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    catalogs: list[Catalog]
    """Newest first."""
    feature_names: list[str] | None = None
    """Of the newest snapshot, in file order. None if the leader could not read them, so that the workers must."""
    unselected_names: list[str] | None = None
    """The newest snapshot's other columns, as `fold_column_name` names them. None if `feature_names` is."""
    stored_id_columns: list[StoredIdColumn] | None = None
    """The types of the newest snapshot's columns of ids. None if `feature_names` is."""
    row_group_byte_count: int = 0
    """Of the newest snapshot's largest splittable file, or 0 if it is unknown."""
    site_readers: dict[str, tuple[str, ...]] = {}
    """`snapshots.site_readers`"""
    find_site: Callable[[str], str] = lambda path: ""
    """Returns the `FileEntry.site` of a file that only a producer's manifest names."""
