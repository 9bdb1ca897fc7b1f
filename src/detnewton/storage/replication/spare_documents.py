"""A second copy of the control state on a single replica, which has no peer to repair it from."""

import logging
from collections.abc import Iterator, Mapping, Set
from contextlib import contextmanager, suppress

from detnewton.files import create_directory
from detnewton.storage.blobs.store import BlobDirectory

logger = logging.getLogger(__name__)


class SpareDocuments:
    """A failed write is only logged, because a full disk must not prevent the commits that free it."""

    def __init__(self, blobs: BlobDirectory) -> None:
        self._blobs = blobs

    def read_blob(self, digest: str) -> bytes | None:
        return self._blobs.read_intact_blobs([digest]).get(digest)

    def add_blobs(self, blobs: Mapping[str, bytes]) -> None:
        """Store those of `blobs` durably that are absent or corrupt."""
        with self._log_failure():
            if missing := {digest: [data] for digest, data in blobs.items() if self.read_blob(digest) is None}:
                create_directory(self._blobs.path)
                self._blobs.write_blobs(missing)

    def replace_blobs(self, blobs: Mapping[str, bytes], written_digests: Set[str]) -> None:
        """Keep exactly `blobs`. This process has already passed `written_digests`."""
        with self._log_failure():
            create_directory(self._blobs.path)
            present_digests = self._blobs.list_digests()
            for digest in present_digests - blobs.keys():
                self._blobs.get_path(digest).unlink()
            self.add_blobs({digest: blobs[digest] for digest in blobs.keys() - (written_digests & present_digests)})

    def add_absent_blobs(self, blobs: Mapping[str, bytes], reserved_bytes: int) -> None:
        """Repeat a failed write, unless it would leave less than `reserved_bytes` free. A failure is not logged."""
        with suppress(OSError):
            create_directory(self._blobs.path)
            if absent_digests := blobs.keys() - self._blobs.list_digests():
                self._blobs.check_free_space(sum(len(blobs[digest]) for digest in absent_digests) + reserved_bytes)
                self._blobs.write_blobs({digest: [blobs[digest]] for digest in absent_digests})

    @contextmanager
    def _log_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            logger.warning("cannot keep a second copy of the control state in %s: %s", self._blobs.path, error)
