"""Reads the cluster version from the database of a stopped etcd member, which is a bbolt file.

The file starts with two meta pages, and the one with the greater transaction number names the root of a B+ tree of
buckets. An element of a page locates its key, which its value follows, relative to the element's own offset.
"""

import struct
from pathlib import Path

from detnewton.storage.consensus.etcd.versions import parse_cluster_version

_PAGE_HEADER = struct.Struct("<8xHH4x")
_META_PAGE = struct.Struct("<24xI4xQ24xQ")
_BRANCH_ELEMENT = struct.Struct("<IIQ")
_LEAF_ELEMENT = struct.Struct("<4xIII")
_BUCKET_HEADER = struct.Struct("<Q8x")
_BRANCH_FLAG = 1


def read_cluster_version(data_directory: Path) -> int | None:
    """Return None if the database has no version or is unreadable. etcd itself reports a corrupt database."""
    try:
        data = (data_directory / "member" / "snap" / "db").read_bytes()
        page_size = _META_PAGE.unpack_from(data)[0]
        _, root_page, _ = max((_META_PAGE.unpack_from(data, start) for start in (0, page_size)), key=lambda m: m[2])
        bucket_offset, _ = _find_value(data, page_size, root_page * page_size, b"cluster")
        # A bucket with one short key has no page of its own: its leaf follows its header.
        start, end = _find_value(data, page_size, bucket_offset + _BUCKET_HEADER.size, b"clusterVersion")
        return parse_cluster_version(data[start:end].decode())
    except (OSError, struct.error, KeyError, ValueError, OverflowError, RecursionError):
        return None


def _find_value(data: bytes, page_size: int, page_offset: int, key: bytes) -> tuple[int, int]:
    """Return the start and end offsets of the value of `key` in the tree at `page_offset`. Raises `KeyError`."""
    flags, element_count = _PAGE_HEADER.unpack_from(data, page_offset)
    for index in reversed(range(element_count)):
        offset = page_offset + _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
        if flags & _BRANCH_FLAG:
            key_offset, key_size, child_page = _BRANCH_ELEMENT.unpack_from(data, offset)
            if data[offset + key_offset : offset + key_offset + key_size] <= key:
                return _find_value(data, page_size, child_page * page_size, key)
        else:
            key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(data, offset)
            value_offset = offset + key_offset + key_size
            if data[offset + key_offset : value_offset] == key:
                return value_offset, value_offset + value_size
    raise KeyError(key)
