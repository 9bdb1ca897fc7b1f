"""The text of fingerprints.

Two kinds cover every byte of a file:

- `paged:BYTES:HASH`, where the hash is that of the hashes of its pages, which can be read in any order.
- The sequential `BYTES:HASH`, in a manifest of format version 2 or 3. It takes a read of its own.

The other two may omit bytes, so they can reject a copy, but never verify one:

- `sampled:BYTES:HASH[:LABEL_NAME_HASH:LABEL_HASH]`, of a large Parquet file in a manifest of format version 1 or 2.
- `shard:HASH:LISTING_DIGEST`, on the first file of a shard whose manifest has no fingerprint for each file.
"""

from collections.abc import Iterable

import xxhash

PAGED_PREFIX = "paged:"
SAMPLED_PREFIX = "sampled:"
SHARD_PREFIX = "shard:"


def format_fingerprint(byte_count: int, content_hash: str, label: str = "", label_hash: str = "") -> str:
    suffix = f":{xxhash.xxh32_hexdigest(label.encode())}:{label_hash}" if label_hash else ""
    return f"{byte_count}:{content_hash}{suffix}"


def get_byte_count(fingerprint: str) -> int:
    return int(fingerprint.removeprefix(PAGED_PREFIX).removeprefix(SAMPLED_PREFIX).partition(":")[0])


def is_sequential(fingerprint: str) -> bool:
    return fingerprint[:1].isdigit()


def has_same_samples(first: str, second: str) -> bool:
    """The label hashes are compared only if they are of the same column: a manifest may name another."""
    first_fields, second_fields = (item.removeprefix(SAMPLED_PREFIX).split(":") for item in (first, second))
    has_other_label = first_fields[2:3] != second_fields[2:3]
    return first_fields == second_fields or (first_fields[:2] == second_fields[:2] and has_other_label)


def combine_fingerprints(fingerprints: Iterable[str]) -> int:
    """Return a nonzero digest of the fingerprints of a split's files."""
    return xxhash.xxh3_64_intdigest(" ".join(fingerprints).encode()) | 1
