"""How far the check samples' gradient and curvature can be from those of all rows. docs/summaries.md has the proof.

The checked point does not depend on the check samples, and so neither does the line from it to the optimum. Along that
one line, slope and curvature are sums of independent bounded terms, to which Bernstein's inequality applies.
"""

import math
import threading
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from detnewton.numerics.hessian import HessianBuilder, compute_curvatures
from detnewton.numerics.linear_solver import mirror_upper
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.rows import SummarizedRows
from detnewton.optimizer.summaries.sample import get_probabilities
from detnewton.optimizer.task import SamplingField

_LOG_INVERSE_PROBABILITY = 23.0
"""Each of the three inequalities fails with a probability of at most exp(-23), which is 1.03e-10."""
_MAX_VALUE = 1e240
"""It stands for infinity, which the leader would refuse."""


class SamplingErrorSum:
    """A worker's side. Threads may call `add_summary` at once."""

    def __init__(self, model: CurvatureModel, builder: HessianBuilder, point: np.ndarray) -> None:
        self._model, self._builder, self._point = model, builder, point
        self._covariance = np.zeros((model.dimension, model.dimension))
        self._sampled_loss = 0.0
        self._limits: dict[Anchor, np.ndarray] = {}
        self._roundings: dict[Anchor, float] = defaultdict(float)
        self._lock = threading.Lock()

    def add_summary(self, rows: SummarizedRows, margins: np.ndarray, decay: float) -> None:
        """`margins` are those of the check sample at the point."""
        block, anchor_margins = rows.check_slice.block, rows.check_slice.anchor_margins
        changes = (np.tanh(margins / np.float64(2)) - np.tanh(anchor_margins / np.float64(2))) / 2
        changes *= decay * block.weights
        omission_chances, shifts, rounding = 1 - get_probabilities(block), margins - anchor_margins, 0.0
        sampled_loss = float(changes * (omission_chances > 0) @ shifts)
        if (offset := rows.check_slice.hessian_offset) is not None:
            changes -= compute_curvatures(anchor_margins, decay * block.weights) * shifts
            step = rows.anchor.compute_step(self._point)
            sampled_loss += decay * abs(step @ offset @ step) / 2
            rounding = decay * rows.check_slice.hessian_error * float(np.linalg.norm(step))
        covariance = self._builder.sum_outer_products(block, omission_chances * changes**2)
        limits = np.multiply(rows.bound_rows(self._point), [decay, decay, 1.0])
        with self._lock:
            self._covariance += covariance
            self._sampled_loss += sampled_loss
            self._roundings[rows.anchor] += rounding
            self._limits[rows.anchor] = np.maximum(limits, self._limits.get(rows.anchor, 0.0))

    @np.errstate(all="ignore")
    def compute_fields(self) -> np.ndarray:
        """Return the `SamplingField` values."""
        model, fields = self._model, np.zeros(len(SamplingField))
        for anchor, (slope, curvature, leverage) in self._limits.items():
            ratio = anchor.bound_leverage_ratio(model)
            fields = np.maximum(fields, [0.0, slope * math.sqrt(ratio), curvature * ratio, leverage * ratio, 0.0, 0.0])
            fields[SamplingField.SLOPE_ROUNDING] += self._roundings[anchor] * math.sqrt(ratio)
        fields[SamplingField.SAMPLED_LOSS] = self._sampled_loss
        if self._limits:
            covariance = mirror_upper(self._covariance.T).T
            covariance += np.diag(model.rounding * np.diag(covariance))
            whitened = model.solver.inverse_factor @ covariance @ model.solver.inverse_factor.T
            fields[SamplingField.VARIANCE] = np.linalg.eigvalsh(whitened)[-1] if np.isfinite(whitened).all() else np.inf
        return np.asarray(np.fmin(np.abs(fields), _MAX_VALUE))


class SamplingError(NamedTuple):
    """For mean losses, along a step of length 1."""

    slope: float
    max_row_curvature: float
    leverage: float

    def lower_floor(self, floor: float) -> float:
        """Return the curvature that all rows are sure to have, if the check samples have `floor`."""
        spread = _LOG_INVERSE_PROBABILITY * self.max_row_curvature
        return max(0.0, floor - math.sqrt(2 * spread * floor) - spread / 3)


def bound_sampling_error(fields: np.ndarray, weight_sum: float, leverage_ratio: float) -> SamplingError:
    """`fields` has each part's `SamplingField` values. `leverage_ratio` converts them to the result's unit length."""
    if not (fields < _MAX_VALUE).all():
        return SamplingError(math.inf, math.inf, math.inf)
    exponent, maxima = _LOG_INVERSE_PROBABILITY, fields.max(axis=0)
    variance = fields[:, SamplingField.VARIANCE].sum() / weight_sum / weight_sum
    max_slope = maxima[SamplingField.MAX_SLOPE] / weight_sum
    # The variance is itself estimated from the samples, and may have missed its largest terms.
    margin = max_slope * math.sqrt(exponent / 2)
    deviation = margin + math.hypot(math.sqrt(variance), margin)
    rounding = fields[:, SamplingField.SLOPE_ROUNDING].sum() / weight_sum
    return SamplingError(
        slope=(math.sqrt(2 * exponent) * deviation + exponent * max_slope / 3 + rounding) * math.sqrt(leverage_ratio),
        max_row_curvature=maxima[SamplingField.MAX_CURVATURE] / weight_sum * leverage_ratio,
        leverage=maxima[SamplingField.MAX_LEVERAGE] * leverage_ratio,
    )
