"""The coverage rule (P3). Data of unknown size counts at an upper bound, and without one the coverage is 0."""

import numpy as np

from detnewton.training.scheduler.snapshot_table import WEIGHT_TOLERANCE
from detnewton.training.scheduler.split_table import SplitTable

_CACHED_SHARE_COUNT = 16
"""A mask changes only when a part arrives, and each round starts and ends with those of the previous one."""


class Coverage:
    """The denominators of one revision of the table. Arrays of shape (2, count) hold row counts and weight sums.

    Coverage is the smallest of four shares: of the rows and of the decayed sample weight, in the window and in its
    newest snapshot. The newest snapshot of a long window is under 10% of it, but is what the retrain is for.

    With `where`, a loaded split counts its selected rows, and any other split all of its rows. The share is then a
    lower bound on that of the selected rows.
    """

    def __init__(self, table: SplitTable) -> None:
        self.revision = table.revision
        self._table = table
        self._shares: dict[bytes, float] = {}
        declared = table.declared_sizes
        self._is_unknown = np.isnan(table.sizes)
        self._sizes = np.where(self._is_unknown, 0.0, table.selected_sizes)
        known = self._sum_by_shard(np.where(self._is_unknown, 0.0, table.sizes), table.is_active)
        has_unknown = self._sum_by_shard(self._is_unknown, table.is_active) > 0
        # A bound that the known splits already exceed is no bound.
        totals = np.where(has_unknown, np.where(declared >= known, declared, np.inf), known)
        is_short = known < declared * np.array([[1.0], [1 - WEIGHT_TOLERANCE]])
        totals = np.where(table.is_exact & is_short, declared, totals)
        selected = self._sum_by_shard(self._sizes, table.is_active)
        self._totals = np.where(selected == known, totals, selected + (totals - known))

    def compute_share(self, mask: np.ndarray) -> float:
        """Return the coverage of the splits in `mask`."""
        if (key := np.packbits(mask).tobytes()) not in self._shares:
            self._shares = dict(list(self._shares.items())[1 - _CACHED_SHARE_COUNT :])
            self._shares[key] = float(self._divide_by_totals(self._sum_by_shard(self._sizes, mask)).min())
        return self._shares[key]

    def compute_attainable_share(self, is_lost: np.ndarray) -> float:
        """Return the highest coverage that can be reached without the splits in `is_lost`."""
        lost = self._compute_lost_sizes(is_lost)
        if np.isinf(lost).any():
            return 0.0
        if np.isinf(self._totals).any():
            return 1.0
        return float(self._divide_by_totals(self._totals - lost).min())

    def compute_snapshot_shares(self, is_lost: np.ndarray) -> np.ndarray:
        """Return, by age, the `compute_attainable_share` that each snapshot would have on its own."""
        ages, snapshot_count = self._table.ages, len(self._table.snapshots)
        lost, totals = (
            np.array([np.bincount(ages, row, snapshot_count) for row in sizes])
            for sizes in (self._compute_lost_sizes(is_lost), self._totals)
        )
        shares, is_bounded = np.isfinite(lost).astype(float), np.isfinite(totals) & (totals > 0)
        shares[is_bounded] = (totals[is_bounded] - lost[is_bounded]) / totals[is_bounded]
        return np.asarray(shares.min(axis=0))

    def bound_size(self, mask: np.ndarray) -> np.ndarray:
        """Return upper bounds on the row count and on the weight sum of the splits in `mask`."""
        remainders = self._totals - self._sum_by_shard(self._sizes, ~mask)
        has_unknown = self._sum_by_shard(self._is_unknown, mask) > 0
        return np.asarray(np.where(has_unknown, remainders, self._sum_by_shard(self._sizes, mask)).sum(axis=1))

    def find_unbounded_shards(self) -> np.ndarray:
        return np.asarray(np.isinf(self._totals).any(axis=0))

    def _compute_lost_sizes(self, is_lost: np.ndarray) -> np.ndarray:
        is_kept = self._table.is_active & ~is_lost
        # The unknown part of a shard is attributed to its lost splits once all of its other splits are measured.
        is_settled = self._table.find_shards(is_lost) & (self._sum_by_shard(self._is_unknown, is_kept) == 0)
        remainders = self._totals - self._sum_by_shard(self._sizes, is_kept)
        return np.where(is_settled, remainders, self._sum_by_shard(self._sizes, is_lost))

    def _sum_by_shard(self, values: np.ndarray, mask: np.ndarray) -> np.ndarray:
        shard_indices, shard_count = self._table.shard_indices, len(self._table.shards)
        return np.array([np.bincount(shard_indices, row * mask, shard_count) for row in values], float)

    def _divide_by_totals(self, parts: np.ndarray) -> np.ndarray:
        if np.isinf(self._totals).any():
            return np.zeros(1)
        numerators, denominators = self._sum_shards(parts), self._sum_shards(self._totals)
        shares: np.ndarray = np.divide(numerators, denominators, out=np.ones(4), where=denominators > 0)
        return shares

    def _sum_shards(self, values: np.ndarray) -> np.ndarray:
        newest = values[:, self._table.ages == 0].sum(axis=1)
        return np.array([values[0].sum(), (values[1] * self._table.decays).sum(), *newest])
