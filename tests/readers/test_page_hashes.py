"""The hashes of a file's pages do not depend on how it is read, and cover every byte that a reader received."""

import itertools

import numpy as np
import pytest
import xxhash

from detnewton.formats.block_lists import HASH_PAGE_BYTES, HashBlock
from detnewton.readers.stores.page_hashes import PageHashes


def compute_documented_fingerprint(content):
    pages = (content[start : start + 16384] for start in range(0, len(content), 16384))
    page_hashes = b"".join(xxhash.xxh3_64_intdigest(page).to_bytes(8, "little") for page in pages)
    return f"paged:{len(content)}:{xxhash.xxh3_64_hexdigest(page_hashes)}"


def add_missing_bytes(hashes, content):
    for start, stop in hashes.list_missing_ranges([hashes.pages]):
        hashes.add_bytes(start, memoryview(content)[start:stop])


@pytest.mark.parametrize("byte_count", [0, 1, HASH_PAGE_BYTES, 3 * HASH_PAGE_BYTES, 7 * HASH_PAGE_BYTES + 5])
def test_disjoint_reads_in_any_order_give_the_documented_fingerprint(byte_count):
    generator = np.random.default_rng(byte_count)
    for cut_count in range(30):
        content, hashes = generator.bytes(byte_count), PageHashes(byte_count)
        bounds = sorted([0, byte_count, *generator.integers(0, byte_count + 1, cut_count)])
        for start, stop in generator.permutation(list(itertools.pairwise(bounds))).tolist():
            hashes.add_bytes(start, memoryview(content)[start:stop])
        assert not hashes.list_missing_ranges([hashes.pages]) and not hashes.has_conflict
        assert hashes.compute_fingerprint() == compute_documented_fingerprint(content)


def test_one_wrong_byte_in_any_of_many_overlapping_reads_is_detected():
    generator = np.random.default_rng(0)
    content = generator.bytes(4 * HASH_PAGE_BYTES + 100)
    for trial in range(450):
        hashes, wrong_index = PageHashes(len(content)), trial % 9
        for index in range(8):
            start = int(generator.integers(len(content)))
            buffer = bytearray(content[start : start + int(2 ** generator.uniform(0, 16))])
            buffer[generator.integers(len(buffer))] ^= index == wrong_index
            hashes.add_bytes(start, memoryview(buffer))
        add_missing_bytes(hashes, content)
        is_matching = not hashes.has_conflict and hashes.compute_fingerprint() == compute_documented_fingerprint(
            content
        )
        assert is_matching == (wrong_index == 8)


def test_shared_page_needs_only_one_block_and_an_unlisted_page_has_none():
    blocks, hashes = [HashBlock(range(4), "a"), HashBlock(range(3, 8), "b")], PageHashes(10 * HASH_PAGE_BYTES)
    hashes.add_bytes(3 * HASH_PAGE_BYTES + 1, memoryview(bytes(2 * HASH_PAGE_BYTES)))
    assert hashes.find_used_blocks(blocks) == blocks[1:]
    hashes.add_bytes(9 * HASH_PAGE_BYTES, memoryview(b"x"))
    assert hashes.find_used_blocks(blocks) is None
