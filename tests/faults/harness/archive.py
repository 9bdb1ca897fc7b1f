"""Reads the replicas' files directly, without the product's code."""

import hashlib
import json
import zlib
from collections.abc import Callable
from dataclasses import dataclass

from tests.faults.harness.decoding import decode_plain


@dataclass(frozen=True)
class StoredRound:
    """A round's record and the blobs that it names, as dictionaries."""

    record: dict
    parent: dict
    parent_reference: dict | None
    result: dict
    result_reference: dict | None
    splits: list[tuple[int, list | None]]
    """By index: the age, and [[0, shard, path, byte_count, ...], part, part_count, packed_files, ...] or None."""
    read_bytes: Callable[[str], bytes] | None = None
    """Returns a blob by its digest."""


class Archive:
    def __init__(self, state_directory):
        self.histories = sorted(state_directory.glob("replicas/*/history"))

    def read_entries(self):
        """Return the distinct intact entries of each version, over all replicas."""
        entries = {}
        for path in (path for history in self.histories for path in history.glob("versions/*")):
            digest, _, data = path.read_bytes().partition(b"\n")
            if hashlib.sha256(data).hexdigest().encode() == digest:
                entries.setdefault(int(path.name), set()).add(data)
        return {version: list(map(json.loads, entries[version])) for version in sorted(entries)}

    def find_copies(self, digest):
        """Return the intact copies of a blob."""
        paths = (history / "blobs" / digest for history in self.histories)
        contents = (path.read_bytes() for path in paths if path.exists())
        return [data for data in contents if hashlib.sha256(data).hexdigest() == digest]

    def read_round(self, record_digest):
        """Raise `LookupError` if no replica has one of the blobs."""
        record = self._read_blob(record_digest)
        parent, result = (self._read_blob(record[key]) for key in ("parent_checkpoint_digest", "checkpoint_digest"))
        references = [self._read_blob(item["optimizer"]["reference_digest"]) for item in (parent, result)]
        tables = [decode_plain(zlib.decompress(self.read_bytes(digest))) for digest in result["table_digests"]]
        splits = [(age, item[1]) for age, table in enumerate(tables) for item in table["splits"]]
        return StoredRound(record, parent, references[0], result, references[1], splits, self.read_bytes)

    def read_rounds(self):
        digests = (entries[0]["record_digest"] for entries in self.read_entries().values())
        return [self.read_round(digest) for digest in digests if digest]

    def _read_blob(self, digest):
        return None if digest is None else decode_plain(self.read_bytes(digest))

    def read_bytes(self, digest):
        if not (copies := self.find_copies(digest)):
            raise LookupError(f"no replica has the blob {digest}")
        return copies[0]
