"""Rounds to convergence, the one that loads included, over consecutive hours of several seeds.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.rounds large small regional-100 regional-400 skewed time-ordered
Add `--curvature mean` or another method for a comparison, `--release` for the estimator of release 0.1.0, and
`--absent-share 0.02` for random absences. Every model's gap is checked independently.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from benchmarks.verification import estimate_model_gap
from detnewton.datasets.synthetic.spec import Layout, ShardSizes, SyntheticSpec
from testing import estimator_0_1
from tests.optimizer.driver import Driver, generate_shards

REGIONAL = {"layout": Layout.REGIONAL, "site_count": 4}
SUITES = {
    "large": SyntheticSpec(shard_count=20, rows_per_shard=50_000),
    "small": SyntheticSpec(shard_count=1000, rows_per_shard=1500),
    "regional-100": SyntheticSpec(shard_count=32, rows_per_shard=50_000, **REGIONAL),
    "regional-400": SyntheticSpec(shard_count=8, rows_per_shard=250_000, feature_count=400, **REGIONAL),
    "regional-sampled": SyntheticSpec(shard_count=8, rows_per_shard=2_000_000, **REGIONAL),
    "skewed": SyntheticSpec(shard_count=40, rows_per_shard=40_000, layout=Layout.SKEWED),
    "skewed-zipf": SyntheticSpec(shard_count=40, rows_per_shard=40_000, layout=Layout.SKEWED, sizes=ShardSizes.ZIPF),
    "time-ordered": SyntheticSpec(shard_count=40, rows_per_shard=40_000, layout=Layout.TIME_ORDERED),
    "sorted": SyntheticSpec(shard_count=40, rows_per_shard=40_000, layout=Layout.SORTED_BY_LABEL),
    "800-shuffled": SyntheticSpec(shard_count=800, rows_per_shard=5000, feature_count=20),
    "800-regional": SyntheticSpec(shard_count=800, rows_per_shard=5000, feature_count=20, **REGIONAL),
}


@dataclass
class Retrain:
    round_count: int
    pooled_round_count: int
    gap: float
    exponents: tuple = ()
    """One for each step that was a determinant-weighted average."""
    delay_count: int = 0
    extra_round_count: int = 0


def run_release(spec, arguments):
    def generate_hours():
        for hour in range(1 + arguments.warm_hours):
            shards = generate_shards(replace(spec, hour=hour))
            yield [estimator_0_1.Shard(shard.features, shard.labels, shard.site) for shard in shards]

    results = estimator_0_1.run_hours(generate_hours(), curvature=arguments.curvature)
    gaps = (estimate_model_gap(result.model, shards) for result, shards in zip(results, generate_hours(), strict=True))
    return [Retrain(r.exchange_count, r.model.pooled_round_count, gap) for r, gap in zip(results, gaps, strict=True)]


def run_hours(spec, arguments):
    driver, undisturbed, retrains = Driver(should_verify=False), Driver(should_verify=False), []
    generator, absent_count = np.random.default_rng(spec.seed), round(arguments.absent_share * spec.shard_count)
    settings = {"curvature": arguments.curvature, "max_rounds": 600, "gate": False}
    for hour in range(1 + arguments.warm_hours):
        shards = generate_shards(replace(spec, hour=hour))
        result = driver.run_retrain(
            shards, find_absent=lambda _: generator.choice(spec.shard_count, absent_count, replace=False), **settings
        )
        model, exponents = result.model, tuple(update.weights.exponent for update in result.updates if update.weights)
        gap = estimate_model_gap(model, shards)
        assert model.converged and gap <= 1e-8, (spec, hour, gap, result.updates[-1].failure)
        baseline = undisturbed.run_retrain(shards, **settings).model if absent_count else model
        extra_count = model.round_count - baseline.round_count
        retrains.append(
            Retrain(model.round_count, model.pooled_round_count, gap, exponents, result.delay_count, extra_count)
        )
    return retrains


def run_seed(arguments, spec, seed):
    return (run_release if arguments.release else run_hours)(
        replace(spec, seed=seed, shard_count=arguments.shards or spec.shard_count), arguments
    )


def count_values(values):
    return ", ".join(f"{value} x{count}" for value, count in sorted(Counter(values).items()))


def describe_retrains(retrains, has_absences):
    text = f"rounds {count_values(item.round_count for item in retrains)}"
    text += f"; pooled {count_values(item.pooled_round_count for item in retrains)}"
    if exponents := [exponent for item in retrains for exponent in item.exponents]:
        step_count = sum(item.round_count - 2 for item in retrains)
        text += f"; {len(exponents)} of {step_count} later steps averaged, exponent >= {min(exponents):.2f}"
    if has_absences:
        text += f"; extra rounds {count_values(item.extra_round_count for item in retrains)}"
        text += f"; delays {count_values(item.delay_count for item in retrains)}"
    return f"{text}; worst gap {max(item.gap for item in retrains):.1e}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(901, 906))
    parser.add_argument("--warm-hours", type=int, default=24)
    parser.add_argument("--curvature", default="auto")
    parser.add_argument("--release", action="store_true")
    parser.add_argument("--absent-share", type=float, default=0.0)
    parser.add_argument("--processes", type=int, default=5, help="regional-400 needs 10 GB in each")
    parser.add_argument("--shards", type=int, help="replaces each suite's shard count")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        for suite in arguments.suites:
            results = list(executor.map(partial(run_seed, arguments, SUITES[suite]), arguments.seeds))
            for start, hours in (("cold", slice(1)), ("warm", slice(1, None))):
                retrains = [retrain for result in results for retrain in result[hours]]
                print(f"{suite}, {start}: {describe_retrains(retrains, arguments.absent_share > 0)}", flush=True)


if __name__ == "__main__":
    main()
