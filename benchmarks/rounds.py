"""Rounds to convergence on each split of the data, worst of five seeds, with the real state machine in memory.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.rounds large small unlike-100 unlike-400
"""

import argparse
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace

import numpy as np

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton.data.synthetic_spec import Layout, ShardSizes, SyntheticSpec
from detnewton.formats.settings import Curvature
from tests.retrain.simulation import Simulation, generate_shards

UNLIKE_SPLITS = [
    (Layout.REGIONAL, ShardSizes.EVEN),
    (Layout.REGIONAL, ShardSizes.ZIPF),
    (Layout.TIME_ORDERED, ShardSizes.EVEN),
    (Layout.SORTED_BY_LABEL, ShardSizes.EVEN),
    (Layout.SKEWED, ShardSizes.EVEN),
]
SUITES = {
    "large": [SyntheticSpec(shard_count=count, rows_per_shard=50_000) for count in (100, 20)],
    "small": [SyntheticSpec(shard_count=1000, rows_per_shard=1500)],
    "unlike-100": [
        SyntheticSpec(shard_count=40, rows_per_shard=40_000, layout=layout, sizes=sizes)
        for layout, sizes in UNLIKE_SPLITS
    ],
    "unlike-400": [
        SyntheticSpec(shard_count=5, rows_per_shard=640_000, feature_count=400, layout=layout, sizes=sizes)
        for layout, sizes in UNLIKE_SPLITS
    ],
}


def run_checked(simulation, shards, thread_count, **settings):
    """Return the round summaries and the independent gap."""
    result = simulation.run_retrain(shards, gate=False, **settings)
    point = np.append(result.model.coefficients, result.model.intercept)
    with ThreadPoolExecutor(thread_count) as executor:
        sums = executor.map(lambda rows: sum_derivatives(rows.features, rows.labels, point), shards.values())
        gap = estimate_gap(point, result.model.l2, sums)
    assert result.model.converged and gap <= 1e-8, (gap, result.outcome)
    return result.summaries, gap


def run_seed(spec, warm_hour_count, thread_count):
    simulation, runs = Simulation(thread_count=thread_count), {"warm": []}
    for hour in range(1 + warm_hour_count):
        shards = generate_shards(replace(spec, hour=hour))
        runs.setdefault("warm" if hour else "cold", []).append(run_checked(simulation, shards, thread_count))
        if hour == 0:
            pooling = Simulation(thread_count=thread_count)
            runs["cold, pooling"] = [run_checked(pooling, shards, thread_count, curvature=Curvature.POOLED)]
        del shards
    return runs


def describe_runs(runs):
    weights = [summary.weights for summaries, _ in runs for summary in summaries if summary.weights]
    text = f"rounds {[len(summaries) for summaries, _ in runs]}"
    text += f", pooled {[sum(summary.kind == 'pooled' for summary in summaries) for summaries, _ in runs]}"
    if weights:
        exponents = [item.exponent for item in weights]
        text += f", exponent {min(exponents):.2f} to {max(exponents):.2f}"
        text += f", median blend {np.median([item.blend for item in weights]):.2f}"
    return f"{text}, worst gap {max(gap for _, gap in runs):.1e}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(401, 406))
    parser.add_argument("--warm-hours", type=int, default=2)
    parser.add_argument("--processes", type=int, default=1, help="unlike-400 needs 11 GB in each")
    parser.add_argument("--threads", type=int, default=10)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        for spec in (spec for suite in arguments.suites for spec in SUITES[suite]):
            futures = [
                executor.submit(run_seed, replace(spec, seed=seed), arguments.warm_hours, arguments.threads)
                for seed in arguments.seeds
            ]
            results = [future.result() for future in futures]
            print(f"{spec.layout}, {spec.sizes}: {spec.shard_count} x {spec.rows_per_shard} x {spec.feature_count}")
            for start in ("cold", "cold, pooling", "warm"):
                print(f"  {start}: {describe_runs([run for runs in results for run in runs[start]])}", flush=True)


if __name__ == "__main__":
    main()
