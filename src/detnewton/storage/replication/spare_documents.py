"""A second copy of the control state on a single replica, which has no peer to repair it from."""

import logging
from collections.abc import Mapping, Set
from pathlib import Path

from detnewton.storage.blobs.store import BlobDirectory

logger = logging.getLogger(__name__)


class SpareDocuments:
    """The files are not synchronized, because no commit depends on them and each read verifies the digest."""

    def __init__(self, path: Path) -> None:
        self._blobs = BlobDirectory(path, path)

    def read_blob(self, digest: str) -> bytes | None:
        return self._blobs.read_intact_blobs([digest]).get(digest)

    def replace_blobs(self, blobs: Mapping[str, bytes], written_digests: Set[str]) -> None:
        """Keep exactly `blobs`. This process has already passed `written_digests`."""
        try:
            self._blobs.path.mkdir(exist_ok=True)
            present_digests = self._blobs.list_digests()
            for digest in present_digests - blobs.keys():
                self._blobs.get_path(digest).unlink()
            for digest in blobs.keys() - (written_digests & present_digests):
                if self.read_blob(digest) is None:
                    self._write_blob(digest, blobs[digest])
        except OSError as error:
            logger.warning("cannot keep a second copy of the control state in %s: %s", self._blobs.path, error)

    def _write_blob(self, digest: str, data: bytes) -> None:
        path = self._blobs.get_path(digest)
        try:
            path.write_bytes(data)
        except OSError:
            path.unlink(missing_ok=True)
            raise
