"""Compares the expected log-loss of a converged model on new rows with that of the model in service."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from detnewton.numerics.metrics import compute_entropy
from detnewton.optimizer.loss_sums import SNAPSHOT_BINS, LossField, LossSums
from detnewton.verdicts.baseline import ConstantOffset, ServedFit
from detnewton.verdicts.information import Information
from detnewton.verdicts.overfitting import Losses, compute_losses, estimate_optimism
from detnewton.verdicts.substitute import compute_divergence, compute_logit, solve_margin_shift

_DEVIATION_COUNT = 3.0
_MAX_OPTIMISM_RATIO = 1.0
"""Of the optimism to the training loss. Beyond it the rows are nearly separable, and the estimate does not hold."""
MAX_NOISE_ALLOWANCE = 0.02
"""Of the log-loss: the most that the sampling noise of two snapshots excuses."""
_MIN_HELD_OUT_CLICK_COUNT = 30
_CREDIT_MARGIN_SHARE = 2 / _DEVIATION_COUNT
_MAX_OMITTED_SHARE = 0.99
_MIN_SIGNAL_RATIO = 0.5
_NEGLIGIBLE_INFORMATION = 0.005
_MAX_CLIPPED_SHARE = 0.01
"""Of the clicks in the outermost bins of a histogram, whose margins are unknown."""
_MIN_COPY_RATIO = 2.0


class LossChange(NamedTuple):
    """The candidate's log-loss on new rows over that of the model in service, less 1."""

    expected: float
    lower_bound: float
    """What the rows prove, whatever the two models' volumes are."""
    is_verified: bool = True
    """False if the rows are too few to show that the candidate is not worse."""


class _Worth(NamedTuple):
    """The relative excess of the substitute's log-loss over that of the model in service, on new rows."""

    expected: float = 0.0
    upper_bound: float = 0.0
    optimism: float = 0.0
    """What the coefficients that the substitute lacks gained on their own training rows by chance."""
    intercept_gain: float = 0.0
    """The relative excess of the substitute's log-loss over that with a refitted intercept. `expected` excludes it."""


