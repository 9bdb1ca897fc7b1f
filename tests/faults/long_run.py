"""The long fault run: several clusters in parallel, each with its own seeded schedule. Exits 1 on any violation."""

import argparse
import itertools
import multiprocessing
import os
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from tests.faults.harness import delayed_models, interrupted_changes, lost_site, membership
from tests.faults.harness.data_links import transfer_every_answer
from tests.faults.harness.schedule import add_speculative_tasks, add_terminations, draw_episodes, prolong_faults
from tests.faults.harness.trial import run_trial

SCENARIO_OPTIONS = membership.SCENARIO_OPTIONS | interrupted_changes.SCENARIO_OPTIONS | lost_site.SCENARIO_OPTIONS
SCENARIO_OPTIONS |= delayed_models.SCENARIO_OPTIONS


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replicas", type=int, nargs="+", default=[3, 5])
    parser.add_argument("--workers", nargs="+", choices=["shards", "pool"], default=["shards", "pool"])
    parser.add_argument("--ids", action="store_true", help="train id models")
    parser.add_argument("--models", action="store_true", help="train several models with row filters at once")
    parser.add_argument("--summaries", action="store_true", help="give the workers more rows than fit in memory")
    parser.add_argument(
        "--clusters",
        type=int,
        default=8,
        help="clusters for each replica count and kind of workers; with 0, only the scripted scenarios run",
    )
    parser.add_argument("--only", type=int, nargs="+", metavar="INDEX", help="run only these of the clusters")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="clusters that run at a time")
    parser.add_argument("--output-directory", type=Path, help="where the files of a failed cluster are kept")
    return parser.parse_args()


def run_cluster(directory, seed, replica_count, has_pool, part_index, part_count, has_ids, has_models, has_summaries):
    episodes = draw_episodes(seed, replica_count, part_index, part_count)
    schedule_seed = f"{seed}/{replica_count}/{part_index}"
    episodes = prolong_faults(add_speculative_tasks(episodes, schedule_seed) if has_pool else episodes, schedule_seed)
    options = {"replica_count": replica_count, "seed": seed * 100 + part_index, "has_pool": has_pool}
    has_transfer_faults = has_ids or part_index % 4 >= 2
    options["install_defect"] = transfer_every_answer if has_transfer_faults else None

    async def run_episodes(trial):
        if has_transfer_faults:
            trial.disturb_transfers()
        if has_models:
            trial.use_models(has_ids)
        elif has_ids:
            trial.use_ids()
        elif part_index % 2:
            # Like shards give more determinantal rounds and renewals.
            trial.cluster.snapshots.write_contents(region_count=1)
        await trial.run_episodes(add_terminations(episodes))

    return run_scenario(directory, run_episodes, options | {"has_summaries": has_summaries})


def run_scenario(directory, scenario, options):
    result = run_trial(directory, scenario, **options)
    if not result.findings.violations:
        shutil.rmtree(directory)
    return result.findings, result.injected, result.history.disturbance_counts, result.history.rejection_counts


def print_counts(title, counts):
    print(f"{title}: " + ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))


def print_summary(results):
    all_findings, injected_lists, disturbance_counts, rejection_counts = zip(*results, strict=True)
    injected = list(itertools.chain(*injected_lists))
    print(f"\n{len(injected)} faults, {sum(map(len, (f.violations for f in all_findings)))} violated properties")
    print_counts("faults", Counter(kind for kind, _, _ in injected))
    print_counts("targets", Counter(role for _, role, _ in injected))
    print_counts("stages", Counter(stage.name.lower() for _, _, stage in injected if stage))
    print_counts("checked", sum((findings.counts for findings in all_findings), Counter()))
    print_counts("disturbed submissions and chunks", sum(disturbance_counts, Counter()))
    print_counts("rejections", sum(rejection_counts, Counter()))
    print(f"largest step error: {max(findings.largest_step_error for findings in all_findings):.2g}")
    print(f"largest gap: {max(findings.largest_gap for findings in all_findings):.2g}")


def main():
    arguments = parse_arguments()
    root = arguments.output_directory or Path(tempfile.mkdtemp(prefix="detnewton-faults-"))
    results = []
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as executor:
        directories = {}
        indices = arguments.only or range(arguments.clusters)
        for index, replica_count, workers in itertools.product(indices, arguments.replicas, arguments.workers):
            directory = root / f"seed-{arguments.seed}-replicas-{replica_count}-{workers}-{index}"
            options = (arguments.seed, replica_count, workers == "pool", index, arguments.clusters, arguments.ids)
            future = executor.submit(run_cluster, directory, *options, arguments.models, arguments.summaries)
            directories[future] = directory
        for scenario, options in () if arguments.only else SCENARIO_OPTIONS.items():
            directory = root / f"seed-{arguments.seed}-{scenario.__name__}"
            directories[executor.submit(run_scenario, directory, scenario, options | {"seed": arguments.seed})] = (
                directory
            )
        for future in as_completed(directories):
            results.append(future.result())
            findings, injected, *_ = results[-1]
            outcome = f"FAILED\n{findings.describe_violations()}" if findings.violations else "passed"
            print(
                f"{directories[future]}: {len(injected)} faults, {findings.counts['versions']} versions, {outcome}",
                flush=True,
            )
    print_summary(results)
    return int(any(findings.violations for findings, *_ in results))


if __name__ == "__main__":
    sys.exit(main())
