"""The text of fingerprints, which are content hashes of every byte of a file.

- `paged:BYTES:HASH`, where the hash is that of the hashes of its pages, which can be read in any order.
- The sequential `BYTES:HASH`, in a manifest of format version 2 or 3. It takes a read of its own.
"""

from collections.abc import Iterable

import xxhash

PAGED_PREFIX = "paged:"


def format_fingerprint(byte_count: int, content_hash: str) -> str:
    return f"{byte_count}:{content_hash}"


def get_byte_count(fingerprint: str) -> int:
    return int(fingerprint.removeprefix(PAGED_PREFIX).partition(":")[0])


def is_sequential(fingerprint: str) -> bool:
    return fingerprint[:1].isdigit()


def combine_fingerprints(fingerprints: Iterable[str]) -> int:
    """Return a nonzero digest of the fingerprints of a split's files."""
    return xxhash.xxh3_64_intdigest(" ".join(fingerprints).encode()) | 1
