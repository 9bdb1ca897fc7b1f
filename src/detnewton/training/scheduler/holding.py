"""What one worker may read of one snapshot."""

from dataclasses import dataclass, field

import numpy as np

from detnewton.training.scheduler.file_table import FileTable

NO_INDICES = np.zeros(0, np.intp)


def _get_no_indices() -> np.ndarray:
    return NO_INDICES


@dataclass(eq=False, slots=True)
class Holding:
    """Every index is that of a file in `files`. A worker's file is in at most one of the arrays and `rejections`."""

    files: FileTable
    indices: np.ndarray | None = None
    """The files that it may load. None if it reads the storage that the leader has listed."""
    is_source: bool = True
    """The worker's reads are checked by the files' versions. If false, they are copies, which content hashes check."""
    file_count: int = 0
    is_marked: bool = False
    """`file_count` and `is_marked` are those of its inventory."""
    pending_indices: np.ndarray = field(default_factory=_get_no_indices)
    """Copies that wait for the leader's hash of the root's file, or for this worker's `FingerprintReport`."""
    unhashed_indices: np.ndarray = field(default_factory=_get_no_indices)
    """Copies whose hashes their designated worker has not reported."""
    rejections: dict[int, str] = field(default_factory=dict)
    """The cause for each file that differs or cannot be read."""
    stalled_indices: list[int] = field(default_factory=list)
    """The file indices of `rejections` that last only until a stalled read returns."""
    unlisted_shards: set[str] = field(default_factory=set)
    """The shards without a source of which it has files."""
    needs_reseal: bool = False
    """The worker is a designated one, and has the marker and a file or a version that the seal lacks."""

    @property
    def has_unusable_files(self) -> bool:
        return self.indices is not None and len(self.indices) < self.file_count

    @property
    def is_empty(self) -> bool:
        """Whether its own disk has no file of the snapshot."""
        return self.indices is not None and not self.file_count

    def reject_file(self, index: int, cause: str, is_stalled: bool = False) -> None:
        """The first cause for a file stands."""
        if index not in self.rejections:
            self.rejections[index] = cause
            self.stalled_indices += [index] * is_stalled

    def count_bytes(self) -> int:
        return 0 if self.indices is None else int(self.files.byte_counts[self.indices].sum())

    def has_any_path(self, paths: list[str]) -> bool:
        return self.indices is None or bool(np.isin(self.files.find_indices(paths), self.indices).any())
