"""The substitute: the model that workers score for the one in service, as they load only the retrain's own features."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from detnewton.cell_text import MISSING_CATEGORY
from detnewton.model import Model
from detnewton.numerics.metrics import compute_entropy
from detnewton.objective.encoder import CategoryEncoder
from detnewton.objective.encoding import Encoding
from detnewton.objective.origins import compute_origin_terms
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.start import compute_click_rate
from detnewton.optimizer.state import OptimizerState
from detnewton.terms import CategoryTerm, NumericTerm

_MAX_MARGIN = 30.0
_BISECTION_COUNT = 50


class Reduction(NamedTuple):
    """A model without some of its coefficients."""

    model: Model
    loss_increase: float = 0.0
    """Relative to the entropy of the click rate."""
    parameter_share: float = 0.0
    """The removed share of the effective parameters, and so of the optimism."""


class StoredFit:
    """What the checkpoint of a published model knows of its training rows."""

    def __init__(self, state: OptimizerState, reference: Reference | None) -> None:
        assert state.frame and state.moments
        self._names, self._frame, self._reference = state.feature_names, state.frame, reference
        self._click_rate = compute_click_rate(state.moments)
        self._entropy = compute_entropy(self._click_rate)
        curvatures = state.frame.mean_curvature * state.moments.variances
        counts = np.divide(curvatures, curvatures + state.frame.penalty.l2[:-1], 0 * curvatures, where=curvatures > 0)
        self._parameter_shares = dict(zip(self._names, (counts / (counts.sum() + 1)).tolist(), strict=True))
        self._means = dict(zip(self._names, state.moments.means.tolist(), strict=True))

    def remove_features(self, model: Model, names: Collection[str]) -> Reduction | None:
        """Replace the features `names` by their regression on the others. Return None if the fit lacks one of them.

        Also return None without a Hessian: nothing else bounds the loss increase.
        """
        if self._reference is None or not set(names) <= set(self._names):
            return None
        frame, coefficients = self._frame, dict(zip(model.feature_names, model.coefficients, strict=True))
        point = np.array([*(coefficients.get(name, 0.0) for name in self._names), model.intercept])
        point -= compute_origin_terms(point, self._names, model.encoding)
        indices = [index for index, name in enumerate(self._names) if name in names]
        # The Newton step to the optimum with these coefficients at 0. Its squared length is their Wald statistic.
        curvature = CurvatureModel(frame, self._reference)
        whitening = curvature.compute_whitening()
        directions, factor = np.linalg.qr(whitening[:, indices])
        displacement = np.linalg.solve(factor.T, point[indices])
        step = -whitening.T @ (directions @ displacement)
        slopes = frame.penalty.l2 * (point + step / 2) + frame.penalty.l1 * np.sign(point)
        increase = max(0.0, float(displacement @ displacement / 2 - slopes @ step))
        # The second-order terms, without which the step overshoots: it raises the intercept and flattens the margins.
        unit_step = np.append(np.zeros(len(self._names)), 1.0)
        intercept_row = curvature.restore_gradient(curvature.loss_hessian @ curvature.convert_step(unit_step))
        remaining = (point + step)[:-1]
        step += 2 * increase * np.append(remaining, -remaining @ intercept_row[:-1] / intercept_row[-1])
        step[-1] -= (1 - 2 * self._click_rate) * increase / frame.mean_curvature
        point = frame.basis.add_step(point, step)
        *values, intercept = (point + compute_origin_terms(point, self._names, model.encoding)).tolist()
        coefficients |= dict(zip(self._names, values, strict=True)) | dict.fromkeys(names, 0.0)
        reduced = replace(model, coefficients=[coefficients[name] for name in model.feature_names], intercept=intercept)
        return Reduction(reduced, increase / self._entropy, math.fsum(self._parameter_shares[name] for name in names))

    def merge_categories(
        self, model: Model, encoding: Encoding, category_shares: Mapping[str, Mapping[str, float]]
    ) -> Reduction:
        """Convert `model` to `encoding`, whose `other` features predict the mean click rate of their rows.

        `category_shares` are those of the new rows, by column and spelling. They omit missing cells and the rarest.
        A missing number that `model` cannot score counts as its column's mean.
        """
        converted, terms = model.change_encoding(encoding), {term.name: term for term in model.scorer.feature_terms}
        coefficients = dict(zip(converted.feature_names, converted.coefficients, strict=True))
        increase = parameter_share = 0.0
        for column in encoding.columns:
            term = terms.get(column.name)
            if (
                isinstance(term, NumericTerm)
                and column.categories is None
                and column.has_indicator
                and not term.allows_missing
            ):
                value, indicator = column.list_features()
                coefficients[indicator.name] = term.coefficient * self._means.get(value.name, 0.0)
            if column.categories is None or not isinstance(term, CategoryTerm):
                continue
            encoder = CategoryEncoder(column, encoding.matches_values)
            kept, merged = np.zeros((2, len(term.coefficients)))
            for spelling, share in category_shares.get(column.name, {}).items():
                is_merged = encoder.find_offset(spelling) == encoder.other_offset
                (merged if is_merged else kept)[term.encoder.find_offset(spelling)] += share
            if not merged[: term.encoder.other_offset].any():
                continue
            unlisted_share = max(0.0, 1 - kept.sum() - merged.sum())
            if column.has_indicator:
                kept[term.encoder.find_offset(MISSING_CATEGORY)] += unlisted_share
            else:
                merged[term.encoder.other_offset] += unlisted_share
            coefficient, divergence = _merge_coefficients(term.coefficients, kept + merged, merged, self._click_rate)
            coefficients[column.list_features()[encoder.other_offset].name] = coefficient
            increase += divergence / self._entropy
            for feature, share in zip(term.column.list_features(), merged.tolist(), strict=True):
                if training_share := self._means.get(feature.name):
                    parameter_share += self._parameter_shares[feature.name] * share / training_share
        return Reduction(replace(converted, coefficients=list(coefficients.values())), increase, parameter_share)


def _merge_coefficients(
    coefficients: np.ndarray, shares: np.ndarray, merged_shares: np.ndarray, click_rate: float
) -> tuple[float, float]:
    """Return one coefficient for the rows of `merged_shares`, and its KL divergence per row of `shares`."""
    margin_shift = solve_margin_shift(coefficients, shares, click_rate)
    margins = np.clip(coefficients + margin_shift, -_MAX_MARGIN, _MAX_MARGIN)
    margin = compute_logit(float(np.average(_compute_probabilities(margins), weights=merged_shares)))
    return margin - margin_shift, float(merged_shares @ compute_divergence(margins, margin))


def solve_margin_shift(margins: np.ndarray, weights: np.ndarray, click_rate: float) -> float:
    """Return the constant with which `margins` predict `click_rate` on average."""
    low, high = (compute_logit(click_rate) - float(margin) for margin in (margins.max(), margins.min()))
    for _ in range(_BISECTION_COUNT):
        predicted_rate = np.average(_compute_probabilities(margins + (middle := (low + high) / 2)), weights=weights)
        low, high = (middle, high) if predicted_rate < click_rate else (low, middle)
    return low


def compute_divergence(margins: np.ndarray | float, other_margin: float) -> np.ndarray:
    """Return the KL divergence of the prediction `other_margin` from each of `margins`."""
    normalizer_change = np.logaddexp(0, other_margin) - np.logaddexp(0, margins)
    return np.asarray(_compute_probabilities(margins) * (margins - other_margin) + normalizer_change)


def compute_logit(rate: float) -> float:
    return math.log(rate) - math.log1p(-rate)


def _compute_probabilities(margins: np.ndarray | float) -> np.ndarray:
    return np.asarray(np.exp(-np.logaddexp(0, -margins)))
