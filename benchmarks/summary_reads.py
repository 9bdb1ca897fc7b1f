"""Count the reads that summaries need in memory, and compare each sampled bound with the true gap.

python -m benchmarks.summary_reads --rows 8000000 --features 20 [--memory-shares 0.0625] [--layout regional]
"""

import argparse

import numpy as np
from scipy.special import expit

from detnewton.datasets.synthetic.spec import Layout
from tests.optimizer.datasets import generate_hour
from tests.optimizer.driver import Driver, describe_rounds
from tests.optimizer.summarizing_workers import list_checks


def estimate_gap(shards, point, l2):
    """Return half of the squared Newton decrement over the objective, in float64."""
    penalty = np.append(np.full(len(point) - 1, l2), 0.0) * sum(len(shard.labels) for shard in shards)
    loss, gradient, hessian = penalty @ point**2 / 2, penalty * point, np.diag(penalty)
    for shard in shards:
        design = np.column_stack([shard.features, np.ones(len(shard.labels))])
        margins = design @ point
        probabilities = expit(margins)
        loss += np.sum(np.logaddexp(0, margins) - shard.labels * margins)
        gradient += (probabilities - shard.labels) @ design
        design *= np.sqrt(probabilities * (1 - probabilities))[:, None]
        hessian += design.T @ design
    return gradient @ np.linalg.solve(hessian, gradient) / 2 / loss


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--features", type=int, default=20)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--memory-shares", type=float, nargs="+", default=[1 / 16])
    parser.add_argument("--layout", type=Layout, default=Layout.SHUFFLED)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    sizes = {"shard_count": arguments.workers, "rows_per_shard": arguments.rows // arguments.workers}
    options = {"feature_count": arguments.features, "layout": arguments.layout, "seed": arguments.seed}
    hours = [generate_hour(hour, **sizes, **options) for hour in range(2)]
    for share in arguments.memory_shares:
        driver = Driver(thread_count=arguments.threads, memory_share=share, seed=arguments.seed)
        print(f"share {share:.4g}: {share * arguments.rows / (arguments.features + 1):.0f} rows for each feature")
        for name, shards in zip(("cold", "warm"), hours, strict=True):
            result = driver.run_retrain(shards)
            model = result.model
            gap = estimate_gap(shards, np.append(model.coefficients, model.intercept), model.l2)
            read_count = result.read_count if share else model.round_count + bool(result.renewal)
            print(f"  {name}: {read_count} reads, {model.convergence_check}, gap {gap:.2g}; {describe_rounds(result)}")
            for point, bound in list_checks(result):
                print(f"    check: bound {bound:.2g}, gap {estimate_gap(shards, point, model.l2):.2g}", flush=True)
            assert gap <= model.gap_bound + 1e-13


if __name__ == "__main__":
    main()
