"""Several scheduled models of one hour, with different labels, features and filters: reads, memory and times.

Each deployment trains a cold hour and then warm ones. The first model has every feature and the highest priority.
Deployments with only that model alternate with those of all. Exits 1 if a gap exceeds 1e-8 or a model lacks rows.
Run from the repository root: python -m benchmarks.many_models
"""

import argparse
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import tomli_w
from scipy.special import expit
from threadpoolctl import threadpool_limits

from benchmarks.throttled_store import build_environment, run_store
from benchmarks.training_runs import MAX_GAP
from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from testing.waiting import wait_until

_LABEL_COUNT = 8
_COUNTRIES = "de", "fr", "us"
_TIMEOUT_SECONDS = 1800


def plan_models(model_count, arguments):
    """Return each model's label, features and country, by name. Every second model has a filter."""
    names = [f"x{index:03}" for index in range(arguments.features)]
    models = {"default": ("label", names, None)}
    for index in range(1, model_count):
        subset = sorted(np.random.default_rng(index).permutation(names)[: len(names) * 4 // 5].tolist())
        country = _COUNTRIES[index // 2 % len(_COUNTRIES)] if index % 2 and not arguments.plain else None
        models[f"model-{index}"] = f"label_{index % (_LABEL_COUNT - 1) + 1}", subset, country
    return models


def write_hour(directory, hour, arguments):
    """The files have Zipf sizes. The marker is left to the caller."""
    label_names, shape = ["label", *(f"label_{i}" for i in range(1, _LABEL_COUNT))], (arguments.features, _LABEL_COUNT)
    coefficients = np.random.default_rng(0).normal(size=shape)
    coefficients += 0.05 * np.random.default_rng(hour + 1).normal(size=shape)
    coefficients = (coefficients / math.sqrt(arguments.features)).astype(np.float32)
    shares = 1 / np.arange(1, arguments.files + 1)

    def write_file(index):
        generator, row_count = np.random.default_rng([hour, index]), int(arguments.rows * shares[index] / shares.sum())
        features = generator.standard_normal((arguments.features, row_count), np.float32)
        labels = generator.random((_LABEL_COUNT, row_count)) < expit(coefficients.T @ features - 3)
        columns = {f"x{column:03}": values for column, values in enumerate(features)}
        columns |= dict(zip(label_names, labels.astype(np.int8), strict=True))
        columns["country"] = pa.array(_COUNTRIES).take(generator.integers(len(_COUNTRIES), size=row_count))
        options = {"use_dictionary": [*label_names, "country"], "compression": "none"}
        pq.write_table(pa.table(columns), directory / f"part-{index:04}.parquet", arguments.row_group, **options)

    directory.mkdir(parents=True)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_file, range(arguments.files)))
    return directory


def compute_gap(model, label, country, directories):
    """Return half the squared Newton decrement over the objective, or infinity if the model declares other rows."""
    point, filters = np.append(model.coefficients, model.intercept), [("country", "=", country)] if country else None

    def sum_file(path):
        table, totals = pq.read_table(path, columns=[*model.feature_names, label], filters=filters), [0, 0.0, 0.0, 0.0]
        for batch in table.to_batches(8192):
            rows = np.array([*(batch[name].to_numpy() for name in model.feature_names), np.ones(len(batch))])
            labels, probabilities = batch[label].to_numpy(), expit(margins := point @ rows)
            scaled = (rows * np.sqrt(probabilities * (1 - probabilities))).astype(np.float32)
            loss = np.sum(np.logaddexp(0, margins) - labels * margins)
            sums = len(batch), loss, rows @ (probabilities - labels), (scaled @ scaled.T).astype(float)
            totals = [total + item for total, item in zip(totals, sums, strict=True)]
        return totals

    paths = [path for directory in directories for path in directory.glob("*.parquet")]
    with threadpool_limits(1), ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        row_count, loss, gradient, hessian = map(sum, zip(*executor.map(sum_file, paths), strict=True))
    penalties = np.append(np.full(len(point) - 1, model.l2), 0)
    gradient = gradient / row_count + penalties * point
    decrement = gradient @ np.linalg.solve(hessian / row_count + np.diag(penalties), gradient) / 2
    return decrement / (loss / row_count + penalties @ point**2 / 2) if model.row_count == row_count else math.inf


def start_deployment(stack, directory, root, models, arguments):
    """Return a client for each model, the replica's process and the workers'."""
    address, config_path = (
        f"{HOST}:{stack.enter_context(PortReservations()).reserve_free_port()}",
        directory / "deployment.toml",
    )
    command = [arguments.python, "-m", "detnewton"]
    options = [f"--data={root}", f"--replica={address}", "--site=main", "--features=x*", f"--window={arguments.window}"]
    subprocess.run([*command, "init", directory, *options], check=True, capture_output=True, env=build_environment("a"))
    sections = {}
    for name, (label, features, country) in list(models.items())[1:]:
        where = {"where": f"country = '{country}'"} if country else {}
        sections[name] = {"training": {"label": label, "features": features, **where}} | (
            {"priority": 1} if arguments.equal_priorities else {}
        )
    config_path.write_text(f"{config_path.read_text()}\n{tomli_w.dumps({'models': sections}) if sections else ''}")

    def start_node(name, *options):
        with (directory / f"{name}.log").open("wb") as log:
            options = [*options, f"--config={config_path}"]
            process = psutil.Popen([*command, *options], stdout=log, stderr=log, env=build_environment(name), cwd="/")
        stack.callback(process.wait)
        stack.callback(process.send_signal, signal.SIGINT)
        return process

    replica = start_node("replica", "coordinator", "--name=replica-0")
    options = "--name=pool-main", f"--threads={arguments.threads}", f"--memory-limit={arguments.memory_limit}"
    workers = [start_node(f"w{i}", "worker", f"--worker-name=w{i}", *options) for i in range(arguments.workers)]
    cores = sorted(os.sched_getaffinity(0))
    for index, worker in enumerate(workers) if len(cores) > arguments.workers * arguments.threads else ():
        worker.cpu_affinity(cores[index * arguments.threads :][: arguments.threads])
    token, ca_file = (directory / "credentials/operator.token").read_text().strip(), directory / "credentials/ca.crt"
    connection = [f"--url=https://{address}", f"--ca-file={ca_file}"]
    # `--python` may have a release that neither has nor needs this command.
    subprocess.run(
        [*command, "bootstrap", *connection],
        capture_output=True,
        env=build_environment("a") | {"DETNEWTON_TOKEN": token},
        cwd="/",
    )
    clients = {
        name: Client([f"https://{address}"], token, ca_file=ca_file, model=name, timeout_seconds=120) for name in models
    }
    wait_until(lambda: len(clients["default"].get_status().workers) == len(workers))
    return clients, replica, workers


def measure_deployment(directory, hours, store, model_count, arguments):
    """Yield the figures of each hour."""
    models = plan_models(model_count, arguments)
    for hour in hours:
        (hour / "_SUCCESS").unlink(missing_ok=True)
    with ExitStack() as stack:
        root = store.uri if store else hours[0].parent
        clients, replica, workers = start_deployment(stack, directory, root, models, arguments)

        def count_read_bytes():
            return store.get_served_byte_count() if store else sum(item.io_counters().read_chars for item in workers)

        def count_cpu_seconds():
            return np.array([sum(sum(item.cpu_times()[:2]) for item in group) for group in (workers, [replica])])

        def find_publications(hour):
            items = [item for item in clients["default"].get_status().models if item.published_snapshot == hour.name]
            return len(items) == len(models) and {item.name: item.published for item in items}

        for client in clients.values():
            client.set_schedule(enabled=True, snapshot_pattern="hour-%Y")
        for index, hour in enumerate(hours):
            first_byte_count, first_cpu_seconds, start_time = count_read_bytes(), count_cpu_seconds(), time.time()
            (hour / "_SUCCESS").touch()
            if arguments.requests or index < len(hours) - 1:
                with ThreadPoolExecutor(len(clients)) as executor:
                    list(executor.map(lambda client, name=hour.name: client.submit_retrain(name), clients.values()))
            while not (publications := find_publications(hour)):
                assert time.time() < start_time + _TIMEOUT_SECONDS, f"{hour.name} was not published for every model"
                time.sleep(0.5)
            published_byte_count, cpu_seconds = count_read_bytes(), count_cpu_seconds() - first_cpu_seconds
            byte_count = 0
            while abs(byte_count - (byte_count := count_read_bytes())) > 10**5:
                time.sleep(1.5)
            hour_byte_count = sum(path.stat().st_size for path in hour.glob("*.parquet"))
            window = hours[max(index + 1 - arguments.window, 0) : index + 1]
            checked = list(models)[: arguments.checked_models] if index == len(hours) - 1 else []
            gaps = [compute_gap(clients[name].get_model(), *models[name][::2], window) for name in checked]
            yield {
                "models": model_count,
                "start": "warm" if index else "cold",
                "seconds": round(max(item.committed_at for item in publications.values()) - start_time, 2),
                "first_model_seconds": round(publications["default"].committed_at - start_time, 2),
                "reads": round((published_byte_count - first_byte_count) / hour_byte_count, 3),
                "idle_reads": round((byte_count - published_byte_count) / hour_byte_count, 3),
                "rss_mb": round(sum(item.memory_info().rss for item in workers) / len(workers) / 1e6),
                "worker_and_replica_cpu_seconds": cpu_seconds.round(1).tolist(),
                "gap": float(f"{max(gaps):.2g}") if gaps else None,
            }


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", type=int, nargs="+", default=[1, 8], help="the count in each deployment")
    parser.add_argument("--rows", type=int, default=1_500_000, help="in one hour")
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--files", type=int, default=48)
    parser.add_argument("--row-group", type=int, default=16384, help="in rows")
    parser.add_argument("--hours", type=int, default=2)
    parser.add_argument("--window", type=int, default=1)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2, help="of a worker, which is pinned to as many cores")
    parser.add_argument("--memory-limit", default="4GB")
    parser.add_argument("--megabytes-per-second", type=float, default=100, help="of a worker; 0 reads local files")
    parser.add_argument("--requests", action="store_true", help="request the last hour too, which is else scheduled")
    parser.add_argument("--equal-priorities", action="store_true")
    parser.add_argument("--checked-models", type=int, default=None, help="check only this many gaps of the last hour")
    parser.add_argument("--plain", action="store_true", help="use no filters or priorities, as release 0.4.0 requires")
    parser.add_argument("--python", default=sys.executable, help="the interpreter of the nodes")
    parser.add_argument("--directory", type=Path, help="keeps the data for further runs, and the last run's logs")
    return parser.parse_args()


def main():
    arguments, gaps = parse_arguments(), []
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        hours = [directory / "data" / f"hour-{time.gmtime().tm_year - age}" for age in range(arguments.hours)][::-1]
        hours = [path if path.exists() else write_hour(path, index, arguments) for index, path in enumerate(hours)]
        rate = 1e6 * arguments.megabytes_per_second
        store = stack.enter_context(run_store(directory / "data", rate)) if rate else None
        for model_count in arguments.models:
            shutil.rmtree(directory / "deployment", ignore_errors=True)
            for result in measure_deployment(directory / "deployment", hours, store, model_count, arguments):
                gaps.append(result["gap"] or 0.0)
                print(json.dumps(result), flush=True)
    sys.exit(not all(gap <= MAX_GAP for gap in gaps))


if __name__ == "__main__":
    main()
