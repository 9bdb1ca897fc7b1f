"""One real relay process between a scripted leader and scripted workers, over TLS, in the rounds of an id model.

The workers share this process, answer at once, and each touch a third of the ids.
"""

import argparse
import asyncio
import multiprocessing
import os
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.id_cluster import describe_usage, measure_cpu_seconds
from detnewton.cluster.ports import PortReservations
from detnewton.config.relay import RelayConfig
from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer.state import IdLayout
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import IdTask
from detnewton.nodes.relay.process import run_relay
from detnewton.numerics.ids.sparse_vectors import SparseSum
from detnewton.optimizer.task import RoundTask
from detnewton.security.authority import issue_credentials
from detnewton.training.retrain.messages import Part, Submission
from detnewton.training.scheduler.messages import Inventory
from testing.waiting import wait_until_async
from tests.network_faults.harness import Network, build_allocation, build_assignment, build_contribution, build_request

FIELD_COUNT = 26
ROUND_COUNT = 5


def build_round(id_count):
    """Return a request without its vectors, and one worker's answer."""
    size, generator, request = id_count // FIELD_COUNT, np.random.default_rng(0), build_request()
    layout = IdLayout(
        vocabulary_digest="",
        field_sizes=[size] * FIELD_COUNT,
        heads=[],
        head_mean_squares=np.zeros(0),
        nodes=[],
        regressions=[],
        weight_sum=1.0,
        max_row_length=FIELD_COUNT,
        mean_square_sum=1.0,
    )
    task = IdTask(dense=decode_value(request.task, RoundTask), field_count=FIELD_COUNT, layout=layout)
    gradient = SparseSum.from_array(generator.random(size) * (generator.random(size) < 1 / 3))
    request = replace(request, id_task=encode_value(task), transfer_seconds=8 * id_count / 25e6)
    return request, IdSums(gradients=[gradient] * FIELD_COUNT)


async def measure_rounds(network, relay, relay_url, leader, arguments):
    workers = [network.start_scripted_worker(f"worker-{index}", [], [relay_url]) for index in range(arguments.workers)]
    leader.hub.set_assignment(replace(build_assignment(), suspicion_factor=10.0))
    await wait_until_async(lambda: len(leader.get_messages(Inventory)) >= len(workers))
    for index, worker in enumerate(workers):
        leader.hub.send_allocation(build_allocation(worker.worker, [index]))
    (template, sums), vocabulary = build_round(arguments.ids), os.urandom(8 * arguments.ids)

    async def answer_request(worker, tag):
        await wait_until_async(lambda: worker.request and worker.request.tag == tag, timeout_seconds=200)
        contributions = [build_contribution(worker.worker)]
        worker.uplink.send_message(Submission(tag=tag, contributions=contributions, parts=[Part([])], id_sums=sums))

    for number in range(1, ROUND_COUNT + 1):
        vectors = {"vocabulary": vocabulary, f"point-{number}": os.urandom(4 * arguments.ids)}
        request = replace(template, tag=replace(template.tag, round_number=number), vectors=vectors)
        start_time, cpu_seconds = time.monotonic(), measure_cpu_seconds(relay)
        leader.messages.clear()
        leader.hub.set_request(request)
        await asyncio.gather(*(answer_request(worker, request.tag) for worker in workers))
        await wait_until_async(lambda: sum(len(item.parts) for item in leader.get_messages(Submission)) == len(workers))
        print(
            f"round {number}: {time.monotonic() - start_time:.1f} s, {len(leader.get_messages(Submission))} sums;",
            f"relay: {describe_usage(relay, cpu_seconds)}",
            flush=True,
        )


async def run_benchmark(directory, arguments):
    async with Network(directory) as network:
        leader, port = await network.start_replica(), network.enter_context(PortReservations()).reserve_free_port()
        issue_credentials(network.security.directory, relays={"relay": ["127.0.0.1"]})
        config = RelayConfig(name="relay", site="site", port=port)
        run = partial(run_relay, config, network.security, replica_urls=[leader.url])
        (process := multiprocessing.get_context("spawn").Process(target=run)).start()
        network.callback(process.kill)
        (relay := psutil.Process(process.pid)).cpu_affinity(sorted(os.sched_getaffinity(0))[:2])
        await measure_rounds(network, relay, config.get_url(tls=True), leader, arguments)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ids", type=int, default=16_000_000)
    parser.add_argument("--workers", type=int, default=25)
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(run_benchmark(Path(temporary_directory), parser.parse_args()))
