"""Content fingerprints that are equal for copies of a shard on different machines.

A file of up to `FULL_HASH_BYTES` is hashed completely. A larger one is represented by its size, its tail (which holds
the Parquet footer, with every column chunk's size and statistics) and evenly spaced samples, so that a coordinator
does not read terabytes to identify a snapshot. The hash detects accidents; it is not cryptographic. The
revision notices what the samples miss, but differs between copies.
"""

import xxhash

from detnewton.data.errors import translate_read_errors
from detnewton.data.snapshots import DataFile

FULL_HASH_BYTES = 64 * 2**20
_TAIL_BYTES = 4 * 2**20
_SAMPLE_COUNT = 32
_SAMPLE_BYTES = 64 * 2**10


def compute_fingerprint(files: list[DataFile]) -> str:
    digest = xxhash.xxh3_128()
    for file in files:
        with translate_read_errors(f"file {file.path}"):
            digest.update(file.size.to_bytes(8, "little"))
            for start, byte_count in _select_ranges(file.size):
                for block in file.read_blocks(start, start + byte_count):
                    digest.update(block)
    return digest.hexdigest()


def compute_revision(files: list[DataFile]) -> str:
    """Return a hash of the modification times of the sampled files, or "" if the fingerprint covers every byte."""
    times = [file.modification_time_ns for file in files if file.size > FULL_HASH_BYTES]
    return xxhash.xxh3_64_hexdigest(str(times).encode()) if times else ""


def _select_ranges(size: int) -> list[tuple[int, int]]:
    is_sampled = size > FULL_HASH_BYTES
    tail_start = size - _TAIL_BYTES if is_sampled else 0
    samples = [(tail_start * index // _SAMPLE_COUNT, _SAMPLE_BYTES) for index in range(_SAMPLE_COUNT) if is_sampled]
    return [*samples, (tail_start, size - tail_start)] if size else []
