"""The reference blobs that a node holds."""

from collections import OrderedDict

MAX_REFERENCE_COUNT = 4
"""Models that alternate have one reference each."""


class ReferenceCache(OrderedDict[str, bytes]):
    """By digest, least recently used first."""

    def __init__(self) -> None:
        super().__init__()
        self.requested_digests: dict[str, str] = {}
        """By slot: that of its current request, which is never evicted."""
        self._max_request_count = 1
        """The most slots that have had a request at the same time."""

    @property
    def capacity(self) -> int:
        """Each further concurrent slot needs its reference, and the one that replaces it."""
        return MAX_REFERENCE_COUNT + 2 * (self._max_request_count - 1)

    def set_requested_digest(self, digest: str | None, slot: str = "") -> None:
        if digest is None:
            self.requested_digests.pop(slot, None)
            return
        self.requested_digests[slot] = digest
        self._max_request_count = max(self._max_request_count, len(self.requested_digests))
        if digest in self:
            self.move_to_end(digest)

    def add_blob(self, digest: str, blob: bytes) -> None:
        self[digest] = blob
        self.move_to_end(digest)
        if len(self) > self.capacity:
            del self[next(key for key in self if key not in self.requested_digests.values())]
