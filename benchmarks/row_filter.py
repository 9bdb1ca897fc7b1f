"""Time `train --where` against `train` on a copy of only the selected rows, and check each model's gap.

python -m benchmarks.row_filter --rows 2000000 --features 40 [--memory-limit 60MB]
"""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np

from testing.filtered_rows import compute_gap, generate_columns, train_model, write_parts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=40)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--selectivities", type=float, nargs="+", default=[0.001, 0.01, 0.2501, 1])
    parser.add_argument("--orders", nargs="+", choices=["shuffled", "sorted"], default=["shuffled", "sorted"])
    parser.add_argument("--memory-limit")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    ranks = np.random.default_rng(1).random(arguments.rows)
    columns = generate_columns(arguments.rows, arguments.features) | {"shuffled": ranks, "sorted": np.sort(ranks)}
    options = ["--exclude", "shuffled,sorted", "--workers", arguments.workers]
    options += ["--memory-limit", arguments.memory_limit] if arguments.memory_limit else []
    with tempfile.TemporaryDirectory() as directory:
        source = write_parts(Path(directory, "all"), columns, 16)
        for order, selectivity in ((order, share) for order in arguments.orders for share in arguments.selectivities):
            is_selected, condition = columns[order] < selectivity, f"{order} < {selectivity}"
            copy = write_parts(Path(directory, "copy"), columns, 16, is_selected)
            cases = {"where": (source, "--where", condition), "copy": (copy,)}
            results = {name: [] for name in cases}
            for name in list(cases) * arguments.repeats:
                start_time = time.perf_counter()
                model = train_model(*cases[name], *options)
                seconds, gap = time.perf_counter() - start_time, compute_gap(model, columns, is_selected)
                assert gap <= 1e-8 and model["row_count"] == is_selected.sum()
                results[name].append(
                    f"{seconds:.2f} s, {model['round_count']} rounds, {model['convergence_check']} {gap:.0e}"
                )
            print(condition, *(f"| {name}: {'; '.join(runs)}" for name, runs in results.items()), flush=True)
            shutil.rmtree(copy)


if __name__ == "__main__":
    main()
