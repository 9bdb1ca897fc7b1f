"""The coordinator's own time for a round, with TLS: broadcast and gather, combine, and the commit on 3 replicas.

The replicas, etcd and the relays are real processes. The workers are simulated, many to a process, each with its own
credential and connections. All hold the same rows, so each process runs the real evaluator once for a request. Every
worker replays that contribution exactly one second after the request reached it, and that second is subtracted from
the gather. The times are those in the leader's log.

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
from pathlib import Path

import numpy as np
from detnewton.numerics.dense_shard import build_dense_shard
from detnewton.retrain.evaluation import Evaluator
from msgspec.structs import replace

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.data.loading import summarize_shard
from detnewton.data.synthetic import compute_true_model, generate_shard
from detnewton.data.synthetic_spec import SyntheticSpec
from detnewton.formats.settings import ManifestEntry
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.nodes.transport.uplink import Uplink
from detnewton.retrain.messages import Announcement
from detnewton.security.authority import issue_credentials
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session
from tests.retrain.simulation import MemoryState
from tests.support.models import build_model
from tests.support.waiting import wait_until

ROW_COUNT = 30_000
COMPUTE_SECONDS = 1.0
FIRST_SHARD = "shard-0000"


class ReplayedShard:
    """The rows that the workers of one process share."""

    def __init__(self, data, summary):
        self.summary = summary
        self._tag = self._evaluation = None
        self._evaluator = Evaluator(
            FIRST_SHARD, "", data, summary.feature_names, summary.row_count, summary.weight_sum, MemoryState()
        )

    def start_evaluation(self, request, reference_blob):
        """Return a future of the submission."""
        if request.tag != self._tag:
            evaluation = asyncio.to_thread(self._evaluator.evaluate, request, reference_blob)
            self._tag, self._evaluation = request.tag, asyncio.ensure_future(evaluation)
        return self._evaluation


class SimulatedWorker:
    def __init__(self, name, site, shard):
        self.uplink = Uplink(self)
        self._name, self._site, self._shard = name, site, shard

    def handle_assignment(self, assignment):
        if assignment:
            identity = {"shard": self._name, "worker": self._name, "site": self._site}
            self.uplink.send_message(
                Announcement(retrain_id=assignment.retrain_id, summary=self._shard.summary, **identity)
            )

    def handle_request(self, request, reference_blob):
        if request:
            evaluation = self._shard.start_evaluation(request, reference_blob)
            asyncio.get_running_loop().call_later(COMPUTE_SECONDS, evaluation.add_done_callback, self._send_reply)

    def _send_reply(self, evaluation):
        submission = evaluation.result()
        contribution = replace(submission.contributions[0], shard=self._name, worker=self._name)
        self.uplink.send_message(replace(submission, contributions=[contribution]))

    def ignore_event(self, *_arguments):
        pass

    handle_link_opened = handle_link_closed = handle_preload = handle_rejection = ignore_event


async def serve_workers(config, sites_by_name, shard):
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        for name, site in sites_by_name:
            credentials, relay_urls = load_worker_credentials(config.security, name), config.get_relay_urls(site)
            urls = relay_urls or config.get_replica_urls()
            session = create_session(credentials.token, credentials.ca_certificate_path, urls)
            dialer = Dialer(await stack.enter_async_context(session), SimulatedWorker(name, site, shard).uplink, site)
            tasks.create_task(dialer.connect_relays(urls, []) if relay_urls else dialer.connect_replicas(urls))


def run_workers(*arguments):
    run_until_signal(serve_workers(*arguments))


def print_round_times(log_path, retrain_ids):
    records = [json.loads(line) for line in log_path.read_text().splitlines() if '"round saved"' in line]
    rounds = [record["seconds"] for record in records if record["retrain"] in retrain_ids]
    milliseconds = {stage: 1000 * np.array([r[stage] for r in rounds]) for stage in ("gather", "combine", "commit")}
    milliseconds["gather"] -= 1000 * COMPUTE_SECONDS
    milliseconds["sum"] = sum(milliseconds.values())
    stages = (f"{stage} {np.median(values):.0f} ({values.max():.0f})" for stage, values in milliseconds.items())
    print(f"  median (slowest) ms of {len(rounds)} rounds: {', '.join(stages)}")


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
    data = build_dense_shard(rows.features, rows.labels)
    summary = summarize_shard(data, spec.get_feature_names(), "")
    topology = Topology(
        replica_count=3, site_count=arguments.relays or 1, relays_per_site=int(arguments.relays > 0), tls=True
    )
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = stack.enter_context(open_local_cluster(topology, directory / "state"))
    cluster.start_servers(str(directory))
    cluster.wait_until_ready()
    workers = [(f"shard-{index:04}", topology.get_site_name(index)) for index in range(arguments.workers)]
    issue_credentials(cluster.state.credential_directory, workers={name: [name] for name, _ in workers})
    context, shard = multiprocessing.get_context("fork"), ReplayedShard(data, summary)
    for index in range(arguments.worker_processes):
        share = workers[index :: arguments.worker_processes]
        process = context.Process(target=run_workers, args=(cluster.config, share, shard))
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
