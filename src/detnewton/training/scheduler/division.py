"""How files become splits: large ones are divided, and small ones are packed. See journal/decisions/scheduler.md."""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from detnewton.formats.splits import FileEntry, Split
from detnewton.training.scheduler.messages import compute_split_key

_SPLITS_PER_WORKER = 16
"""Enough for a lost worker's share to be spread over its peers."""
_EFFICIENT_BYTES = 64 * 2**20
"""A split of this size amortises its fixed costs. Smaller ones serve only the balance."""
_MAX_TARGET_BYTES = 256 * 2**20
"""The last split of a load has no parallelism, and this size takes under 3 s at 100 MB/s."""
_MAX_SPLITS_PER_WORKER = 64
"""Overrides `_MAX_TARGET_BYTES`, because each allocation and progress report lists all splits of its worker."""
_MIN_SPLIT_BYTES = 64 * 2**10
_MAX_LOAD_RATIO = 1.2
_SIZE_TOLERANCE = 0.01
"""Of a share. Files with equal row counts differ slightly in size, and should be divided alike."""
_MAX_UNEVEN_SHARE = 1 / 3
"""Of a worker's share. A smaller part keeps row groups whole, which can make it up to three times as large."""
_MAX_PACKED_COUNT = 256
_ASSUMED_COPY_COUNT = 2
_PRELOADED_SHARE = 0.3
"""Of a worker's share. It lasts while the leader plans. With two copies, 7.5% of it is loaded twice."""


class Division(NamedTuple):
    share_byte_count: float = math.inf
    """One worker's share of the snapshot. The default divides no file."""
    row_group_byte_count: int = 0
    """0 if it is unknown."""

    def compute_target(self) -> float:
        """Return a split's size. It is a power of 2, so that a new leader mostly finds the splits that are cached."""
        share = self.share_byte_count
        target = max(share / _SPLITS_PER_WORKER, min(_EFFICIENT_BYTES, 2 * share / _SPLITS_PER_WORKER), 1.0)
        target = min(target, max(_MAX_TARGET_BYTES, share / _MAX_SPLITS_PER_WORKER))
        return target if math.isinf(target) else math.exp2(round(math.log2(target)))

    def compute_pack_limit(self) -> float:
        """Return the largest size of a packed split. A file of over half this size is never packed."""
        return min(self.compute_target(), _EFFICIENT_BYTES)

    def build_splits(self, files: Iterable[FileEntry]) -> Iterator[Split]:
        """Those of `files` that can be packed are in path order, and have the same readers."""
        return self.build_group_splits([files])

    def build_group_splits(self, groups: Iterable[Iterable[FileEntry]]) -> Iterator[Split]:
        """Apply `build_splits` to each of `groups`."""
        pack_limit, target = self.compute_pack_limit(), self.compute_target()
        for files in groups:
            pack: list[FileEntry] = []
            pack_byte_count = 0
            for file in files:
                if 2 * file.byte_count > pack_limit:
                    part_count = 1 if file.byte_count < 1.5 * target else self._count_parts(file, target)
                    is_small = file.byte_count / part_count <= _MAX_UNEVEN_SHARE * self.share_byte_count
                    for part in range(part_count):
                        yield Split(file, part, part_count, keeps_row_groups=is_small and part_count > 1)
                    continue
                if pack_byte_count + file.byte_count > pack_limit or len(pack) == _MAX_PACKED_COUNT:
                    yield Split(pack[0], packed_files=tuple(pack[1:]))
                    pack, pack_byte_count = [], 0
                pack.append(file)
                pack_byte_count += file.byte_count
            if pack:
                yield Split(pack[0], packed_files=tuple(pack[1:]))

    def _count_parts(self, file: FileEntry, target: float) -> int:
        """Each part decodes every row group that it overlaps, so one is cut only if it exceeds a worker's share."""
        if not file.is_splittable:
            return 1
        part_count = round(file.byte_count / target)
        group_count = math.ceil(file.byte_count / (self.row_group_byte_count or _EFFICIENT_BYTES))
        if part_count > 1 and 2 * part_count > group_count:
            part_count = group_count
        share_count = file.byte_count / max(self.share_byte_count, _MIN_SPLIT_BYTES) - _SIZE_TOLERANCE
        if share_count > _MAX_LOAD_RATIO:
            part_count = max(part_count, math.ceil(share_count))
        return max(part_count, 1)


def choose_first_splits(worker: str, files: list[FileEntry], row_group_byte_count: int) -> list[Split]:
    """Return the splits of a pool worker's own `files` that it loads before it has an allocation.

    Each worker draws its own sample, so few splits are chosen twice. Only the leader knows which files it will pack.
    """
    share_byte_count = sum(file.byte_count for file in files) / _ASSUMED_COPY_COUNT
    division, budget, chosen = Division(share_byte_count, row_group_byte_count), _PRELOADED_SHARE * share_byte_count, []
    splits = division.build_splits(file for file in files if 2 * file.byte_count > division.compute_pack_limit())
    for split in sorted(splits, key=lambda split: compute_split_key(worker, split)):
        if split.byte_count <= budget:
            budget -= split.byte_count
            chosen.append(split)
    return sorted(chosen, key=lambda split: (split.file.path, split.part))
