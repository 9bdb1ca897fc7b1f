"""Show when the workers finish each phase of a retrain, what they do until then, and this machine's limits.

Each worker is pinned to a core of its own. Three replicas and this program share the remaining cores.
Run from the repository root: OPENBLAS_NUM_THREADS=1 python -m benchmarks.retrain_phases --workers 28 --rows 14000000
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import re
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.pool_runs import RETRAIN_TIMEOUT_SECONDS, evict_files
from benchmarks.training_runs import MAX_GAP, generate_shards, list_files
from benchmarks.verification import estimate_gap, sum_file_derivatives
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.nodes import preload_libraries
from detnewton.cluster.processes import NODE_ENVIRONMENT
from detnewton.cluster.topology import Topology
from detnewton.config.deployment import load_config
from detnewton.formats.reports import RetrainState
from detnewton.nodes.transport.channel import MessageChannel
from detnewton.nodes.transport.uplink import Uplink
from detnewton.readers.system_memory import find_default_memory_limit
from detnewton.security.authority import issue_credentials
from detnewton.training.retrain.messages import Submission

FILES_PER_WORKER = 5
SAMPLING_INTERVAL_SECONDS = 0.02
CASES = ["cold", "warm", "warm", "warm", "warm from disk"]


def run_worker(node, core, config_path, event_path):
    """Run a worker that appends its requests, answers and sending times to `event_path`."""
    os.sched_setaffinity(0, {core})
    os.dup2(os.open(event_path.with_suffix(".log"), os.O_WRONLY | os.O_CREAT), 2)
    preload_libraries(for_workers=True)
    from detnewton.nodes.worker.service import WorkerService

    handle_request, send_message = WorkerService.handle_request, Uplink.send_message
    write_message, event_file = MessageChannel._write_frame, event_path.open("a", buffering=1)

    def record_event(kind, value):
        event_file.write(json.dumps([kind, time.time(), time.process_time(), value]) + "\n")

    def record_request(service, request, reference_blob, slot):
        if request is not None:
            record_event("request", request.tag.round_number)
        handle_request(service, request, reference_blob, slot)

    def record_message(uplink, message, is_repeat=False):
        start_time = time.time()
        send_message(uplink, message, is_repeat)
        record_event("send", time.time() - start_time)
        if isinstance(message, Submission) and not is_repeat:
            record_event("answer", message.tag.round_number)

    async def record_write(channel, data):
        start_time = time.time()
        await write_message(channel, data)
        record_event("send", time.time() - start_time)

    WorkerService.handle_request, Uplink.send_message = record_request, record_message
    MessageChannel._write_frame = record_write
    node.run(load_config(config_path))


def read_process_state(pid):
    """Return "R" if a thread is runnable, else "D" if one is in uninterruptible sleep, else "S"."""
    states = set()
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{thread_id}/stat", "rb", buffering=0) as file:
            states.add(file.read(128).rpartition(b") ")[2][:1].decode())
    return next((state for state in "RD" if state in states), "S")


@contextlib.contextmanager
def sample_states(pids):
    """Yield a dictionary that receives each worker's (time, state) samples."""

    def collect_samples():
        while not is_finished.wait(SAMPLING_INTERVAL_SECONDS):
            for name, pid in pids.items():
                samples[name].append((time.time(), read_process_state(pid)))

    samples, is_finished, thread = defaultdict(list), threading.Event(), threading.Thread(target=collect_samples)
    thread.start()
    try:
        yield samples
    finally:
        is_finished.set()
        thread.join()


