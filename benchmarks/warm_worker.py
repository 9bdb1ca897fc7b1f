"""Time one real worker's cold and warm hours, check the last model's gap, and compare with this machine's limit.

    taskset -c 0-3 python -m benchmarks.warm_worker --file-layout spark-nulls [--s3]
    taskset -c 0-3 python -m benchmarks.warm_worker --hours DIRECTORY DIRECTORY --python OLD/bin/python python

The worker has the first two cores. The coordinator and the S3 endpoint have the others. The hours alternate between
two generated ones, or between the given directories, under new names, and are in the page cache. A time runs from the
request until the publication. Unset OPENBLAS_CORETYPE if it names an older processor.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from benchmarks.hour_limit import measure_limit
from benchmarks.throttled_store import build_environment, run_store
from benchmarks.training_runs import L2, MAX_GAP, generate_shards, list_files
from benchmarks.verification import estimate_file_gap
from detnewton import Client
from detnewton.datasets.synthetic.spec import FileLayout
from detnewton.formats.reports import RetrainState
from testing.waiting import wait_until

UNLIMITED_BYTES_PER_SECOND = float("inf")


def generate_hours(directory, arguments):
    options = f"--file-layout={arguments.file_layout}", f"--sizes={arguments.sizes}"
    for hour in range(2):
        path = directory / f"{arguments.file_layout}-{hour}"
        generate_shards(path, arguments.files, arguments.rows, arguments.features, f"--hour={hour}", *options)
        yield path


def link_snapshots(directories, root, count):
    """Return the source directory by snapshot name."""
    sources = {f"hour-{hour}": directories[hour % len(directories)] for hour in range(count)}
    for snapshot, source in sources.items():
        shutil.copytree(source.resolve(), root / snapshot, copy_function=os.symlink)
    return sources


def cache_files(directory):
    for path in list_files(directory):
        with path.open("rb") as file, open(os.devnull, "wb") as sink:
            os.fdatasync(file.fileno())
            while os.sendfile(sink.fileno(), file.fileno(), None, 2**30):
                pass


@contextlib.contextmanager
def run_cluster(python, location, state_directory, worker_cores, memory_limit):
    """Yield a client and the worker's process, of a cluster of the `detnewton` that `python` has."""
    command = ["taskset", "-c", ",".join(map(str, worker_cores)), python, "-m", "detnewton", "cluster", "up"]
    command += [state_directory.parent / "data", f"--set=snapshots.root={location}"]  # The former cannot be a URI.
    command += ["--replicas=1", "--workers=1", f"--state-directory={state_directory}"]
    command += [f"--set=worker.thread_count={len(worker_cores)}", f"--memory-limit={memory_limit}"]
    with subprocess.Popen(command, env=build_environment("worker"), stdout=subprocess.DEVNULL) as process:
        try:
            path = state_directory / "cluster.json"
            wait_until(lambda: path.exists() or process.poll() is not None, timeout_seconds=180)
            description = json.loads(path.read_text())
            (coordinator,), (worker,) = description["coordinators"], description["workers"]
            for thread in psutil.Process(coordinator["pid"]).threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, list_other_cores(worker_cores))
            yield Client([coordinator["url"]], description["operator_token"]), psutil.Process(worker["pid"])
        finally:
            process.terminate()


def list_other_cores(worker_cores):
    return os.sched_getaffinity(0).difference(worker_cores) or worker_cores


def read_counters(worker, store):
    read_byte_count = store.get_served_byte_count() if store else worker.io_counters().read_chars
    return time.perf_counter(), sum(worker.cpu_times()[:2]), read_byte_count


