"""How often a healthy hour's model is over 5% worse than the last one: `python -m benchmarks.gate_conflicts`.

Each such hour forces any gate either to reject ordinary traffic or to publish a clearly worse model.
"""

import argparse

import numpy as np

from tests.validation.population import Population
from tests.validation.trainer import Trainer

FEATURE_COUNT, CLICK_RATE = 20, 0.03


def measure_week(seed, click_ratio, hour_count):
    """Return the true relative increase of the log-loss from each hour's model to the next."""
    population, trainer = Population(seed, FEATURE_COUNT, CLICK_RATE), Trainer(gate=False)
    hours = (population.draw_hour(int(click_ratio * FEATURE_COUNT / CLICK_RATE)) for _ in range(hour_count + 1))
    losses = np.array([population.compute_log_loss(trainer.run_retrain([hour]).model) for hour in hours])
    return losses[1:] / losses[:-1] - 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weeks", type=int, default=4)
    parser.add_argument("--hours", type=int, default=168, help="of each week")
    arguments = parser.parse_args()
    print("Clicks for each feature | weeks with such an hour | such hours | largest increase")
    for click_ratio in (1, 3, 5, 10, 20):
        increases = np.array([measure_week(seed, click_ratio, arguments.hours) for seed in range(arguments.weeks)])
        is_worse = increases > 0.05
        counts = f"{is_worse.any(axis=1).sum()} of {arguments.weeks} | {is_worse.sum()} of {is_worse.size}"
        print(f"| {click_ratio} | {counts} | {increases.max():.1%} |", flush=True)