def format_shares(events, samples, start_time, end_time):
    """Return the percentages of the workers' time in each state, and of sending, which overlaps them.

    A sleeping worker is in state S if it has not answered its request, and in state I (idle) if it awaits the next.
    """
    states = []
    for name, items in samples.items():
        messages = [event for event in events[name] if event[0] != "send"]
        for at, state in (item for item in items if start_time <= item[0] <= end_time):
            last_kind = next((event[0] for event in reversed(messages) if event[1] <= at), None)
            states.append("I" if state == "S" and last_kind != "request" else state)
    sends = (e[3] for items in events.values() for e in items if e[0] == "send" and start_time <= e[1] <= end_time)
    shares = "/".join(f"{100 * states.count(state) / max(len(states), 1):.0f}" for state in "RDSI")
    return f"RDSI {shares} send {100 * sum(sends) / len(events) / max(end_time - start_time, 1e-3):.2f}"


def print_phases(events, samples, rounds, start_time):
    """A phase starts when the last worker has finished the previous one. Ratios are to the median worker."""

    def select_events(kind, number):
        """Return each worker's first request or last answer."""
        matches = {name: [e for e in items if e[0] == kind and e[3] == number] for name, items in events.items()}
        return {name: items[0 if kind == "request" else -1] for name, items in matches.items() if items}

    def format_phase(finishes, phase_start):
        times = np.quantile([event[1] for event in finishes.values()], [0.5, 0.9, 1], method="inverted_cdf")
        shares = format_shares(events, samples, phase_start, times[1])
        return f"{'/'.join(f'{at - start_time:.2f}' for at in times)} {shares}", times[2]

    text, phase_start = format_phase(select_events("request", 1), start_time)
    print(f" plan {text}")
    for summary in rounds:
        requests, answers = (select_events(kind, summary.round_number) for kind in ("request", "answer"))
        text, next_start = format_phase(answers, phase_start)
        last = max(answers, key=lambda name: answers[name][1])
        cpu_seconds = {name: answers[name][2] - requests[name][2] for name in answers}
        byte_counts = {re.search(r"w\d+", name)[0]: count for name, count in rounds[0].read_byte_counts.items()}
        request_time = np.median([event[1] for event in requests.values()])
        print(
            f" {summary.kind[0]}{summary.round_number} from {request_time - start_time:.2f} {text}",
            f"cpu {np.median([*cpu_seconds.values()]):.2f} last {last}: cpu {cpu_seconds[last]:.2f}",
            f"bytes x{byte_counts.get(last, 0) / np.median([*byte_counts.values()]):.2f}",
            f"lag {requests[last][1] - request_time:.2f} moved {summary.moved_split_count}",
        )
        phase_start = next_start


def time_in_threads(function, items, thread_count):
    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as executor:
        start_time = time.perf_counter()
        list(executor.map(function, items))
        return time.perf_counter() - start_time