def time_retrain(client, worker, store, snapshot, settings):
    """Return the seconds and a description of the retrain."""
    before = read_counters(worker, store)
    status = client.wait_for_retrain(client.submit_retrain(snapshot, **settings))
    after = read_counters(worker, store)
    assert status.state is RetrainState.PUBLISHED, status.reason
    seconds, cpu_seconds, byte_count = (end - start for start, end in zip(before, after, strict=True))
    rounds = " ".join(f"{item.kind[0]}{item.timings['gather']:.2f}" for item in status.rounds if item.kind != "renewal")
    peak_kibibytes = Path(f"/proc/{worker.pid}/status").read_text().partition("VmHWM:")[2].split()[0]
    text = f"{seconds:.2f} s, CPU {cpu_seconds:.1f} s, read {byte_count / 1e9:.2f} GB"
    return seconds, f"{text}, peak RSS {int(peak_kibibytes) * 1024 / 1e9:.2f} GB, rounds {rounds}"


def run_benchmark(directory, stack, arguments):
    worker_cores = sorted(os.sched_getaffinity(0))[: arguments.threads]
    directories = arguments.hours or list(generate_hours(directory, arguments))
    sources = link_snapshots(directories, root := directory / "data", 1 + arguments.warm_hours)
    store = stack.enter_context(run_store(root, UNLIMITED_BYTES_PER_SECOND)) if arguments.s3 else None
    for child in psutil.Process().children():
        child.cpu_affinity(list(list_other_cores(worker_cores)))
    settings = {"l2": L2} | ({"missing": "indicator"} if arguments.file_layout.has_nulls else {}) | arguments.settings
    warm_times, models = defaultdict(list), {}
    for run_index, python in enumerate(arguments.python * arguments.repeats):
        location, state_directory = store.uri if store else root, directory / f"state-{run_index}"
        with run_cluster(python, location, state_directory, worker_cores, arguments.memory_limit) as (client, worker):
            for hour, (snapshot, source) in enumerate(sources.items()):
                cache_files(source)
                time.sleep(arguments.pause_seconds)
                seconds, description = time_retrain(client, worker, store, snapshot, settings)
                print(f"{python} {'warm' if hour else 'cold'} {source}: {description}", flush=True)
                warm_times[python] += [seconds] if hour else []
            models[python] = json.loads(client.get_model().encode_json())
    paths = list_files(source)
    for python, model in {} if arguments.no_gap else models.items():
        print(f"{python}: gap {(gap := estimate_file_gap(model, paths)):.1e}")
        assert gap <= MAX_GAP
    parts = measure_limit(paths, models[python]["feature_names"], worker_cores)
    limit_seconds = sum(parts.values())
    print(f"limit {limit_seconds:.2f} s:", ", ".join(f"{name} {seconds:.2f}" for name, seconds in parts.items()))
    for python, times in warm_times.items():
        median = statistics.median(times)
        print(
            f"{python}: {median / limit_seconds:.1f} times the limit, worst {max(times):.2f} s, median {median:.2f} s"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--file-layout", type=FileLayout, choices=list(FileLayout), default=FileLayout.SPARK)
    parser.add_argument("--sizes", default="even", help="of the generated files, as in `detnewton generate`")
    parser.add_argument("--rows", type=int, default=2_500_000)
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--files", type=int, default=10)
    parser.add_argument("--hours", nargs="+", type=Path, metavar="DIRECTORY", help="instead of generated files")
    parser.add_argument("--settings", type=json.loads, default={}, help="further keys of the request, as JSON")
    parser.add_argument("--s3", action="store_true", help="read the files from a loopback S3 endpoint")
    parser.add_argument("--python", nargs="+", default=[sys.executable], help="the interpreters that alternate")
    parser.add_argument("--repeats", type=int, default=1, help="clusters for each interpreter")
    parser.add_argument("--warm-hours", type=int, default=3, help="for each cluster")
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--memory-limit", default="6400MB", help="about the default with 8 GiB")
    parser.add_argument("--pause-seconds", type=float, default=2, help="before each hour, for the renewal round")
    parser.add_argument("--no-gap", action="store_true", help="skip the check, which takes longer than the hours")
    with tempfile.TemporaryDirectory() as temporary_directory, contextlib.ExitStack() as exit_stack:
        run_benchmark(Path(temporary_directory), exit_stack, parser.parse_args())
