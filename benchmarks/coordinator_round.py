"""The delay that the coordinator adds between rounds, with TLS and 3 replicas.

The replicas, etcd and the relays are real processes. The workers are simulated, many to a process, each with its own
credential and connections. All hold the same rows, so each process runs the real worker step once for a request. Every
worker reports progress as a real one does, and replays that contribution exactly one second after the request reached
it. The delay is the rest of the time from one request to the next: the broadcast, the gather and the optimizer's
update. The commit overlaps the next round. The times are those in the leader's log.

    python -m benchmarks.coordinator_round --workers 1000
    python -m benchmarks.coordinator_round --workers 4000 --relays 4
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import tempfile
import time
from datetime import datetime
from functools import partial
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.data.synthetic import compute_true_model, generate_shard
from detnewton.data.synthetic_spec import SyntheticSpec
from detnewton.formats.codec import decode_value
from detnewton.formats.settings import ManifestEntry
from detnewton.formats.splits import FileEntry, SplitSummary
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.nodes.transport.uplink import Uplink
from detnewton.numerics.split_rows import build_split_rows, warm_up_kernels
from detnewton.optimizer.task import RoundTask
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep
from detnewton.retrain.messages import Submission
from detnewton.scheduler.messages import PROGRESS_INTERVAL_SECONDS, Inventory, WorkerProgress
from detnewton.security.authority import issue_credentials
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session
from tests.support.models import build_model
from tests.support.waiting import wait_until

ROW_COUNT = 30_000
COMPUTE_SECONDS = 1.0
REPORT_COUNT = round(COMPUTE_SECONDS / PROGRESS_INTERVAL_SECONDS)


class ReplayedSplit:
    """The rows that the workers of one process share."""

    def __init__(self, rows, feature_names):
        self.feature_names = feature_names
        self._rows = build_split_rows(rows.features[:, np.argsort(feature_names)], rows.labels)
        self.summary = SplitSummary("", *[ROW_COUNT] * 5, self._rows.moments.click_weight_sum)
        self._tag = self._evaluation = self._step = None

    def start_evaluation(self, request, reference_blob):
        """Return a future of the task, the contribution and the Hessian."""
        if request.tag != self._tag:
            if self._tag is None or request.tag.retrain_id != self._tag.retrain_id:
                self._step = WorkerStep("sender", "", 1)
            evaluation = asyncio.to_thread(self._evaluate_request, request, reference_blob)
            self._tag, self._evaluation = request.tag, asyncio.ensure_future(evaluation)
        return self._evaluation

    def _evaluate_request(self, request, reference_blob):
        task = decode_value(request.task, RoundTask)
        assert not task.pending, "a worker was late, and the shared contribution cannot settle its sums"
        own_task = replace(task, hessian_senders=["sender"] * bool(task.hessian_senders))
        return task, *self._step.evaluate(own_task, reference_blob, 0, ROW_COUNT, [WeightedRows(0, self._rows, 1.0)])


class SimulatedWorker:
    def __init__(self, name, split):
        self.uplink = Uplink(self)
        self._name, self._split = name, split
        self._allocation = self._request = None
        self._unreported_indices = []

    def handle_assignment(self, assignment):
        if assignment:
            files = [FileEntry(0, self._name, f"{self._name}.parquet", 2**30, True)]
            self.uplink.send_message(
                Inventory(
                    retrain_id=assignment.retrain_id,
                    worker=self._name,
                    files=files,
                    marked_ages=[0],
                    feature_names=self._split.feature_names,
                )
            )

    def handle_allocation(self, allocation):
        self._allocation, self._unreported_indices = allocation, list(allocation.splits)

    def handle_request(self, request, reference_blob):
        self._request = request
        if request:
            loop, evaluation = asyncio.get_running_loop(), self._split.start_evaluation(request, reference_blob)
            for index in range(1, REPORT_COUNT):
                loop.call_later(index * PROGRESS_INTERVAL_SECONDS, self._send_progress, request, index / REPORT_COUNT)
            loop.call_later(COMPUTE_SECONDS, evaluation.add_done_callback, partial(self._send_reply, request))

    def _send_progress(self, request, completed_share):
        if request is self._request and self._allocation:
            indices, self._unreported_indices = self._unreported_indices, []
            progress = WorkerProgress(
                retrain_id=request.tag.retrain_id,
                epoch=request.tag.epoch,
                worker=self._name,
                loaded=dict.fromkeys(indices, self._split.summary),
                round_number=request.tag.round_number,
                completed_share=completed_share,
                busy_seconds=completed_share * COMPUTE_SECONDS,
                allocation_number=self._allocation.number,
            )
            self.uplink.send_message(progress)

    def _send_reply(self, request, evaluation):
        task, contribution, hessian = evaluation.result()
        if request is self._request and self._allocation:
            self._send_progress(request, 1.0)
            contribution = replace(contribution, worker=self._name, part_number=self._allocation.number)
            hessian = hessian if task.expects_hessian(self._name) else None
            self.uplink.send_message(Submission(tag=request.tag, contributions=[contribution], hessian=hessian))

    def ignore_event(self, *_arguments):
        pass

    handle_link_opened = handle_link_closed = handle_preload = handle_rejection = ignore_event


async def serve_workers(config, sites_by_name, split):
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        for name, site in sites_by_name:
            credentials = load_worker_credentials(config.security, name, site=site)
            relay_urls = config.get_relay_urls(site)
            urls = relay_urls or config.get_replica_urls()
            session = create_session(credentials.token, credentials.ca_certificate_path, urls)
            uplink = SimulatedWorker(name, split).uplink
            dialer = Dialer(await stack.enter_async_context(session), uplink, credentials.identity)
            tasks.create_task(dialer.connect_relays(urls, []) if relay_urls else dialer.connect_replicas(urls))


def run_workers(*arguments):
    run_until_signal(serve_workers(*arguments))


def print_round_times(log_path, retrain_ids):
    records = [json.loads(line) for line in log_path.read_text().splitlines() if '"round saved"' in line]
    records = [record for record in records if record["retrain"] in retrain_ids and record["kind"] != "renewal"]
    for number in sorted({record["round"] for record in records}):
        rounds = [record["seconds"] for record in records if record["round"] == number]
        times = {stage: np.array([seconds[stage] for seconds in rounds]) for stage in ("gather", "combine", "commit")}
        times["gather"] -= COMPUTE_SECONDS
        stages = (f"{stage} {1000 * np.median(values):.0f}" for stage, values in times.items())
        print(f"  round {number}, median ms: {', '.join(stages)}")
    delays = [
        find_update_time(second) - find_update_time(first) - COMPUTE_SECONDS
        for first, second in pairwise(records)
        if first["retrain"] == second["retrain"]
    ]
    print(f"  delay between rounds: median {1000 * np.median(delays):.0f} ms, longest {1000 * max(delays):.0f} ms")


def find_update_time(record):
    """Return when the round's update was ready, and the next request went out."""
    return datetime.fromisoformat(record["time"]).timestamp() - record["seconds"]["commit"]


