"""The coordinator's own time for a round, with TLS: broadcast and gather, combine, and the commit on 3 replicas.

The replicas, etcd and the relays are real processes. The workers are simulated, many to a process, each with its own
credential and connections. All hold the same rows, and replay contributions that the real evaluator computed in an
earlier, untimed retrain, so their computation is excluded. The times are those in the leader's log.

    python -m benchmarks.coordinator_round --workers 1000
    python -m benchmarks.coordinator_round --workers 4000 --relays 4
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton import Client
from detnewton.cluster.local import open_local_cluster
from detnewton.cluster.topology import Topology
from detnewton.data.loading import summarize_shard
from detnewton.data.synthetic import compute_true_model, generate_shard
from detnewton.data.synthetic_spec import SyntheticSpec
from detnewton.numerics.dense_shard import build_dense_shard
from detnewton.protocol.evaluation import Evaluator
from detnewton.protocol.messages import Announcement
from detnewton.protocol.settings import ManifestEntry
from detnewton.security.authority import issue_credentials
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session
from detnewton.transport.dialer import Dialer
from detnewton.transport.runtime import run_until_signal
from detnewton.transport.uplink import Uplink
from tests.protocol.simulation import MemoryState
from tests.support.models import build_model

ROW_COUNT = 30_000
UNTIMED_RETRAIN_COUNT = 2
"""The first retrain has no published model to score, so the second is the first whose requests recur."""


class ReplayedShard:
    """One for each process. `evaluation_count` is shared with the parent."""

    def __init__(self, name, data, summary, evaluation_count):
        self.summary = summary
        self._evaluation_count = evaluation_count
        self._submissions = {}
        self._evaluator = Evaluator(
            name, name, data, summary.feature_names, summary.row_count, summary.weight_sum, MemoryState()
        )

    def get_submission(self, name, request, reference_blob):
        if request.task not in self._submissions:
            self._submissions[request.task] = self._evaluator.evaluate(request, reference_blob)
            self._evaluation_count.value += 1
        submission = self._submissions[request.task]
        contribution = replace(submission.contributions[0], shard=name, worker=name)
        return replace(submission, tag=request.tag, contributions=[contribution])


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
            self.uplink.send_message(self._shard.get_submission(self._name, request, reference_blob))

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
    milliseconds["sum"] = sum(milliseconds.values())
    stages = (f"{stage} {np.median(values):.0f} ({values.max():.0f})" for stage, values in milliseconds.items())
    print(f"  median (slowest) ms of {len(rounds)} rounds: {', '.join(stages)}")


def build_initial_model(spec):
    coefficients, intercept = compute_true_model(spec)
    return build_model(feature_names=spec.get_feature_names(), coefficients=coefficients.tolist(), intercept=intercept)


def measure_retrains(cluster, client, options, rows, evaluation_count, retrain_count):
    retrain_ids = []
    for index in range(UNTIMED_RETRAIN_COUNT + retrain_count):
        if index == UNTIMED_RETRAIN_COUNT:
            evaluation_count.value, start_time = 0, time.perf_counter()
        snapshot = f"hour-{time.time_ns()}"
        retrain_ids.append(client.submit_retrain(snapshot, **options))
        status = client.wait_for_retrain(retrain_ids[-1])
        assert status.state == "published", status.reason
    seconds, model = (time.perf_counter() - start_time) / retrain_count, client.get_model()
    point = np.append(model.coefficients, model.intercept)
    gap = estimate_gap(point, model.l2, [sum_derivatives(rows.features, rows.labels, point)])
    summary = client.get_round(model.version)
    print(
        f"{options['curvature']}: {seconds:.2f} s a retrain of {model.round_count} rounds, gap {gap:.0e}, "
        f"{summary.contribution_bytes / 1e6:.1f} MB a round, reference used: {summary.uses_reference}, "
        f"{evaluation_count.value} evaluations timed"
    )
    print_round_times(cluster.state.log_path, retrain_ids[UNTIMED_RETRAIN_COUNT:])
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
    cluster.start_nodes(str(directory), {})
    cluster.wait_until_ready()
    workers = [(f"shard-{index:04}", topology.get_site_name(index)) for index in range(arguments.workers)]
    issue_credentials(cluster.state.credential_directory, workers={name: [name] for name, _ in workers})
    context = multiprocessing.get_context("fork")
    evaluation_count = context.Value("i")
    for index in range(arguments.worker_processes):
        shard = ReplayedShard(workers[index][0], data, summary, evaluation_count)
        share = workers[index :: arguments.worker_processes]
        process = context.Process(target=run_workers, args=(cluster.config, share, shard))
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
    description = cluster.publish_description()
    client = Client(cluster.config.get_replica_urls(), description.operator_token, ca_file=description.ca_file)
    manifest = [ManifestEntry(shard=name, row_count=ROW_COUNT, weight_sum=ROW_COUNT) for name, _ in workers]
    for curvature in arguments.curvatures:
        # A warm start keeps an earlier retrain's reference, and a fixed one makes the requests recur.
        options = {"manifest": manifest, "curvature": curvature, "initial_model": build_initial_model(spec)}
        measure_retrains(cluster, client, options, rows, evaluation_count, arguments.retrains)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--relays", type=int, default=0, help="each serves one site")
    parser.add_argument("--features", type=int, default=400)
    parser.add_argument("--retrains", type=int, default=3)
    parser.add_argument("--curvatures", nargs="+", default=["auto"], help="auto after pooled uses the reference")
    parser.add_argument("--worker-processes", type=int, default=16)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as exit_stack:
        run_benchmark(exit_stack, parser.parse_args())
