"""The shard table of a retrain, and the coverage rule (P3)."""

import numpy as np

from detnewton.formats.settings import ManifestEntry


class ShardInfo(ManifestEntry, frozen=True, kw_only=True):
    """A manifest entry, and what the shard announced. Until it does, the training counts are the manifest's."""

    site: str = ""
    training_row_count: int
    training_weight_sum: float
    click_weight_sum: float | None = None


def compute_coverage(row_counts: np.ndarray, weight_sums: np.ndarray, mask: np.ndarray) -> float:
    """Return the smaller of the row share and the sample weight share of the shards in `mask`."""
    shares = (counts[mask].sum() / total if (total := counts.sum()) else 1.0 for counts in (row_counts, weight_sums))
    return float(min(shares))


def compute_table_coverage(shards: list[ShardInfo], included: set[str]) -> float:
    return compute_coverage(
        np.array([info.row_count for info in shards], float),
        np.array([info.weight_sum for info in shards]),
        np.array([info.shard in included for info in shards], bool),
    )
