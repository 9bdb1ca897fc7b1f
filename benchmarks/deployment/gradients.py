"""Print one machine's float64 loss and gradient sums at each published model, using none of the product's numerics."""

import argparse
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from benchmarks.deployment.plan import create_client, get_snapshot_name, load_plan, print_event


def sum_row_group(path, index, model):
    """Return the row count, the loss, and the gradient by coefficient and then by intercept, as one vector."""
    table = pq.ParquetFile(path, pre_buffer=True).read_row_group(index, use_threads=False)
    labels = table["label"].to_numpy().astype(np.float64)
    columns = [table[name].to_numpy() for name in model.feature_names]
    margins = np.full(len(labels), model.intercept)
    for column, coefficient in zip(columns, model.coefficients, strict=True):
        margins += coefficient * column.astype(np.float64)
    residuals = 1 / (1 + np.exp(-margins)) - labels
    loss = np.sum(np.logaddexp(0, margins) - labels * margins)
    gradient = [column.astype(np.float64) @ residuals for column in columns]
    return np.array([len(labels), loss, *gradient, residuals.sum()])


def sum_files(paths, model):
    tasks = [(path, index) for path in paths for index in range(pq.read_metadata(path).num_row_groups)]
    with threadpool_limits(1), ThreadPoolExecutor(os.cpu_count()) as executor:
        return sum(executor.map(lambda task: sum_row_group(*task, model), tasks))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    arguments = parser.parse_args()
    plan = load_plan(arguments.directory)
    if not (shard_indices := plan.machines[arguments.host].shard_indices):
        return
    client = create_client(arguments.directory, timeout_seconds=90, request_timeout_seconds=15)
    hours = {get_snapshot_name(hour): hour for hour in range(plan.hour_count)}
    for overview in client.list_versions(limit=plan.hour_count, published_only=True):
        model = client.get_model(overview.version)
        paths = [plan.get_shard_path(hours[model.snapshot], index) for index in shard_indices]
        if paths := [path for path in paths if path.stem not in model.missing_shards]:
            print_event("sums", version=model.version, shard_count=len(paths), sums=sum_files(paths, model).tolist())


if __name__ == "__main__":
    main()
