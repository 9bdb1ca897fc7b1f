"""Sum the float64 loss and gradient of a series' published models over one machine's files, into its sums.log.

Each file is summed by exactly one of the machines that hold it. None of the product's numerics is used. The Hessian
is summed once for each encoding, at its newest model and over that model's hour. Models whose snapshots have been
replaced are skipped.
"""

import argparse
import base64
import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.deployment.plan import append_event, create_client, get_shard_name, load_plan, parse_snapshot_name
from benchmarks.verification import compute_penalized_point, get_origins, read_batches, sum_file_derivatives


def convert_model(model):
    return msgspec.json.decode(model.encode_json())


def sum_file(path, models):
    """Return one row for each model: the row count, the loss, and the gradient by coefficient and by intercept.

    The models are JSON documents, and have the same features and origins.
    """
    points, sums = np.array(list(map(compute_penalized_point, models))), 0.0
    for features, labels in read_batches(path, models[0]["feature_names"], get_origins(models[0])):
        margins = points[:, :-1] @ features.T + points[:, -1:]
        losses = np.sum(np.logaddexp(0, margins) - labels * margins, axis=1)
        residuals = expit(margins) - labels
        row_counts = np.full(len(models), len(labels))
        sums += np.column_stack([row_counts, losses, residuals @ features, residuals.sum(axis=1)])
    return sums


def sum_series(plan, host, name, models):
    """Return the sums of each model over the files that it declares. A generated file may occur several times."""
    sums, documents = np.zeros((len(models), len(models[0].feature_names) + 3)), list(map(convert_model, models))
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
        for path, file_sums in zip(counts, executor.map(sum_file, counts, [documents] * len(counts)), strict=True):
            sums += counts[path][:, None] * file_sums
    return sums


def sum_hessian(plan, host, model):
    """Return the row count and the upper triangle of the Hessian sum. It is logged in float32, as base64."""
    name, hour = parse_snapshot_name(model.snapshot)
    hour, document = plan.series[name].get_generated_hour(hour), convert_model(model)
    point, origins = compute_penalized_point(document), get_origins(document)
    files = (file for file in plan.list_files(name, hour) if file.hosts[0] == host)
    paths, row_count, hessian = [plan.get_generated_path(host, name, hour, f.shard_index) for f in files], 0, 0.0
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for sums in executor.map(lambda path: sum_file_derivatives(path, model.feature_names, point, origins), paths):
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
    log_path, groups = plan.get_log_directory(host) / "sums.log", defaultdict(list)
    for model in models:
        groups[model.encoding].append(model)
    for group in groups.values():
        versions = [model.version for model in group]
        for version, sums in zip(versions, sum_series(plan, host, name, group), strict=True):
            append_event(log_path, "sums", version=version, sums=sums.tolist())
        row_count, triangle = (0, "") if arguments.no_hessian else sum_hessian(plan, host, group[np.argmax(versions)])
        append_event(log_path, "hessian", versions=versions, row_count=row_count, triangle=triangle)
        print(f"summed versions {versions}")


if __name__ == "__main__":
    main()
