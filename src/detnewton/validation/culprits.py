"""Finds the snapshots that harm their window's model although they pass every check by themselves."""

from collections.abc import Collection, Mapping
from functools import cache

import numpy as np

from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.update import Update
from detnewton.validation.loss_check import LossComparison
from detnewton.validation.overfitting import compute_losses
from detnewton.validation.units import DeviationChange

_MIN_SIZE_RATIO = 1.5


def find_harmful_changes(
    changes: Mapping[int, list[DeviationChange]],
    comparison: LossComparison,
    update: Update,
    max_increase: float,
) -> dict[int, DeviationChange]:
    """Return the costliest change of each age whose changes have moved coefficients so that the others fit worse.

    A change counts by itself, and together with all rescaled columns. `max_increase` is a share of the log-loss.
    """
    assert update.state.current_point is not None
    window, coefficient_changes, harmful = comparison.window, update.coefficients - update.state.current_point[:-1], {}
    max_variance = max_increase * window.candidate / window.label_variance
    noise = (comparison.optimism + comparison.served_optimism) / window.label_variance
    get_correlations = cache(lambda: _compute_correlations(update))
    for age, items in changes.items():
        columns, is_rescaled = [item.column for item in items], np.array([item.is_rescaled for item in items])
        margin_changes = coefficient_changes[columns] * [item.usual_deviation for item in items]
        variance = np.square(margin_changes).max()
        if variance <= max_variance and (rescaled_count := is_rescaled.sum()) > 1:
            margin_changes, joint_changes = margin_changes * is_rescaled, np.zeros_like(coefficient_changes)
            joint_changes[columns] = margin_changes
            # The changed snapshot itself correlates columns whose means have moved, so both estimates count.
            variance = max(joint_changes @ joint_changes, joint_changes @ get_correlations() @ joint_changes)
            variance -= noise * min(1.0, rescaled_count / max(comparison.parameter_count, 1.0))
        if variance > max_variance:
            harmful[age] = items[int(np.abs(margin_changes).argmax())]
    is_confirmed = comparison.bound_change(comparison.sums.snapshots.keys() - harmful.keys()) > max_increase
    return harmful if is_confirmed else {}


def _compute_correlations(update: Update) -> np.ndarray:
    """Return the features' correlation matrix, with each row weighted by its curvature."""
    assert update.state.frame is not None
    model = CurvatureModel(update.state.frame, update.reference)
    hessian = model.restore_matrix(model.loss_hessian)
    with np.errstate(all="ignore"):
        covariances = hessian[:-1, :-1] - np.outer(hessian[-1, :-1], hessian[-1, :-1]) / hessian[-1, -1]
        deviations = np.sqrt(np.diag(covariances))
        return np.asarray(np.clip(np.nan_to_num(covariances / deviations / deviations[:, None]), -1.0, 1.0))


def find_dominant_snapshots(comparison: LossComparison, ages: Collection[int]) -> list[int]:
    """Return those of `ages` whose few heavy rows lower the effective size of the window."""
    parts = comparison.sums.snapshots

    def is_dominant(age: int) -> bool:
        others = [values for other, values in parts.items() if other != age and other not in ages]
        if age not in parts or not others:
            return False
        without, together = (compute_losses(np.sum(items, axis=0)) for items in (others, [*others, parts[age]]))
        return bool(without and together and without.effective_size > _MIN_SIZE_RATIO * together.effective_size)

    return list(filter(is_dominant, ages))
