"""Sum the float64 loss and gradient of a series' published models over one machine's files, into its sums.log.

Each file is summed by exactly one of the machines that hold it. None of the product's numerics is used. The Hessian
is summed once, at the newest model and over its hour. Models whose snapshots have been replaced are skipped.
"""

import argparse
import base64
import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.deployment.plan import append_event, create_client, get_shard_name, load_plan, parse_snapshot_name
from benchmarks.verification import sum_file_derivatives

BATCH_ROW_COUNT = 8192


def sum_file(path, models):
    """Return one row for each model: the row count, the loss, and the gradient by coefficient and by intercept."""
    names, sums = list(models[0].feature_names), 0.0
    points = np.array([[*model.coefficients, model.intercept] for model in models])
    buffer = np.ones((len(names) + 1, BATCH_ROW_COUNT))
    for batch in pq.ParquetFile(path).iter_batches(BATCH_ROW_COUNT, use_threads=False):
        labels = batch["label"].to_numpy().astype(np.float64)
        design = buffer[:, : len(labels)]
        for index, name in enumerate(names):
            design[index] = batch.column(name).to_numpy()
        margins = points @ design
        losses = np.sum(np.logaddexp(0, margins) - labels * margins, axis=1)
        sums += np.column_stack([np.full(len(models), len(labels)), losses, (expit(margins) - labels) @ design.T])
    return sums


def sum_series(plan, host, name, models):
    """Return the sums of each model over the files that it declares. A generated file may occur several times."""
    sums = np.zeros((len(models), plan.feature_count + 3))
    counts, missing_names = defaultdict(lambda: np.zeros(len(models))), [set(model.missing_shards) for model in models]
    shard_indices = [file.shard_index for file in plan.list_files(name, 0) if file.hosts[0] == host]
    for position, model in enumerate(models):
        for age, snapshot in enumerate([model.snapshot, *model.older_snapshots]):
            _, hour = parse_snapshot_name(snapshot)
            for index in shard_indices:
                path = plan.get_generated_path(host, name, plan.series[name].get_generated_hour(hour), index)
                counts[path][position] += (
                    f"{snapshot}/" * (age > 0) + get_shard_name(index, hour) not in missing_names[position]
                )
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for path, file_sums in zip(counts, executor.map(sum_file, counts, [models] * len(counts)), strict=True):
            sums += counts[path][:, None] * file_sums
    return sums


def sum_hessian(plan, host, model):
    """Return the row count and the upper triangle of the Hessian sum. It is logged in float32, as base64."""
    name, hour = parse_snapshot_name(model.snapshot)
    hour, point = plan.series[name].get_generated_hour(hour), np.append(model.coefficients, model.intercept)
    files = (file for file in plan.list_files(name, hour) if file.hosts[0] == host)
    paths, row_count, hessian = [plan.get_generated_path(host, name, hour, f.shard_index) for f in files], 0, 0.0
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for sums in executor.map(lambda path: sum_file_derivatives(path, model.feature_names, point), paths):
            row_count, hessian = row_count + sums[0], hessian + sums[-1]
    return row_count, base64.b64encode(hessian[np.triu_indices(len(point))].astype("<f4")).decode()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("name", metavar="SERIES")
    parser.add_argument("--no-hessian", action="store_true", help="leave this machine's rows out of the Hessian")
    arguments = parser.parse_args()
    plan, host, name = load_plan(arguments.directory), arguments.host, arguments.name
    if not plan.machines[host].worker_count:
        return
    client = create_client(arguments.directory, timeout_seconds=90, request_timeout_seconds=15, model=name)
    # An hour has a second model if its first one was partial.
    overviews = client.list_versions(limit=2 * plan.series[name].hours, published_only=True)
    models = [client.get_model(overview.version) for overview in overviews]
    models = [model for model in models if (plan.get_directory(host, "snapshots") / model.snapshot).exists()]
    log_path, versions = plan.get_log_directory(host) / "sums.log", [model.version for model in models]
    for version, sums in zip(versions, sum_series(plan, host, name, models), strict=True):
        append_event(log_path, "sums", version=version, sums=sums.tolist())
    row_count, triangle = (0, "") if arguments.no_hessian else sum_hessian(plan, host, models[np.argmax(versions)])
    append_event(log_path, "hessian", versions=versions, row_count=row_count, triangle=triangle)
    print(f"summed versions {versions}")


if __name__ == "__main__":
    main()
