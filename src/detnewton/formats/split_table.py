"""The stored form of a retrain's split table, which is part of each checkpoint."""

import msgspec

from detnewton.formats.splits import Split, SplitSize, SplitSummary


class ShardRecord(msgspec.Struct, frozen=True, array_like=True):
    age: int
    shard: str
    size: SplitSize
    is_upper_bound: bool
    fingerprint: str
    is_listed: bool
    """The leader listed its files. Otherwise the workers' inventories supply them."""
    lister: str = ""
    """The worker whose inventory, with the snapshot's marker, completed the list of its files."""


class SplitRecord(msgspec.Struct, frozen=True, array_like=True):
    shard_index: int
    split: Split | None
    """None in a placeholder, which stands for the files of the shard that are not known yet."""
    size: SplitSize = SplitSize()
    summary: SplitSummary | None = None
    worker: str = ""
    site: str = ""
    """`worker` and `site` are those of the first load report, which is `summary`."""
    is_retired: bool = False
    """A placeholder of a shard that is now complete, or a split of a file that has since grown."""


class StoredSplitTable(msgspec.Struct, frozen=True):
    shards: list[ShardRecord]
    splits: list[SplitRecord]