def print_limits(paths, arguments):
    """Time a plain read of one hour's files, and a float32 pass and Hessian over as many values in BLAS."""

    def read_file(path):
        buffer = bytearray(2**20)
        with path.open("rb", buffering=0) as file:
            while file.readinto(buffer):
                pass

    count = arguments.workers
    blocks = [np.ones((arguments.rows // count, arguments.features), np.float32) for _ in range(count)]
    vector = np.ones(arguments.features, np.float32)
    operations = {
        "cached read": (read_file, paths),
        "pass": (lambda block: block @ vector, blocks),
        "Hessian": (lambda block: block.T @ block, blocks),
    }
    evict_files(paths)
    times = {"disk read": time_in_threads(read_file, paths, count)}
    times |= {name: min(time_in_threads(*item, count) for _ in range(3)) for name, item in operations.items()}
    size = sum(path.stat().st_size for path in paths)
    print(f"limits, {size / 1e9:.1f} GB:", ", ".join(f"{name} {seconds:.2f} s" for name, seconds in times.items()))


def measure_retrain(client, directory, hour, pids):
    """Return the model and its files. The snapshots alternate between two generated hours, under new names."""
    paths, snapshot = list_files(directory / f"generated-{hour % 2}"), directory / "data" / f"hour-{hour}"
    snapshot.mkdir()
    for path in paths:
        (snapshot / f"{hour}-{path.name}").hardlink_to(path)
    (snapshot / "_SUCCESS").touch()
    if CASES[hour] == "warm from disk":
        evict_files(paths)
    with sample_states(pids) as samples:
        start_time = time.time()
        status = client.wait_for_retrain(client.submit_retrain(snapshot.name), timeout_seconds=RETRAIN_TIMEOUT_SECONDS)
    assert status.state is RetrainState.PUBLISHED, status.reason
    events = {}
    for name in pids:
        lines = (directory / f"{name}.jsonl").read_text().split("\n")[:-1]
        events[name] = [event for event in map(json.loads, lines) if start_time <= event[1] <= status.finished_at]
    rounds = [client.get_round(item.version) for item in status.rounds]
    print(
        f"{CASES[hour]}: {status.finished_at - start_time:.2f} s,",
        f"{sum(sum(item.read_byte_counts.values()) for item in rounds) / 1e9:.1f} GB read,",
        format_shares(events, samples, start_time, status.finished_at),
    )
    print_phases(events, samples, rounds, start_time)
    return client.get_model(status.version), paths


def run_retrains(directory, arguments, stack):
    cores = sorted(os.sched_getaffinity(0))
    topology = Topology(replica_count=3, pool_size=arguments.workers)
    memory_limit = find_default_memory_limit(arguments.workers)
    nodes = topology.plan_pool(arguments.workers, arguments.workers)
    os.sched_setaffinity(0, cores[arguments.workers :] or cores)
    stack.callback(os.sched_setaffinity, 0, cores)
    (directory / "data").mkdir()
    cluster = stack.enter_context(open_local_cluster(topology, directory / "state"))
    cluster.start_servers(str(directory / "data"))
    issue_credentials(cluster.state.credential_directory, pools={nodes[0].name: nodes[0].site})
    cluster.wait_until_ready()
    os.environ.update(NODE_ENVIRONMENT)
    pids = {}
    for index, node in enumerate(nodes):
        name = f"w{index}"
        node = replace(node, worker_name=name, thread_count=1, memory_limit=memory_limit)
        options = node, cores[index % len(cores)], cluster.state.config_path, directory / f"{name}.jsonl"
        process = multiprocessing.get_context("spawn").Process(target=run_worker, args=options)
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
        pids[name] = process.pid
    client = Client(cluster.config.get_replica_urls(), cluster.publish_description().operator_token)
    deadline = time.monotonic() + RETRAIN_TIMEOUT_SECONDS
    while len(client.get_status().workers) < len(nodes):
        assert time.monotonic() < deadline, "some workers have not connected"
        time.sleep(0.2)
    results = []
    for hour in range(len(CASES)):
        time.sleep(arguments.pause_seconds)
        results.append(measure_retrain(client, directory, hour, pids))
    return results


def check_model(model, paths, row_count):
    point = np.append(model.coefficients, model.intercept)
    with threadpool_limits(1), multiprocessing.get_context("spawn").Pool() as pool:
        sums = pool.starmap(sum_file_derivatives, [(path, model.feature_names, point) for path in paths])
    gap = estimate_gap(point, model.l2, sums)
    print(f"{model.snapshot}: gap {gap:.0e}", flush=True)
    assert gap <= MAX_GAP and model.coverage == 1 and model.row_count == row_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=28)
    parser.add_argument("--rows", type=int, default=14_000_000, help="in each hour")
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--pause-seconds", type=float, default=3, help="before each retrain, for the renewal")
    arguments = parser.parse_args()
    file_count = FILES_PER_WORKER * arguments.workers
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        for hour in range(2):
            sizes = file_count, arguments.rows, arguments.features
            generate_shards(directory / f"generated-{hour}", *sizes, f"--hour={hour}")
        os.sync()
        with contextlib.ExitStack() as stack:
            results = run_retrains(directory, arguments, stack)
        print_limits(results[-1][1], arguments)
        for model, paths in results[-2:]:
            check_model(model, paths, arguments.rows // file_count * file_count)


if __name__ == "__main__":
    main()
