"""Compares the expected log-loss of a converged model on new rows with that of the model in service."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from detnewton.numerics.metrics import compute_entropy
from detnewton.optimizer.statistics.loss_sums import LossField, LossSums
from detnewton.validation.baseline import ServedFit
from detnewton.validation.overfitting import Losses, compute_losses, estimate_optimism
from detnewton.validation.served_model import InputChange

_DEVIATION_COUNT = 3.0
_DISPERSION_DEVIATION_COUNT = 2.0
_MAX_OPTIMISM_RATIO = 1.0
"""Of the optimism to the training loss. Beyond it the rows are nearly separable, and the estimate does not hold."""
MAX_NOISE_ALLOWANCE = 0.02
"""Of the log-loss: the most that the sampling noise of two snapshots excuses."""
_MIN_HELD_OUT_CLICK_COUNT = 30
_CREDIT_MARGIN_SHARE = 2 / _DEVIATION_COUNT
_MAX_INTERCEPT_GAIN = 0.99
_MIN_COPY_RATIO = 2.0
_ROUNDING_SHARE = 1e-9
"""A difference of two sums that is below this share of them is a rounding error."""
_MIN_RESIDUAL_SHARE = 0.25
"""Of the distinct rows: the fewest degrees of freedom that their residuals are assumed to have."""
_MAX_OVERCOUNT_SHARE = 1 / 3
"""Of the ids' parameter count, which ignores the correlations of unlinked fields. See journal/decisions/id-gate.md."""
_MAX_ID_ALLOWANCE = 0.03
"""Of the log-loss: the most by which the measured loss without that overcount may lower the expected one."""
_ID_MARGIN_DISCOUNT = 1 - 1 / _DEVIATION_COUNT
"""The measured loss of ids is too high by `_MAX_OVERCOUNT_SHARE`, so one standard deviation bounds it from above."""


class LossChange(NamedTuple):
    """The candidate's log-loss on new rows over that of the model in service, less 1."""

    expected: float
    lower_bound: float
    """What the rows prove, whatever the two models' volumes are."""
    is_verified: bool = True
    """False if the rows are too few to show that the candidate is not worse."""


