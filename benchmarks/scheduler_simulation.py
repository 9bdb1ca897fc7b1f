"""Run the scheduler's simulation over many seeds, and report how soon retrains end after their last fault."""

import argparse
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.training.scenarios import run_trials

SEEDS_PER_CLUSTER = 5
MAX_RECOVERY_RATIO = 2.0


def run_cluster(first_seed, end_seed, worker_count):
    trials = []
    try:
        trials.extend(run_trials(first_seed, min(SEEDS_PER_CLUSTER, end_seed - first_seed), worker_count))
    except Exception:
        return trials, f"seed {first_seed + len(trials)}: {traceback.format_exc(limit=-1)}"
    return trials, None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=5000)
    parser.add_argument("--workers", type=int, help="the default is drawn from 2 to 48")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    first_seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds, SEEDS_PER_CLUSTER)
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = list(
            executor.map(partial(run_cluster, end_seed=first_seeds.stop, worker_count=arguments.workers), first_seeds)
        )
    trials, errors = [trial for items, _ in results for trial in items], [error for _, error in results if error]
    late = [trial for trial in trials if trial.recovery_ratio > MAX_RECOVERY_RATIO]
    print(*errors, *late, sep="\n")
    ratios = np.percentile([trial.recovery_ratio for trial in trials], [50, 99, 100]).round(2).tolist()
    partial_count = sum(trial.coverage < 1 for trial in trials)
    print(f"{len(trials)} retrains, {len(errors)} violations, {len(late)} late, {partial_count} partial")
    print(f"undisturbed times from the last fault's end to the publication (median, 99%, worst): {ratios}")
    print(
        f"late against a warm retrain although workers restarted: {sum(t.warm_ratio > 2 for t in trials) - len(late)}"
    )
    sys.exit(bool(errors or late))


if __name__ == "__main__":
    main()
