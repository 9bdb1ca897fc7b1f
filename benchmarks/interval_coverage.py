"""Measure how often the 95% intervals of `evaluate --baseline` contain the true difference.

Each sample is drawn from one population, whose differences scikit-learn computes.
Run from the repository root: python -m benchmarks.interval_coverage
"""

import argparse

from testing.paired_samples import SCENARIOS, measure_coverage

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[300, 1000, 10_000])
    parser.add_argument("--samples", type=int, default=2000)
    parser.add_argument("--population", type=int, default=500_000)
    arguments = parser.parse_args()
    print("scenario, rows: share with an interval; coverage of log-loss, normalized entropy, calibration, AUC")
    for scenario in SCENARIOS:
        for row_count in arguments.rows:
            share, coverages = measure_coverage(scenario, row_count, arguments.samples, arguments.population)
            print(f"{scenario}, {row_count}: {share:.1%};", *(f"{value:.1%}" for value in coverages), flush=True)
