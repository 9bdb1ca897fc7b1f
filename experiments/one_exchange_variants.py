"""Prototypes of the one-exchange step, including leverage reweighting (journal/decisions/one-exchange-steps.md).

OPENBLAS_NUM_THREADS=1 python -m experiments.one_exchange_variants --local-step --point-count 4 --leverage
"""

import argparse

import numpy as np
from scipy.special import expit

from detnewton.datasets.synthetic.rows import generate_shard
from detnewton.datasets.synthetic.spec import SyntheticSpec
from detnewton.numerics.weights import compute_weights


class Problem:
    """Equal shards in one array (shard, row, column), standardized, with the intercept last."""

    def __init__(self, spec, basis=None):
        shards = [generate_shard(spec, index) for index in range(spec.shard_count)]
        features = np.stack([rows.features for rows in shards])
        self.labels = np.stack([rows.labels for rows in shards]).astype(float)
        self.basis = basis or (features.mean((0, 1), dtype=float), features.std((0, 1), dtype=float))
        self.rows = np.dstack([(features - self.basis[0]) / self.basis[1], np.ones(self.labels.shape)])
        self.penalty = np.append(1e-6 / self.basis[1] ** 2, 0)

    def compute_loss(self, point):
        margins = self.rows @ point
        return np.mean(np.logaddexp(0, margins) - self.labels * margins) + self.penalty @ point**2 / 2

    def compute_gradients(self, point):
        residuals = (expit(self.rows @ point) - self.labels) / self.labels.shape[1]
        return (residuals[:, None, :] @ self.rows)[:, 0] + self.penalty * point

    def compute_hessians(self, point, leverage_share=0.0):
        """Inflating each row by its leverage removes `leverage_share` of the inversion bias."""
        hessians = []
        for rows in self.rows:
            probabilities = expit(rows @ point)
            scaled = rows * np.sqrt(probabilities * (1 - probabilities) / len(rows))[:, None]
            if leverage_share:
                leverages = (scaled @ np.linalg.inv(scaled.T @ scaled + np.diag(self.penalty)) * scaled).sum(axis=1)
                scaled *= np.sqrt(1 + leverage_share * leverages / (1 - np.minimum(leverages, 0.9)))[:, None]
            hessians.append(scaled.T @ scaled + np.diag(self.penalty))
        return np.array(hessians)

    def solve_exactly(self):
        point = np.append(np.zeros(len(self.penalty) - 1), -3.4)
        for _ in range(12):
            step = np.linalg.solve(self.compute_hessians(point).mean(0), self.compute_gradients(point).mean(0))
            while self.compute_loss(point - step) > self.compute_loss(point) + 1e-15:
                step /= 2
            point = point - step
        return point


def solve_each(hessians, targets):
    return np.linalg.solve(hessians, targets[..., None])[..., 0]


def run_rounds(problem, point, options):
    """Yield the verified gap bound of each round."""
    points, gradients, exponent = [], [], 0.3
    while True:
        local, hessians = problem.compute_gradients(point), problem.compute_hessians(point)
        targets, displacement = local, np.zeros_like(point)
        if points:
            moves = np.diff(points[-options.point_count :], axis=0)
            changes = np.diff(gradients[-options.point_count :], axis=0)
            mixture = np.linalg.lstsq(changes.mean(1) @ moves.T, changes.mean(1) @ (point - points[-1]))[0]
            base = gradients[-1] + np.tensordot(mixture, changes, 1)
            targets, displacement = local - base + base.mean(0), point - points[-1] - mixture @ moves
        steps = solve_each(hessians, targets)
        yield 0.62 * (targets * steps).sum(axis=1).mean() / problem.compute_loss(point)
        if options.leverage:
            inflated = problem.compute_hessians(point, 1 - exponent)
            steps = solve_each(inflated, targets + (inflated - hessians) @ displacement)
        log_determinants = np.linalg.slogdet(hessians)[1]
        for exponent in np.linspace(1, 0, 101):
            weights = compute_weights(np.ones(len(steps)), log_determinants, exponent)
            if 1 / (weights @ weights) >= options.floor * len(steps):
                break
        step, is_held = weights @ steps, not points and not options.local_step
        if not points or np.any(point != points[-1]):
            points, gradients = [*points, point], [*gradients, local]
        window = max(2, options.point_count)
        moves, changes = np.diff(points[-window:], axis=0), np.diff(gradients[-window:], axis=0).mean(1)
        step += np.linalg.lstsq(moves @ changes.T, moves @ local.mean(0) - changes @ step, rcond=1e-14)[0] @ moves
        point = point if is_held else point - step


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=1000)
    parser.add_argument("--rows", type=int, default=1500)
    parser.add_argument("--point-count", type=int, default=1)
    parser.add_argument("--floor", type=float, default=0.5)
    parser.add_argument("--local-step", action="store_true")
    parser.add_argument("--leverage", action="store_true")
    options = parser.parse_args()
    sizes = {"shard_count": options.shards, "rows_per_shard": options.rows, "seed": 1}
    previous = Problem(SyntheticSpec(**sizes))
    rounds = run_rounds(Problem(SyntheticSpec(**sizes, hour=1), previous.basis), previous.solve_exactly(), options)
    for round_number, bound in zip(range(1, 20), rounds, strict=False):
        print(f"round {round_number}: gap bound {bound:.0e}")
        if bound < 1e-8:
            break


if __name__ == "__main__":
    main()
