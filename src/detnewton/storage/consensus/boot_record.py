"""The generation of the membership that this machine has seen in a quorum since it booted.

It is kept in shared memory, so an old data directory, configuration or machine image does not bring back an old one.
"""

import hashlib
import logging
import os
from contextlib import suppress
from pathlib import Path

logger = logging.getLogger(__name__)

RECORD_DIRECTORY = Path("/dev/shm")


class BootRecord:
    def __init__(self, replica_name: str) -> None:
        self._replica_name = replica_name
        self.cluster_id: int | None = None
        """Of the etcd cluster in which this process has had a quorum."""

    def record_quorum(self, cluster_id: int, generation: int) -> None:
        self.cluster_id = cluster_id
        self.record_generation(generation)

    def record_generation(self, generation: int) -> None:
        if self.cluster_id is None:
            return
        path = self._get_path(self.cluster_id)
        try:
            path.unlink(missing_ok=True)  # A failed write must not leave the previous generation.
            with path.open("x") as file:  # Other users can write to the directory, so no link is followed.
                file.write(str(generation))
        except OSError as error:
            logger.warning("cannot write %s, so a restart may wait for an evicted replica: %s", path, error)

    def confirms_generation(self, cluster_id: int, generation: int) -> bool:
        """Return whether this machine shows that the replica has stored no membership after `generation`."""
        if cluster_id == self.cluster_id:
            return True
        path = self._get_path(cluster_id)
        with suppress(OSError, ValueError):
            return path.lstat().st_uid == os.geteuid() and int(path.read_bytes()) <= generation
        return False

    def _get_path(self, cluster_id: int) -> Path:
        name_digest = hashlib.sha256(self._replica_name.encode()).hexdigest()[:16]
        return RECORD_DIRECTORY / f"detnewton-{cluster_id:x}-{name_digest}"
