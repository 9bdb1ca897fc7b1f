"""Records whether a member has received another member's database, in a way that survives a restart.

etcd writes its own database in place, and renames a received one over it. A hard link to the member's own database then
names another file than etcd's path does.
"""

import errno
import filecmp
from contextlib import suppress
from pathlib import Path

from detnewton.errors import DetnewtonError


class DatabaseOrigin:
    def __init__(self, data_directory: Path) -> None:
        self._database_path = data_directory / "member" / "snap" / "db"
        self._link_path = data_directory / "own.db"
        self._candidate_path = data_directory / "candidate.db"

    def is_copy(self) -> bool:
        try:
            return not self._link_path.samefile(self._database_path)
        except FileNotFoundError:
            return False

    def is_own(self) -> bool:
        """Unlike `not is_copy()`, it is False while the database is not tracked."""
        return self._link_path.exists() and not self.is_copy()

    def start_tracking(self) -> None:
        """Treat every later database as a copy. An existing link stays."""
        with suppress(FileExistsError, FileNotFoundError):
            self._create_link(self._link_path)

    def stop_tracking(self) -> None:
        self._link_path.unlink(missing_ok=True)

    def link_candidate(self) -> None:
        """Call before a comparison, because another copy can arrive during it."""
        self._candidate_path.unlink(missing_ok=True)
        self._create_link(self._candidate_path)

    def adopt_candidate(self) -> None:
        """Treat the database of the last `link_candidate` as the member's own."""
        self._candidate_path.replace(self._link_path)
        self._candidate_path.unlink(missing_ok=True)  # A rename between two links to one file keeps both.

    def restore_link(self) -> None:
        """Call while the member is stopped. A move to another disk may have turned the link into an equal file."""
        if self.is_copy() and filecmp.cmp(self._link_path, self._database_path, shallow=False):
            self.link_candidate()
            self.adopt_candidate()

    def _create_link(self, path: Path) -> None:
        try:
            path.hardlink_to(self._database_path)
        except OSError as error:
            if error.errno not in (errno.EPERM, errno.ENOTSUP):
                raise
            raise DetnewtonError(f"{path.parent} must be on a file system with hard links: {error.strerror}") from error
