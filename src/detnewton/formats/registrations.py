"""The manifests that designated workers register for shards that neither the root nor a manifest lists."""

import hashlib
import re

import msgspec


class ShardRegistration(msgspec.Struct, frozen=True, array_like=True):
    worker: str
    listing_digest: str
    """`FileInventory.digest`.

    While `worker` lists the same one, its files need not be hashed to know that they are equal.
    """
    fingerprints: dict[str, str]
    """By path, for every file of the shard. Each states the file's byte count and hash."""


class SnapshotRegistration(msgspec.Struct, frozen=True):
    """Registrations that all held at one moment, so that no row is in two of them."""

    snapshot: str
    catalog_digest: str
    """`Catalog.digest`. They do not apply to other shard names, root files or manifests."""
    shards: dict[str, ShardRegistration]


def derive_worker_name(shard: str) -> str:
    """Return the name of the shard's default credential, which is valid and the same in every run."""
    if re.fullmatch(r"\w[\w.=-]{0,99}", shard, re.ASCII):
        return shard
    return f"shard@{hashlib.sha256(shard.encode(errors='surrogateescape')).hexdigest()[:16]}"