def build_initial_model(spec):
    coefficients, intercept = compute_true_model(spec)
    return build_model(feature_names=spec.get_feature_names(), coefficients=coefficients.tolist(), intercept=intercept)


def measure_retrains(cluster, client, options, rows, retrain_count):
    retrain_ids, start_time = [], time.perf_counter()
    for _ in range(retrain_count):
        retrain_ids.append(client.submit_retrain(f"hour-{time.time_ns()}", **options))
        status = client.wait_for_retrain(retrain_ids[-1])
        assert status.state == "published", status.reason
    seconds, model = (time.perf_counter() - start_time) / retrain_count, client.get_model()
    point = np.append(model.coefficients, model.intercept)
    gap = estimate_gap(point, model.l2, [sum_derivatives(rows.features, rows.labels, point)])
    summary = client.get_round(model.version)
    print(
        f"{options['curvature']}{' with a reference' * summary.uses_reference}: "
        f"{seconds - COMPUTE_SECONDS * model.round_count:.2f} s a retrain of {model.round_count} rounds, "
        f"{summary.contribution_bytes / 1e6:.1f} MB a round, gap {gap:.0e}"
    )
    print_round_times(cluster.state.log_path, retrain_ids)
    assert gap <= 1e-8 and model.coverage == 1


def run_benchmark(stack, arguments):
    spec = SyntheticSpec(shard_count=1, rows_per_shard=ROW_COUNT, feature_count=arguments.features, click_rate=0.2)
    rows = generate_shard(spec, 0)
    warm_up_kernels()
    topology = Topology(
        replica_count=3, site_count=arguments.relays or 1, relays_per_site=int(arguments.relays > 0), tls=True
    )
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = stack.enter_context(open_local_cluster(topology, directory / "state"))
    cluster.start_servers(str(directory))
    cluster.wait_until_ready()
    workers = [(f"shard-{index:04}", topology.get_site_name(index)) for index in range(arguments.workers)]
    issue_credentials(cluster.state.credential_directory, workers={name: [name] for name, _ in workers})
    context, split = multiprocessing.get_context("fork"), ReplayedSplit(rows, spec.get_feature_names())
    for index in range(arguments.worker_processes):
        share = workers[index :: arguments.worker_processes]
        process = context.Process(target=run_workers, args=(cluster.config, share, split))
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
    description = cluster.publish_description()
    client = Client(cluster.config.get_replica_urls(), description.operator_token, ca_file=description.ca_file)
    wait_until(lambda: len(client.get_status().workers) == len(workers))
    manifest = [ManifestEntry(shard=name, row_count=ROW_COUNT, weight_sum=ROW_COUNT) for name, _ in workers]
    for curvature in arguments.curvatures:
        # A warm start keeps an earlier retrain's reference, and a fixed one gives every retrain the same rounds.
        options = {"manifest": manifest, "curvature": curvature, "initial_model": build_initial_model(spec)}
        measure_retrains(cluster, client, options, rows, arguments.retrains)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--relays", type=int, default=0, help="each serves one site")
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--retrains", type=int, default=3)
    parser.add_argument("--curvatures", nargs="+", default=["auto"], help="auto after pooled uses the reference")
    parser.add_argument("--worker-processes", type=int, default=16)
    raise_descriptor_limit()
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(exit_stack, parser.parse_args())
