"""Every curvature option on the same running cluster, with 150 ms added to each reply: rounds, bytes and seconds.

python -m benchmarks.rivals --plot rivals.png
"""

import argparse
import contextlib
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import msgspec
from matplotlib.figure import Figure

from detnewton.datasets.synthetic.files import write_snapshot
from detnewton.datasets.synthetic.spec import Layout, SyntheticSpec
from detnewton.formats.settings import Curvature
from testing.cluster import RunningCluster
from testing.reference import compute_objective, read_dataset, solve_reference
from tests.training.delayed_workers import replace_workers, set_reply_delays

L2 = 1e-6
PLOTTED_ROUND_COUNT = 16
SPECS = {
    "large shuffled": SyntheticSpec(shard_count=40, rows_per_shard=50_000, seed=401),
    "small shuffled": SyntheticSpec(shard_count=1000, rows_per_shard=1500, seed=401),
    "regional": SyntheticSpec(shard_count=40, rows_per_shard=50_000, layout=Layout.REGIONAL, seed=401),
}


def run_retrain(client, snapshot, dataset, optimum, curvature, **settings):
    """Print one result. Return the final model, and the independent gap after each of the first rounds."""
    start, max_rounds = time.monotonic(), 600 if curvature is Curvature.LBFGS else 40
    retrain_id = client.submit_retrain(
        snapshot, l2=L2, curvature=curvature, gate=False, allow_older=True, max_rounds=max_rounds, **settings
    )
    status = client.wait_for_retrain(retrain_id)
    seconds, versions = time.monotonic() - start, range(status.version - status.round_count + 1, status.version + 1)
    byte_count = sum(client.get_round(version).contribution_bytes for version in versions)
    *models, final = map(client.get_model, [*versions[:PLOTTED_ROUND_COUNT], status.version])
    *gaps, gap = (compute_objective(dataset, L2, m.coefficients, m.intercept) / optimum - 1 for m in [*models, final])
    print(
        f"  {snapshot} {curvature:16} {final.round_count:3} rounds, {final.pooled_round_count:2} pooled, "
        f"{byte_count / 1e6:7.2f} MB, {seconds:6.1f} s, gap {gap:.1e}, {status.state}",
        flush=True,
    )
    assert gap <= 1e-8 or not final.converged
    return final, gaps


def compare_rivals(spec, directory, axes, curvatures):
    problems = []
    for hour, snapshot in enumerate(["cold", "warm"]):
        dataset = read_dataset(write_snapshot(replace(spec, hour=hour), directory / snapshot), spec.get_feature_names())
        problems.append((snapshot, dataset, compute_objective(dataset, L2, *solve_reference(dataset, L2))))
    with contextlib.ExitStack() as stack:
        cluster = RunningCluster(directory, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        stack.callback(cluster.stop)
        cluster.wait_until_ready()
        stack.enter_context(replace_workers(cluster))
        set_reply_delays(cluster, 0.15)
        initial_model = None
        for curvature in curvatures:
            model, _ = run_retrain(cluster.client, *problems[0], curvature, warm_start=False, minimum_coverage=1.0)
            initial_model = initial_model or msgspec.to_builtins(model)
            _, gaps = run_retrain(
                cluster.client, *problems[1], curvature, initial_model=initial_model, minimum_coverage=1.0
            )
            style = {"color": "black", "linewidth": 2.5, "zorder": 3} if curvature is Curvature.AUTO else {}
            axes.semilogy(range(1, len(gaps) + 1), [max(gap, 1e-14) for gap in gaps], ".-", label=curvature, **style)
    axes.axhline(1e-8, color="gray", linestyle=":")
    axes.set_xlabel("round")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plot", required=True)
    parser.add_argument("--cases", nargs="+", choices=SPECS, default=list(SPECS))
    parser.add_argument("--curvatures", nargs="+", type=Curvature, default=list(Curvature))
    parser.add_argument("--shards", type=int, help="replaces each case's shard count")
    arguments = parser.parse_args()
    figure = Figure(figsize=(12, 4), layout="constrained")
    [all_axes] = figure.subplots(1, len(arguments.cases), sharey=True, squeeze=False)
    for title, axes in zip(arguments.cases, all_axes, strict=True):
        spec = replace(SPECS[title], shard_count=arguments.shards or SPECS[title].shard_count)
        axes.set_title(f"{title}: {spec.shard_count} x {spec.rows_per_shard:,} rows")
        print(axes.get_title())
        with tempfile.TemporaryDirectory() as directory:
            compare_rivals(spec, Path(directory), axes, arguments.curvatures)
    figure.axes[0].set_ylabel("gap after the round, warm start")
    figure.axes[0].legend(fontsize=8)
    figure.savefig(arguments.plot, dpi=100)


if __name__ == "__main__":
    main()
