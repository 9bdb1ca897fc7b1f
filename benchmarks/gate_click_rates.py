"""Both errors of the release gate on click rates whose rows have fallen: `python -m benchmarks.gate_click_rates`.

For each random setting, a model of aggregated rows is followed by hours with up to 12 times fewer distinct rows.
The impressions of a row share a residual. The features are continuous, or categories whose residuals recur.
"""

import argparse

import numpy as np
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.gate_study import run_study
from tests.validation.trainer import Hour, Trainer

FRESH_ROW_COUNT = 10_000


def run_setting(seed, arguments):
    """Return (group, is_published, true relative increase of the log-loss) for each retrain after the first."""
    threadpool_limits(1)
    generator, results = np.random.default_rng(seed), []
    feature_count, is_table = int(generator.choice([10, 30, 60])), generator.random() < 0.3
    residual_deviation, max_count = generator.choice([0, 0.2, 0.5, 0.8]), int(generator.choice([200, 20_000]))
    row_count = min(int(feature_count * generator.uniform(6, 30)), arguments.cells // feature_count)
    effects = generator.normal(0, 0.5 if is_table else 0.55 / feature_count**0.5, feature_count)
    cell_categories = np.eye(feature_count)[:, np.arange(row_count) % feature_count]
    cell_residuals = generator.normal(0, residual_deviation, row_count)

    def draw_rows(count, coefficients):
        """Return the columns, and each row's true click probability."""
        features = generator.normal(size=(feature_count, count))
        residuals = generator.normal(0, residual_deviation, count)
        if is_table:
            features, residuals = cell_categories[:, :count], cell_residuals[:count]
        probabilities = expit(coefficients @ features + residuals - 2.5)
        counts = generator.integers(max_count // 10, max_count, count)
        columns = {f"x{index:02}": values for index, values in enumerate(features)}
        return columns | {
            "weight": 1.0 * counts,
            "label": generator.binomial(counts, probabilities) / counts,
        }, probabilities

    trainer = Trainer(weight="weight")
    trainer.run_retrain([Hour(0, {"site": draw_rows(row_count, effects)[0]})])
    served_model, served_baseline = trainer.model, trainer.baseline
    for number in range(1, arguments.hours + 1):
        distinct_count = max(int(1.3 * feature_count), int(row_count / 12 ** generator.random()))
        drift, copy_count = generator.choice([0, 0, 0.5, 1.0]), int(generator.choice([1, 1, 1, 6]))
        coefficients = effects + drift * effects.std() * generator.normal(size=feature_count)
        columns = {
            name: np.tile(values, copy_count) for name, values in draw_rows(distinct_count, coefficients)[0].items()
        }
        trainer.model, trainer.baseline = served_model, served_baseline
        result = trainer.run_retrain([Hour(number, {"site": columns})])
        fresh_columns, probabilities = draw_rows(distinct_count if is_table else FRESH_ROW_COUNT, coefficients)
        margins = np.array([model.compute_margins(fresh_columns) for model in (result.model, served_model)])
        loss, served_loss = (np.logaddexp(0, margins) - probabilities * margins).mean(axis=1)
        group = f"{'table' if is_table else 'continuous'}, {'drift' if drift else 'no drift'}"
        results.append((group, not result.violations, float(loss / served_loss - 1)))
    return results


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    run_study(run_setting, parser, default_setting_count=100, default_cell_count=200_000)
