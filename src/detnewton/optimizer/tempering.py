"""The exponent on each group's determinants, lowered until no worker dominates."""

import numpy as np

from detnewton.formats.reports import WeightDiagnostics
from detnewton.numerics.weights import compute_effective_share, compute_weights, find_exponent
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.task import Frame


def choose_exponents(
    frame: Frame, responses: Responses, fixed_exponent: float | None
) -> tuple[dict[str, float], WeightDiagnostics]:
    """Return each group's exponent, and diagnostics that show the worst group."""
    log_determinants, shares = responses.stack_log_determinants(), responses.weights / responses.weights.sum()
    exponents, weights, deviations, spread = {}, np.zeros_like(shares), np.zeros_like(shares), 0.0
    for group, mask in responses.find_groups(frame).items():
        group_shares, values = shares[mask] / shares[mask].sum(), log_determinants[mask]
        exponents[group] = find_exponent(group_shares, values) if fixed_exponent is None else fixed_exponent
        weights[mask] = shares[mask].sum() * compute_weights(group_shares, values, exponents[group])
        deviations[mask], spread = values - group_shares @ values, max(spread, float(np.ptp(values)))
    return exponents, WeightDiagnostics(
        exponent=min(exponents.values()),
        effective_sample_size=float(1 / np.sum(weights**2)),
        effective_share=compute_effective_share(shares, weights),
        largest_weight=float(weights.max()),
        log_determinant_range=spread,
        log_determinant_deviation=float(np.sqrt(shares @ deviations**2)),
    )
