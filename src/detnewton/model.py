"""The trained model, in raw feature units."""

import msgspec


class Model(msgspec.Struct, frozen=True, kw_only=True):
    """The click probability is `expit(coefficients @ x + intercept + offset)`."""

    version: int
    snapshot: str
    feature_names: list[str]
    coefficients: list[float]
    intercept: float
    l2: float
    converged: bool
    coverage: float
    missing_shards: list[str]
    round_count: int
    pooled_round_count: int
    retrain_id: str = ""
    offset_column: str | None = None
    gap_bound: float | None = None
    """Verified upper bound on (objective - optimum) / optimum; set when `converged` is true."""
    standard_errors: list[float] | None = None
    intercept_standard_error: float | None = None