@dataclass(frozen=True, kw_only=True)
class LossComparison:
    sums: LossSums
    window: Losses
    score_center: float
    parameter_count: float
    id_parameter_count: float = 0.0
    """See `Convergence`."""
    served: ServedFit
    shared_ages: Collection[int]
    """The snapshots that the model in service was trained on too."""
    ambiguous_ages: Collection[int]
    """Those that it may have been trained on. Each bound assumes the case that makes it wider."""
    changed_holdout_ages: Collection[int]
    """Those of both kinds whose held-out rows it may have been trained on."""
    volume_ratio: float
    """The candidate's clicks over those of the model in service. It stands in for an unknown `served.optimism`."""
    input_change: InputChange
    row_count: float = math.inf
    continuous_feature_count: int = 0
    """The features with more than two values."""

    @property
    def entropy(self) -> float:
        return compute_entropy(self.window.click_rate)

    @property
    def _id_share(self) -> float:
        return self.id_parameter_count / max(self.parameter_count, 1.0)

    @cached_property
    def weight_sum(self) -> float:
        return sum(float(values[:2].sum()) for values in self.sums.snapshots.values())

    @cached_property
    def _copy_factor(self) -> float:
        click_weight = sum(float(values[LossField.CLICK_WEIGHT]) for values in self.sums.snapshots.values())
        return click_weight / (click_weight - self.sums.duplicate_click_weight)

    @property
    def has_duplicates(self) -> bool:
        """Whether copied rows have raised `optimism`."""
        return self._copied_optimism > self._independent_optimism

    @cached_property
    def _independent_optimism(self) -> float:
        return estimate_optimism(self.window, self.sums.histograms, self.score_center, self.parameter_count)

    @cached_property
    def _copy_ratio(self) -> float:
        """Return the rise of the number of copies of a row since the model in service, or 1 for a small one."""
        ratio = self._copy_factor / (self.served.copy_factor or math.inf)
        return ratio if ratio >= _MIN_COPY_RATIO else 1.0

    @cached_property
    def _residual_row_count(self) -> float:
        """Return the degrees of freedom that the fit leaves to the residuals of the distinct rows."""
        distinct_count = self.row_count / self._copy_ratio
        return max(distinct_count - self.parameter_count, distinct_count * _MIN_RESIDUAL_SHARE)

    @cached_property
    def dispersion(self) -> float:
        """The variance of aggregated rows' residuals over that of independent impressions, and at least 1."""
        squares, variances = self.sums.dispersion_sums
        if not variances:
            return 1.0
        return max(1.0, squares / variances * self.row_count / self._copy_ratio / self._residual_row_count)

    def _bound_dispersion(self) -> float:
        """Return the measured dispersion, raised to that of the model in service as far as its noise allows."""
        degree_count = self.row_count / self._copy_ratio - self.parameter_count
        min_ratio = 1 - _DISPERSION_DEVIATION_COUNT * math.sqrt(2 / max(degree_count, 1.0))
        upper_bound = self.dispersion / min_ratio if min_ratio > 0 else math.inf
        return max(self.dispersion, min(self.served.dispersion, upper_bound))

    @cached_property
    def optimism(self) -> float:
        """The dispersion multiplies the optimism, as copies do.

        Only a rise of that product counts, because a residual that recurs in every hour is no noise.
        See journal/decisions/gate-small-hours.md.
        """
        optimism, served_excess = self._copied_optimism, (self.served.dispersion - 1) * self.served_optimism
        if self.window.current is None or not self.sums.dispersion_sums[1]:
            return optimism
        # New rows have other values of the continuous features than the few aggregated ones, so the excess loss on
        # them is this multiple of the gain in training. The rows of a table of categories recur, and have no such loss.
        excess_ratio = 1 + min(self.continuous_feature_count, self.parameter_count) / self._residual_row_count
        dispersed = (1 + excess_ratio) / 2 * self._bound_dispersion() * self._copy_ratio * self._independent_optimism
        if dispersed < _MIN_COPY_RATIO * (served_excess + self.served_optimism):
            return optimism
        max_optimism = (1 + excess_ratio) * (self.window.current - self.window.candidate)
        return max(optimism, min(dispersed - served_excess, max_optimism))

    @cached_property
    def _copied_optimism(self) -> float:
        """Copies of a row add no information, so they multiply the optimism.

        Only an increase of the copies counts, because the model in service is valued as if its rows were independent.
        A model's gain on its own rows is half of its optimism, so the measured gain limits the estimate.
        """
        optimism = self._independent_optimism
        if self.window.current is None:
            return optimism
        return max(optimism, min(self._copy_ratio * optimism, 2 * (self.window.current - self.window.candidate)))

    @cached_property
    def served_optimism(self) -> float:
        if self.served.optimism is None:
            return self.volume_ratio * self.parameter_count / self.window.effective_size
        return min(self.served.optimism * self.window.label_variance, self.window.current or 0.0)

    def estimate_change(self) -> LossChange:
        """Return what the two volumes predict without drift, as far as the measured losses allow it.

        A model's excess over the best possible loss is half of its optimism. The measured difference alone would be
        worse than that prediction in a small window: the more a model overfits, the better it looks on its own rows.
        The loss from the omitted features is added to the prediction, as far as the measured losses do not make up for
        it.
        """
        window, optimism, served_optimism = self.window, self.optimism, self.served_optimism
        current_loss = self._estimate_current_loss(self.sums.snapshots, window)
        predicted = (optimism - served_optimism) / 2 / current_loss
        measured = (window.candidate + optimism) / current_loss - 1
        margin, extrapolation = self._compute_margin(window, current_loss), self._estimate_extrapolation_loss()
        intercept_ratio = self._estimate_intercept_ratio(current_loss)
        # Gains that the rows do not prove may offset an omission only up to the allowance, whatever their noise is.
        credited = (1 + measured) * intercept_ratio - 1 + max(0.0, _CREDIT_MARGIN_SHARE * margin - MAX_NOISE_ALLOWANCE)
        omitted = max(0.0, min(self.bound_omitted_feature_loss(), credited - predicted))
        count_noise = _DEVIATION_COUNT * math.sqrt(2 / window.effective_click_count) * served_optimism / 2
        predicted += omitted
        omission_noise = min(omitted, margin / _DEVIATION_COUNT)
        predicted -= min(count_noise / current_loss + omission_noise, MAX_NOISE_ALLOWANCE, max(predicted, 0.0))
        if underfitting := self._bound_underfitting() / current_loss:
            predicted = max(predicted, min(self._measure_change(window, current_loss), underfitting))
        predicted += extrapolation / current_loss
        lower_bound = self._compute_lower_bound(self.sums.snapshots, window)
        upper_bound = (1 + measured + margin * (1 - _ID_MARGIN_DISCOUNT * self._id_share)) * intercept_ratio - 1
        upper_bound += extrapolation / current_loss
        is_verified = optimism <= _MAX_OPTIMISM_RATIO * window.candidate
        if not is_verified:
            lower_bound, upper_bound, predicted = -1.0, math.inf, max(predicted, measured)
        expected = min(predicted, upper_bound)
        if is_verified:
            # The prediction assumes no drift, and is about twice the true increase if the penalty shrinks the ids.
            id_bound = (
                1 + self._measure_change(window, current_loss) + margin / _DEVIATION_COUNT
            ) * intercept_ratio - 1
            id_bound += extrapolation / current_loss
            expected = min(expected, max(id_bound, expected - _MAX_ID_ALLOWANCE * self._id_share))
        expected = max(expected, lower_bound)
        change = self._apply_held_out_rows(LossChange(expected, lower_bound, is_verified), intercept_ratio)
        return change._replace(is_verified=False) if self.input_change.has_unknown_mean else change

    def summarize_fit(self) -> ServedFit:
        """Return what later retrains need to know of the candidate's losses once it is in service."""
        return ServedFit(
            optimism=self._independent_optimism / self.window.label_variance,
            copy_factor=self._copy_factor,
            dispersion=self.dispersion,
        )

    def bound_change(self, ages: Collection[int]) -> float:
        """Return a lower bound on the relative change of the log-loss on the traffic of the snapshots `ages`."""
        return self._bound_parts({age: values for age, values in self.sums.snapshots.items() if age in ages})

    def bound_change_in_range(self) -> float:
        """Return a lower bound on the relative change of the log-loss on the rows within the accepted ranges."""
        parts = {}
        for age, values in self.sums.snapshots.items():
            difference = values - self.sums.outliers.get(age, 0.0)
            if (difference > _ROUNDING_SHARE * values).all():
                parts[age] = difference
        return self._bound_parts(parts)

    def _bound_parts(self, parts: dict[int, np.ndarray]) -> float:
        if not parts or (losses := compute_losses(np.sum(list(parts.values()), axis=0))) is None:
            return -1.0
        return self._compute_lower_bound(parts, losses)

    def _compute_lower_bound(self, parts: dict[int, np.ndarray], losses: Losses) -> float:
        current_loss = self._estimate_current_loss(parts, losses)
        current_loss += self._estimate_served_optimism(parts, self.ambiguous_ages)
        return self._measure_change(losses, current_loss) - self._compute_margin(losses, current_loss)

    def _measure_change(self, losses: Losses, current_loss: float) -> float:
        """An overcount of the parameters cancels as far as `current_loss` includes optimism too."""
        assert losses.current is not None
        overestimate = _MAX_OVERCOUNT_SHARE * self._id_share * max(0.0, self.optimism - (current_loss - losses.current))
        return (losses.candidate + self.optimism - overestimate) / current_loss - 1

    def _bound_underfitting(self) -> float:
        """Return the loss that the candidate may add because it has fewer rows, and so shrinks or lacks ids.

        The optimisms miss it: such an id is no parameter. The limit is the Jeffreys divergence of the two models times
        the missing share of the volume, since a coefficient shrinks at most in proportion to its rows.
        """
        if not self.id_parameter_count or self.volume_ratio >= 1:
            return 0.0
        return (1 - self.volume_ratio) * float(self.sums.divergences.sum()) / self.weight_sum

    def bound_omitted_feature_loss(self) -> float:
        """Return the relative increase of the log-loss of the model in service if it had only the candidate's inputs.

        It is an upper bound, because the candidate refits the other coefficients.
        """
        if self.sums.correction_sums is None or not self.window.current:
            return 0.0
        noise = self.input_change.parameter_share * self.served_optimism / 2
        return max(0.0, float(self.sums.correction_sums[0]) / self.weight_sum - noise) / self.window.current

    def _estimate_intercept_ratio(self, current_loss: float) -> float:
        """Return `current_loss` over that with a refitted intercept, if the miscalibration may not exist in service.

        A mean does not predict the clicks that its column did, and a new offset may correct for sampling.
        The divergence of the two click rates is the gain of a constant model. Varying predictions have less curvature,
        so they need a larger shift and gain more.
        """
        predicted_rate, curvature = (value / self.weight_sum for value in self.sums.current_moments)
        change, rate = self.input_change, self.window.click_rate
        if not ((change.absent_columns or change.adds_offset) and 0 < predicted_rate < 1 and curvature > 0):
            return 1.0
        divergence = -rate * math.log(predicted_rate) - (1 - rate) * math.log1p(-predicted_rate) - self.entropy
        gain = divergence * predicted_rate * (1 - predicted_rate) / curvature
        return 1 / (1 - min(gain / current_loss, _MAX_INTERCEPT_GAIN))

    def _estimate_extrapolation_loss(self) -> float:
        """Return the loss that the optimism misses where a few rows determine a coefficient of a heavy-tailed column.

        The candidate is then certain of rows whose labels happen to agree with it, and no training label shows the
        cost. Without drift, the predictions of the model in service do: its divergence from the candidate exceeds the
        reverse one, which is the candidate's gain on its own rows. Only rows with an extreme difference count.
        A gain beyond sampling noise is evidence of drift, and discounts the excess. So does a model in service of
        similar volume, which extrapolates as much, but on other rows.
        """
        if self.optimism <= self.served_optimism:
            return 0.0
        divergence, gain = (float(value) / self.weight_sum for value in self.sums.divergences)
        relative_deviation = math.sqrt(2 / max(self.parameter_count, 1.0))
        noise = (self.optimism + self.served_optimism) / 2 * (1 + _DEVIATION_COUNT * relative_deviation)
        discount = (noise / gain) ** 2 if gain > noise else 1.0
        discount *= 1 - self.served_optimism / self.optimism
        return max(0.0, discount * (divergence - gain) - _DEVIATION_COUNT * self.served_optimism)

    def _estimate_current_loss(self, parts: dict[int, np.ndarray], losses: Losses) -> float:
        """The model in service is optimistic too, on the snapshots that it was trained on."""
        assert losses.current is not None
        return losses.current + self._estimate_served_optimism(parts, self.shared_ages)

    def _estimate_served_optimism(self, parts: dict[int, np.ndarray], trained_ages: Collection[int]) -> float:
        """Return the optimism of the model in service on `parts`, if it was trained on `trained_ages`."""
        weights = {age: float(values[:2].sum()) for age, values in parts.items()}
        trained_weight = sum(weight for age, weight in weights.items() if age in trained_ages)
        return trained_weight / sum(weights.values()) * self.served_optimism

    def _compute_margin(self, losses: Losses, current_loss: float) -> float:
        """The optimism varies like a chi-squared statistic, and a difference of two losses with its own root."""
        row_optimism = self.optimism / max(self.parameter_count, 1.0)
        row_noise = max(row_optimism, 1 / losses.effective_size)
        variance = 2 * row_optimism * self.optimism + 2 * row_noise * abs(current_loss - losses.candidate)
        return _DEVIATION_COUNT * math.sqrt(variance) / current_loss

    def _apply_held_out_rows(self, change: LossChange, intercept_ratio: float) -> LossChange:
        """They may always show that the candidate is worse, but need enough clicks to show that it is not."""
        if (held_out := compute_losses(self.sums.held_out)) is None or not held_out.current:
            return change
        ratio = held_out.candidate / held_out.current
        margin = max(ratio, 1.0) / math.sqrt(held_out.effective_click_count)
        max_optimism = self._estimate_served_optimism(self.sums.snapshots, self.changed_holdout_ages)
        lower_bound = held_out.candidate / (held_out.current + max_optimism) - 1 - margin
        upper_bound = (ratio + margin) * intercept_ratio - 1
        expected = change.expected
        # With duplicate rows, the candidate was trained on copies of the held-out ones.
        is_evidence = held_out.effective_click_count >= _MIN_HELD_OUT_CLICK_COUNT and not self.has_duplicates
        if is_evidence:
            expected = min(expected, upper_bound) if change.is_verified else upper_bound
            change = change._replace(is_verified=True)
        return LossChange(max(expected, lower_bound), max(change.lower_bound, lower_bound), change.is_verified)
