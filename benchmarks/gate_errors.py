"""Both errors of the release gate, against each model's true log-loss: `python -m benchmarks.gate_errors`.

For each random setting, a model of a large hour is followed by hours of up to 1,000 times less volume, each of which is
compared with it. Another model then runs on ordinary traffic, whose volume swings threefold in a day.
"""

import argparse
import math

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.gate_study import MIN_ROW_COUNT, compute_volume_factor, format_ordinary_group, run_study
from detnewton.errors import InputError
from tests.validation.population import Population
from tests.validation.trainer import Trainer

MAX_CELL_COUNT = 30_000_000


def run_setting(seed, arguments):
    """Return (group, is_published, true relative increase of the log-loss) for each retrain after a model's first."""
    threadpool_limits(1)
    generator, results = np.random.default_rng(seed), []
    feature_count = int(generator.choice([4, 20, 100, 400]))
    click_rate = float(generator.choice([0.001, 0.003, 0.02, 0.1, 0.3]))
    sampling_rate = float(generator.choice([1.0, min(0.5, 5 * click_rate)]))
    is_weighted, holdout_fraction = generator.random() < 0.5, float(generator.choice([0, 0, 0.01, 0.2]))
    population = Population(seed, feature_count, click_rate)
    row_share = click_rate + sampling_rate * (1 - click_rate)
    max_row_count = min(3_000_000, arguments.cells // feature_count)
    settings = {"holdout_fraction": holdout_fraction, "negative_sampling_rate": 1.0 if is_weighted else sampling_rate}

    def run_hour(trainer, row_count, group):
        impression_count = int(max(MIN_ROW_COUNT, row_count) / row_share)
        hour, served = (
            population.draw_hour(impression_count, sampling_rate, is_weighted, holdout_fraction),
            trainer.model,
        )
        try:
            result = trainer.run_retrain([hour])
        except (AssertionError, InputError):  # It has not converged, or has no training click.
            return
        if served is not None:
            increase = population.compute_log_loss(result.model) / population.compute_log_loss(served) - 1
            results.append((group, not result.violations, increase))

    trainer = Trainer(**settings)
    run_hour(trainer, max_row_count, "")
    served = trainer.model, trainer.baseline
    for factor in 10 ** -generator.uniform(0.3, 3, 12):
        run_hour(trainer, factor * max_row_count, "after a large hour")
        trainer.model, trainer.baseline = served
    trainer = Trainer(**settings)
    row_count = math.exp(generator.uniform(math.log(max_row_count / 300), math.log(max_row_count / 4)))
    click_ratio = row_count / row_share * click_rate / feature_count
    group = format_ordinary_group(click_ratio)
    for hour in range(arguments.hours):
        run_hour(trainer, row_count * compute_volume_factor(hour), group)
    return results


if __name__ == "__main__":
    run_study(
        run_setting,
        argparse.ArgumentParser(description=__doc__),
        default_setting_count=40,
        default_cell_count=MAX_CELL_COUNT,
    )
