"""The method's claim: under the theorem's sampling, only the determinant-weighted step error keeps falling.

python -m benchmarks.step_error --plot docs/step-error.png
"""

import argparse

import numpy as np

from detnewton.numerics.linear_solver import CholeskySolver
from detnewton.numerics.weights import compute_weights


def measure_step_errors(worker_counts, seed, feature_count=10, row_count=5000, sample_size=200):
    """Return the relative errors, in the Hessian's norm, of the plain mean and of the determinant-weighted mean.

    Each worker keeps each row by an independent Bernoulli trial and divides by the expected sample size.
    """
    generator = np.random.default_rng(seed)
    rows = generator.normal(size=(row_count, feature_count)) * np.sqrt(generator.exponential(size=(row_count, 1)))
    penalty, gradient = 1e-3 * np.eye(feature_count), generator.normal(size=feature_count)
    exact = CholeskySolver(rows.T @ rows / row_count + penalty)
    steps, log_determinants = [], []
    for _ in range(max(worker_counts)):
        sample = rows[generator.random(row_count) < sample_size / row_count]
        solver = CholeskySolver(sample.T @ sample / sample_size + penalty)
        steps.append(solver.solve(gradient))
        log_determinants.append(solver.compute_log_determinant())

    def compute_error(count, exponent):
        weights = compute_weights(np.ones(count), np.array(log_determinants[:count]), exponent)
        error = weights @ steps[:count] - exact.solve(gradient)
        return np.sqrt(error @ exact.matrix @ error / (gradient @ exact.solve(gradient)))

    return np.array([[compute_error(count, exponent) for count in worker_counts] for exponent in (0.0, 1.0)])


def main():
    from matplotlib.figure import Figure

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plot", required=True)
    parser.add_argument("--workers", type=int, nargs="+", default=[10, 30, 100, 300, 1000, 3000, 10_000, 30_000])
    arguments = parser.parse_args()
    worker_counts = arguments.workers
    errors = np.median([measure_step_errors(worker_counts, seed) for seed in range(9)], axis=0)
    figure = Figure(figsize=(6.4, 4), layout="constrained")
    axes = figure.subplots()
    for label, values in zip(["plain mean", "determinant weights"], errors, strict=True):
        axes.loglog(worker_counts, values, "o-", label=label)
        print(label, np.round(values, 4))
    axes.set(xlabel="workers", ylabel="relative error of one Newton step", title="10 features, 200 rows per worker")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.plot, dpi=110)


if __name__ == "__main__":
    main()
