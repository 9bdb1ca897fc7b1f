"""The stored form of a snapshot's splits, which checkpoints name by digest."""

import msgspec

from detnewton.formats.splits import Split, SplitSize, SplitSummary


class ShardRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    age: int
    shard: str
    size: SplitSize
    is_upper_bound: bool
    fingerprint: str
    is_listed: bool
    """The leader listed its files. Otherwise a producer's manifest or `lister` has named them."""
    lister: str = ""
    """The designated worker that listed its files, if any."""
    packed_shards: tuple[str, ...] = ()
    """Further shards of one file each, which its only split packs. `size` includes theirs."""

    @property
    def names(self) -> tuple[str, ...]:
        return self.shard, *self.packed_shards


class SplitRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    shard_index: int
    split: Split | None
    """None in a placeholder, which stands for the files of the shard that are not known yet."""
    size: SplitSize = SplitSize()
    summary: SplitSummary | None = None
    worker: str = ""
    site: str = ""
    """`worker` and `site` are those of the first load report, which is `summary`."""
    is_retired: bool = False
    """Only in a table that a checkpoint holds itself: a record that a later one has replaced."""


class StoredSplitTable(msgspec.Struct, frozen=True):
    shards: list[ShardRecord]
    splits: list[SplitRecord]
    catalog_key: str = ""
    columns_digest: str = ""
    """`catalog_key` and `columns_digest` are as in `SnapshotTable`, and empty in release 0.4.0 or earlier."""
