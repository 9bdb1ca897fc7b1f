"""Finds the factor by which the impression counts of a sample were multiplied."""

from fractions import Fraction

import numpy as np

_MAX_ROUNDED_DECIMALS = 6
_MAX_ROW_COUNT = 32
_TOLERANCE = float(np.finfo(np.float32).eps)


def estimate_impression_weight(rates: np.ndarray, weights: np.ndarray) -> int:
    """Return the weight of one observed impression, rounded down. `weights` are integers.

    A rate's denominator divides its observed impressions, and equals them in most rows. Only a rate that gives no
    whole number of clicks shows a factor, and not if it may have been rounded.
    """
    clicks = rates * weights
    rows = np.flatnonzero(~np.isclose(clicks, np.round(clicks), _TOLERANCE, 0))
    rows = rows[~np.isclose(rates[rows], np.round(rates[rows], _MAX_ROUNDED_DECIMALS), _TOLERANCE, 0)][:_MAX_ROW_COUNT]
    pairs = zip(rates[rows].tolist(), map(int, weights[rows].tolist()), strict=True)
    return min((weight // Fraction(rate).limit_denominator(weight).denominator for rate, weight in pairs), default=1)
