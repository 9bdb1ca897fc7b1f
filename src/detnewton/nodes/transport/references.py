"""The reference blobs that a node holds."""

from collections import OrderedDict

MAX_REFERENCE_COUNT = 4
"""Models that alternate have one reference each."""


class ReferenceCache(OrderedDict[str, bytes]):
    """By digest, least recently used first."""

    requested_digest: str | None = None
    """Of the current request. It is never evicted."""

    def set_requested_digest(self, digest: str | None) -> None:
        self.requested_digest = digest
        if digest and digest in self:
            self.move_to_end(digest)

    def add_blob(self, digest: str, blob: bytes) -> str | None:
        """Return the digest that was evicted, if any."""
        self[digest] = blob
        self.move_to_end(digest)
        if len(self) <= MAX_REFERENCE_COUNT:
            return None
        evicted_digest = next(key for key in self if key != self.requested_digest)
        del self[evicted_digest]
        return evicted_digest
