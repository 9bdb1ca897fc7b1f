"""Segments whose rows come from several small files, which `readers/merged_files.py` presents as one."""

from dataclasses import dataclass

import numpy as np

from detnewton.loading.chunks import Segment
from detnewton.numerics.sampling import sample_row_ranges
from detnewton.readers.merged_files import MergedFile


@dataclass(frozen=True, kw_only=True)
class MergedSegment(Segment):
    """Its span counts rows from the start of `merged`, and its `file_index` is that of the first member.

    An error in its rows would name the wrong file and row, so `SplitReader` then loads the members separately.
    """

    merged: MergedFile
    holdout_seeds: list[int]
    """For each member, so that merging does not change which rows are held out."""

    def sample_holdout(self) -> np.ndarray:
        member_rows = self.merged.find_member_rows(self.rows)
        seeds = [self.holdout_seeds[index] for index in member_rows]
        return sample_row_ranges(list(member_rows.values()), self.holdout_fraction, seeds)


def count_files(segment: Segment) -> int:
    return len(segment.merged.members) if isinstance(segment, MergedSegment) else 1