@dataclass(frozen=True, kw_only=True)
class LossComparison:
    sums: LossSums
    window: Losses
    score_center: float
    parameter_count: float
    served: ServedFit
    shared_ages: Collection[int]
    """The snapshots that the model in service was trained on too."""
    volume_ratio: float
    """The candidate's clicks over those of the model in service. It stands in for an unknown `served.optimism`."""
    information: Information | None = None
    """Of the newest snapshot."""
    served_information: float | None = None
    """A lower bound on that of the last accepted snapshot."""

    @property
    def has_changed_inputs(self) -> bool:
        return self.served.omission is not None and self.served.omission.changes_inputs

    @property
    def entropy(self) -> float:
        return compute_entropy(self.window.click_rate)

    @cached_property
    def _copy_factor(self) -> float:
        click_weight = sum(float(values[LossField.CLICK_WEIGHT]) for values in self.sums.snapshots.values())
        return click_weight / (click_weight - self.sums.duplicate_click_weight)

    @property
    def has_duplicates(self) -> bool:
        """Whether copied rows have raised `optimism`."""
        return self.optimism > self._independent_optimism

    @cached_property
    def _independent_optimism(self) -> float:
        return estimate_optimism(self.window, self.sums.histograms, self.score_center, self.parameter_count)

    @cached_property
    def optimism(self) -> float:
        """Copies of a row add no information, so they multiply the optimism.

        Only an increase of the copies counts, because the model in service is valued as if its rows were independent.
        A model's gain on its own rows is half of its optimism, so the measured gain limits the estimate.
        """
        optimism, copy_ratio = self._independent_optimism, self._copy_factor / (self.served.copy_factor or math.inf)
        if copy_ratio < _MIN_COPY_RATIO or self.window.current is None:
            return optimism
        return max(optimism, min(copy_ratio * optimism, 2 * (self.window.current - self.window.candidate)))

    @cached_property
    def served_optimism(self) -> float:
        if self.served.optimism is None:
            return self.volume_ratio * self.parameter_count / self.window.effective_size
        return min(self.served.optimism * self.window.label_variance, self.window.current or 0.0)

    def estimate_change(self) -> LossChange:
        """Return what the two volumes predict without drift, as far as the measured losses allow it.

        A model's excess over the best possible loss is half of its optimism. The measured difference alone would be
        worse than that prediction in a small window: the more a model overfits, the better it looks on its own rows.
        What the substitute omits is added to the prediction, as far as the measured losses do not make up for it.
        """
        window, optimism, served_optimism = self.window, self.optimism, self.served_optimism
        current_loss = self._estimate_current_loss(self.sums.snapshots, window)
        predicted = (optimism - served_optimism) / 2 / current_loss
        measured = (window.candidate + optimism) / current_loss - 1
        margin, extrapolation = self._compute_margin(window, current_loss), self._estimate_extrapolation_loss()
        worth = self._estimate_worth(current_loss)
        # Gains that the rows do not prove may offset an omission only up to the allowance, whatever their noise is.
        credited = measured + (1 + measured) * worth.intercept_gain
        credited += max(0.0, _CREDIT_MARGIN_SHARE * margin - MAX_NOISE_ALLOWANCE)
        credited /= self._estimate_signal_ratio() if credited < 0 else 1.0
        restored = (1 + credited) * (1 + worth.expected) - 1
        omitted = max(0.0, min(worth.expected + worth.optimism / 2, restored - predicted))
        count_noise = _DEVIATION_COUNT * math.sqrt(2 / window.effective_click_count) * served_optimism / 2
        predicted += omitted
        predicted -= min(count_noise / current_loss + min(omitted, margin), MAX_NOISE_ALLOWANCE, max(predicted, 0.0))
        predicted += extrapolation / current_loss
        lower_bound, upper_bound = _restore_bounds(measured - margin, measured + margin, worth)
        upper_bound += extrapolation / current_loss
        is_verified = optimism <= _MAX_OPTIMISM_RATIO * window.candidate
        if not is_verified:
            lower_bound, upper_bound, predicted = -1.0, math.inf, max(predicted, measured)
        expected = max(min(predicted, upper_bound), lower_bound)
        change = self._apply_held_out_rows(LossChange(expected, lower_bound, is_verified), worth)
        omission = self.served.omission
        if omission and omission.loss_increase is None:
            return change._replace(is_verified=False)
        return change

    def summarize_fit(self, has_offset: bool) -> ServedFit:
        """Return what later retrains need to know of the candidate once it is in service."""
        constant_offset = self._fit_constant_offset() if has_offset else None
        optimism = self._independent_optimism / self.window.label_variance
        return ServedFit(optimism=optimism, constant_offset=constant_offset, copy_factor=self._copy_factor)

    def _fit_constant_offset(self) -> ConstantOffset | None:
        """Return what stands in for the candidate's offsets if a later retrain drops them."""
        non_clicks, clicks = self.sums.get_offset_free_histograms().reshape(2, -1) / self.sums.histograms.sum()
        if clicks[0] + clicks[-1] > _MAX_CLIPPED_SHARE * clicks.sum():
            return None
        margins = self.score_center + SNAPSHOT_BINS.compute_midpoints()
        margin_shift = solve_margin_shift(margins, non_clicks + clicks, float(clicks.sum()))
        loss = non_clicks @ np.logaddexp(0, margins + margin_shift) + clicks @ np.logaddexp(0, -margins - margin_shift)
        return ConstantOffset(margin_shift, max(0.0, float(loss) - self.window.candidate) / self.entropy)

    def bound_change(self, ages: Collection[int]) -> float:
        """Return a lower bound on the relative change of the log-loss on the traffic of the snapshots `ages`."""
        parts = {age: values for age, values in self.sums.snapshots.items() if age in ages}
        if not parts or (losses := compute_losses(np.sum(list(parts.values()), axis=0))) is None:
            return -1.0
        current_loss = self._estimate_current_loss(parts, losses)
        return (losses.candidate + self.optimism) / current_loss - 1 - self._compute_margin(losses, current_loss)

    def _estimate_worth(self, current_loss: float) -> _Worth:
        if (omission := self.served.omission) is None:
            return _Worth()
        share = min((omission.loss_increase or 0.0) * self.entropy / current_loss, _MAX_OMITTED_SHARE)
        increase = max(share / (1 - share), self._bound_information_loss() if omission.columns else 0.0)
        optimism = omission.parameter_share * self.served_optimism / current_loss
        upper_bound = increase if omission.is_bounded and omission.loss_increase is not None else math.inf
        intercept_gain = self._estimate_intercept_gain(current_loss) if omission.columns else 0.0
        if omission.click_logit is not None:
            # A new offset may correct for sampling. The change of the click rate is then no error of the substitute.
            divergence = compute_divergence(compute_logit(self.window.click_rate), omission.click_logit)
            miscalibration = float(divergence) / self.window.candidate
            upper_bound += miscalibration
            increase += miscalibration if omission.columns else 0.0
            intercept_gain = max(0.0, intercept_gain - miscalibration)
        return _Worth(increase - optimism, upper_bound + (1 + upper_bound) * intercept_gain, optimism, intercept_gain)

    def _estimate_intercept_gain(self, current_loss: float) -> float:
        """If an omitted column's mean has moved, the substitute is miscalibrated, but the model in service is not.

        The divergence of the two click rates is the gain of a constant model. Varying predictions have less curvature,
        so they need a larger shift and gain more.
        """
        weight_sum = sum(float(values[:2].sum()) for values in self.sums.snapshots.values())
        predicted_rate, curvature = (value / weight_sum for value in self.sums.current_moments)
        if not (0 < predicted_rate < 1 and curvature > 0):
            return 0.0
        divergence = float(compute_divergence(compute_logit(self.window.click_rate), compute_logit(predicted_rate)))
        gain = divergence * predicted_rate * (1 - predicted_rate) / curvature
        share = min(gain / current_loss, _MAX_OMITTED_SHARE)
        return share / (1 - share)

    def _estimate_signal_ratio(self) -> float:
        """Return the information that the substitute reaches over what it predicts, if the clicks are less predictable.

        Omitted inputs are valued on earlier rows, so the gain that replaces them is scaled to those rows by this ratio.
        """
        if not (self.has_changed_inputs and self.information and self.information.expected is not None):
            return 1.0
        drift = self.information.drift + self.served_optimism / self.window.candidate  # Overfitting is no drift.
        ratio = 1 + drift / (self.information.expected + _NEGLIGIBLE_INFORMATION)
        return min(1.0, max(_MIN_SIGNAL_RATIO, ratio))

    def _bound_information_loss(self) -> float:
        """The curvature understates the worth of a column that separates the labels. The lost information shows it."""
        information = self.information
        if information is None or information.expected is None or self.served_information is None:
            return 0.0
        # If this is the only estimate of an offset's worth, drift in either direction must not hide that worth.
        has_offset = self.served.omission is not None and self.served.omission.has_offset
        retained = information.expected + (min(0.0, information.drift) if has_offset else max(0.0, information.drift))
        return (1 - retained) / (1 - self.served_information) - 1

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
        weight_sum = sum(float(values[:2].sum()) for values in self.sums.snapshots.values())
        divergence, gain = (float(value) / weight_sum for value in self.sums.divergences)
        relative_deviation = math.sqrt(2 / max(self.parameter_count, 1.0))
        noise = (self.optimism + self.served_optimism) / 2 * (1 + _DEVIATION_COUNT * relative_deviation)
        discount = (noise / gain) ** 2 if gain > noise else 1.0
        discount *= 1 - self.served_optimism / self.optimism
        return max(0.0, discount * (divergence - gain) - _DEVIATION_COUNT * self.served_optimism)

    def _estimate_current_loss(self, parts: dict[int, np.ndarray], losses: Losses) -> float:
        """The model in service is optimistic too, on the snapshots that it was trained on."""
        assert losses.current is not None
        weights = {age: float(values[:2].sum()) for age, values in parts.items()}
        shared_share = sum(weight for age, weight in weights.items() if age in self.shared_ages) / sum(weights.values())
        return losses.current + shared_share * self.served_optimism

    def _compute_margin(self, losses: Losses, current_loss: float) -> float:
        """The optimism varies like a chi-squared statistic, and a difference of two losses with its own root."""
        row_optimism = self.optimism / max(self.parameter_count, 1.0)
        row_noise = max(row_optimism, 1 / losses.effective_size)
        variance = 2 * row_optimism * self.optimism + 2 * row_noise * abs(current_loss - losses.candidate)
        return _DEVIATION_COUNT * math.sqrt(variance) / current_loss

    def _apply_held_out_rows(self, change: LossChange, worth: _Worth) -> LossChange:
        """They may always show that the candidate is worse, but need enough clicks to show that it is not."""
        if (held_out := compute_losses(self.sums.held_out)) is None or not held_out.current:
            return change
        ratio = held_out.candidate / held_out.current
        margin = max(ratio, 1.0) / math.sqrt(held_out.effective_click_count)
        lower_bound, upper_bound = _restore_bounds(ratio - 1 - margin, ratio - 1 + margin, worth)
        expected = change.expected
        # With duplicate rows, the candidate was trained on copies of the held-out ones.
        is_evidence = held_out.effective_click_count >= _MIN_HELD_OUT_CLICK_COUNT and not self.has_duplicates
        if is_evidence and upper_bound < math.inf:
            expected = min(expected, upper_bound) if change.is_verified else upper_bound
            change = change._replace(is_verified=True)
        return LossChange(max(expected, lower_bound), max(change.lower_bound, lower_bound), change.is_verified)


def _restore_bounds(lower_bound: float, upper_bound: float, worth: _Worth) -> tuple[float, float]:
    """Convert bounds on the change from the substitute into bounds on the change from the model in service."""
    return lower_bound + min(0.0, worth.expected), upper_bound + (1 + upper_bound) * worth.upper_bound
