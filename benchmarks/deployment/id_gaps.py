"""Bound the gap of each published id model of a series. Run it on all worker machines at the same time.

Each machine sums the float64 gradient of its first copies. The sums are added up a tree, without authentication, and
the first machine logs the bounds in its sums.log. Of the product's numerics, only the hash of an id is used.
"""

import argparse
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.deployment.plan import (
    CONFIG_NAME,
    append_event,
    create_client,
    get_shard_name,
    load_plan,
    parse_snapshot_name,
)
from benchmarks.deployment.snapshots import count_file_rows
from detnewton.config.deployment import load_config
from detnewton.model.ids.keys import hash_integers, hash_texts

PORT_OFFSET = 21
CHILD_COUNT = 3
TIMEOUT_SECONDS = 600
RETRY_SECONDS = 1


def find_ids(column, model_keys):
    """Return each row's index among the column's distinct ids, and the index of each of those in `model_keys`."""
    encoded = column.combine_chunks().dictionary_encode()
    if pa.types.is_integer((values := encoded.dictionary).type):
        keys = hash_integers(values.to_numpy())
    else:
        offsets = np.frombuffer(values.buffers()[1], np.int32, len(values) + 1)
        keys, _ = hash_texts(values.buffers()[2], offsets[:-1], offsets[1:])
    order, indices = keys.argsort(), np.empty(len(keys), np.intp)
    indices[order] = model_keys.searchsorted(keys[order])
    if unknown_count := np.count_nonzero(model_keys.take(indices, mode="clip") != keys):
        raise ValueError(f"the model lacks {unknown_count} ids of a file")
    return encoded.indices.to_numpy(), indices


def split_sums(sums, model):
    """Return views: the row count and the loss, the dense gradient, the dense Hessian, and the ids' gradient."""
    dimension = len(model.feature_names) + 1
    return np.split(sums, np.cumsum([2, dimension, dimension**2]))


def sum_files(paths, model):
    id_arrays, point, lock = model.get_id_arrays(), np.append(model.coefficients, model.intercept), threading.Lock()
    sums = np.zeros(2 + len(point) + len(point) ** 2 + sum(model.ids.id_counts))
    totals, gradient, hessian, id_gradient = split_sums(sums, model)
    field_gradients = np.split(id_gradient, np.cumsum(model.ids.id_counts)[:-1])

    def add_file(path):
        table = pq.ParquetFile(path).read(use_threads=False)
        labels = table["label"].to_numpy().astype(np.float64)
        design = np.array([*(table[name].to_numpy() for name in model.feature_names), np.ones(len(labels))])
        margins, fields = point @ design, []
        for name, (keys, coefficients) in id_arrays.items():
            fields.append(find_ids(table[name], keys))
            margins += coefficients[fields[-1][1]][fields[-1][0]]
        probabilities, loss = expit(margins), np.sum(np.logaddexp(0, margins) - labels * margins)
        residuals, file_hessian = probabilities - labels, (design * (probabilities * (1 - probabilities))) @ design.T
        with lock:
            totals[:] += len(labels), loss
            gradient[:] += design @ residuals
            hessian[:] += file_hessian.ravel()
            for field_gradient, (row_indices, indices) in zip(field_gradients, fields, strict=True):
                field_gradient[indices] += np.bincount(row_indices, residuals)

    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(add_file, paths))
    return sums


def bound_gap(sums, model):
    """Return an upper bound on half the squared Newton decrement of all coefficients, over the objective.

    The ids' Schur complement is at least `ids.l2`. The dense Newton step, of squared decrement d, changes the ids'
    gradient by at most sqrt(d) times the root of their Hessian's trace, which is the intercept's entry for each field.
    """
    (_, loss), gradient, hessian, id_gradient = split_sums(sums / sums[0], model)
    point, penalties = np.append(model.coefficients, model.intercept), np.append([model.l2] * (len(gradient) - 1), 0)
    id_point = np.concatenate([values for _, values in model.get_id_arrays().values()], dtype=np.float64)
    gradient, hessian = gradient + penalties * point, hessian.reshape(len(point), -1) + np.diag(penalties)
    decrement, trace = gradient @ np.linalg.solve(hessian, gradient), len(model.ids.id_counts) * hessian[-1, -1]
    id_norm = np.linalg.norm(id_gradient + model.ids.l2 * id_point) + np.sqrt(trace * decrement)
    objective = loss + (penalties @ point**2 + model.ids.l2 * id_point @ id_point) / 2
    return (decrement + id_norm**2 / model.ids.l2) / 2 / objective


def add_child_sums(server, child_count, all_sums):
    """Each child sends one array for each of `all_sums`."""
    for _ in range(child_count):
        with server.accept()[0] as connection, connection.makefile("rb") as stream:
            for sums in all_sums:
                sums += np.frombuffer(stream.read(sums.nbytes)).reshape(sums.shape)


def send_sums(address, all_sums):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            with socket.create_connection(address, TIMEOUT_SECONDS) as connection:
                for sums in all_sums:
                    connection.sendall(sums)
            return
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(RETRY_SECONDS)


def list_paths(plan, host, model):
    """Return the first copies on `host` that the model declares."""
    name, hour = parse_snapshot_name(model.snapshot)
    generated_hour = plan.series[name].get_generated_hour(hour)
    return [
        plan.get_generated_path(host, name, generated_hour, file.shard_index)
        for file in plan.list_files(name, generated_hour)
        if file.hosts[0] == host and get_shard_name(file.shard_index, hour) not in model.missing_shards
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("name", metavar="SERIES")
    parser.add_argument("--count", type=int, help="of the newest models to check; default: all")
    arguments = parser.parse_args()
    plan, config = load_plan(arguments.directory), load_config(arguments.directory / CONFIG_NAME)
    host, name, urls = arguments.host, arguments.name, config.get_replica_urls()
    hosts = list(plan.assign_racks(name))
    index, port = hosts.index(host), urlsplit(urls[0]).port + PORT_OFFSET
    urls = (2 * urls)[index % len(urls) :][: len(urls)]
    client = create_client(arguments.directory, urls, timeout_seconds=TIMEOUT_SECONDS, model=name)
    overviews = client.list_versions(limit=arguments.count or 2 * plan.series[name].hours, published_only=True)
    models, all_sums = [], []
    with ThreadPoolExecutor(1) as executor:
        for model in executor.map(client.get_model, [overview.version for overview in overviews]):
            models.append(model)
            all_sums.append(sum_files(list_paths(plan, host, model), model))
    with socket.create_server((config.coordinators[0].listen_host or host, port)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        add_child_sums(server, len(hosts[CHILD_COUNT * index + 1 :][:CHILD_COUNT]), all_sums)
    if index:
        send_sums((hosts[(index - 1) // CHILD_COUNT], port), all_sums)
        return
    for model, sums in zip(models, all_sums, strict=True):
        if sums[0] != (expected_count := round(model.coverage * sum(count_file_rows(plan, name).values()))):
            raise ValueError(f"the sums of version {model.version} have {sums[0]:.0f} rows, expected {expected_count}")
        gap = bound_gap(sums, model)
        append_event(plan.get_log_directory(host) / "sums.log", "id_gap", version=model.version, gap=gap)
        print(f"{model.snapshot}: {sums[0]:.0f} rows, {sum(model.ids.id_counts)} ids, gap at most {gap:.1e}")


if __name__ == "__main__":
    main()
