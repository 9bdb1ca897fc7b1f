"""A retrain's settings and its shard table."""

import enum

import msgspec
import numpy as np


class Curvature(enum.StrEnum):
    """How a step is computed. The values after POOLED are baselines for benchmarks."""

    AUTO = "auto"
    DETERMINANTAL = "determinantal"
    POOLED = "pooled"
    MEAN = "mean"
    RAW_DETERMINANT = "raw-determinant"
    CORRECTED_MEAN = "corrected-mean"
    REFERENCE_BFGS = "reference-bfgs"
    LBFGS = "lbfgs"


class TrainingSettings(msgspec.Struct, frozen=True, kw_only=True):
    label: str = "label"
    weight: str | None = None
    offset: str | None = None
    features: tuple[str, ...] = ()
    exclude: tuple[str, ...] = ()
    negative_sampling_rate: float = 1.0
    holdout_fraction: float = 0.0
    l2: float = 1e-6
    curvature: Curvature = Curvature.AUTO
    max_rounds: int = 50
    minimum_coverage: float = 0.9
    warm_start: bool = True
    standard_errors: bool = False
    gate: bool = True
    gate_min_click_ratio: float = 0.6
    gate_max_loss_increase: float = 0.01


class ManifestEntry(msgspec.Struct, frozen=True, kw_only=True):
    shard: str
    row_count: int
    weight_sum: float
    fingerprint: str = ""
    revision: str = ""
    is_upper_bound: bool = False


class ShardInfo(ManifestEntry, frozen=True, kw_only=True):
    """A manifest entry, and what the shard announced. Until it does, the training counts are the manifest's."""

    site: str = ""
    training_row_count: int
    training_weight_sum: float
    click_weight_sum: float | None = None


class RetrainSpec(msgspec.Struct, frozen=True, kw_only=True):
    manifest: list[ManifestEntry]
    settings: TrainingSettings


def compute_coverage(shards: list[ShardInfo], included: set[str]) -> float:
    """Return the smaller of the row share and the sample weight share of the `included` shards."""
    mask = np.array([info.shard in included for info in shards], bool)
    sizes = np.array([info.row_count for info in shards], float), np.array([info.weight_sum for info in shards])
    return float(min(counts[mask].sum() / total if (total := counts.sum()) else 1.0 for counts in sizes))
