"""The documented objective and its optimum, by damped Newton iteration in float64."""

from collections.abc import Collection
from functools import cached_property

import numpy as np
from scipy.special import expit

from acceptance.data import Snapshot, generate_rows


class Problem:
    """The weighted mean log-loss of a snapshot without `missing_shards`, plus `l2 / 2` times the squared norm.

    A point holds the coefficients in raw units, followed by the intercept of the centred columns.
    """

    def __init__(self, snapshot: Snapshot, missing_shards: Collection[str], l2: float) -> None:
        indices = [index for index, name in enumerate(snapshot.shard_names) if name not in missing_shards]
        shards = [generate_rows(snapshot, index) for index in indices]
        features = np.concatenate([shard.features for shard in shards])
        weights = np.concatenate([shard.weights for shard in shards])
        self.means = features.mean(axis=0)
        self.design = np.column_stack([features - self.means, np.ones(len(features))])
        self.labels = np.concatenate([shard.labels for shard in shards])
        self.offsets = np.concatenate([shard.offsets for shard in shards]) - np.log(snapshot.negative_sampling_rate)
        self.weight_sum = weights.sum()
        self.shares = weights / self.weight_sum
        self.penalties = np.append(np.full(features.shape[1], l2), 0.0)

    def convert_to_point(self, coefficients: list[float], intercept: float) -> np.ndarray:
        return np.append(coefficients, intercept + self.means @ coefficients)

    def compute_objective(self, point: np.ndarray) -> float:
        margins = self.design @ point + self.offsets
        losses = np.logaddexp(0, np.where(self.labels == 1, -margins, margins))
        return float(self.shares @ losses + self.penalties @ point**2 / 2)

    def compute_derivatives(self, point: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        probabilities = expit(self.design @ point + self.offsets)
        gradient = self.design.T @ (self.shares * (probabilities - self.labels)) + self.penalties * point
        curvatures = self.shares * probabilities * (1 - probabilities)
        return gradient, (self.design.T * curvatures) @ self.design + np.diag(self.penalties)

    @cached_property
    def optimum(self) -> np.ndarray:
        point = np.zeros(self.design.shape[1])
        for _ in range(200):
            gradient, hessian = self.compute_derivatives(point)
            step = np.linalg.solve(hessian, gradient)
            if gradient @ step < 1e-14:
                return point - step
            objective = self.compute_objective(point)
            while self.compute_objective(point - step) > objective:
                step /= 2
            point = point - step
        raise ArithmeticError("the reference solver did not converge in 200 iterations")

    def compute_gap(self, point: np.ndarray) -> float:
        return self.compute_objective(point) / self.compute_objective(self.optimum) - 1

    def compute_standard_errors(self) -> np.ndarray:
        """Return the standard errors of the coefficients, with sample weights as frequencies."""
        _, hessian = self.compute_derivatives(self.optimum)
        return np.sqrt(np.diag(np.linalg.inv(hessian * self.weight_sum)))[:-1]
