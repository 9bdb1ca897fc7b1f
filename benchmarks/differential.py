"""Compare the optimizer with a plain damped Newton solver in extended precision, on seeded difficult problems.

python -m benchmarks.differential --count 5000 [--table FILE] [--schedule all] [--l1 1e-3]
"""

import argparse
import os
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tests.differential.absences import SCHEDULES
from tests.differential.comparison import Comparison, compare_lasso, compare_problem
from tests.differential.problems import generate_problem, generate_real_problem


def run_problem(arguments, seed):
    table, schedule, curvature = arguments.table, arguments.schedule, arguments.curvature
    problem = generate_real_problem(table, seed) if table else generate_problem(seed, arguments.exclude_tags)
    absences = [name for name in SCHEDULES if name != "none"]
    names = ["none", absences[seed // 25 % len(absences)]] if schedule == "all" else [schedule]
    try:
        if arguments.l1:
            comparisons = list(compare_lasso(problem, arguments.l1, arguments.memory_share))
        else:
            options = {"curvature": curvature, "memory_share": arguments.memory_share}
            comparisons = [item for name in names for item in compare_problem(problem, name, **options)]
    except Exception:
        comparisons = [Comparison(f"seed {seed}: {traceback.format_exc()}", ["exception"])]
    return sorted(problem.tags), comparisons


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=5000)
    parser.add_argument("--table", type=Path, help="draw the problems from this Parquet or CSV file")
    parser.add_argument("--schedule", choices=[*SCHEDULES, "all"], default="all", help="all: none, and one other")
    parser.add_argument("--curvature", default="auto")
    parser.add_argument("--l1", type=float, default=0.0, help="check the elastic net instead, without absences")
    parser.add_argument("--memory-share", type=float, help="summarize every split, keeping this share of its rows")
    parser.add_argument("--exclude-tags", nargs="+", default=[], help="kinds of difficult data to leave out")
    arguments = parser.parse_args()
    run_seed = partial(run_problem, arguments)
    violation_counts, retrain_count, round_count = Counter(), 0, 0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
        for tags, comparisons in executor.map(run_seed, seeds):
            for comparison in comparisons:
                retrain_count, round_count = retrain_count + 1, round_count + comparison.round_count
                violation_counts.update(comparison.violations)
                if comparison.violations:
                    print(*comparison.violations, tags, comparison.description, flush=True)
    print(f"{arguments.count} problems, {retrain_count} retrains, {round_count} rounds: {dict(violation_counts)}")
    sys.exit(bool(violation_counts))


if __name__ == "__main__":
    main()
