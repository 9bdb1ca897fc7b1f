"""Time the loss of the leader among three replicas that run only consensus.

Run from the repository root: python -m benchmarks.consensus_failover [--round-trip-ms 200]

Each trial reports the time until the successor's first fenced write, and the longest interval without a successful
read on a surviving replica. It fails if an acknowledged write is lost or the former leader's fence still holds.
"""

import argparse
import asyncio
import contextlib
import random
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from detnewton.config.consensus import LOCAL_TIMEOUTS, ConsensusTimeouts
from testing.waiting import wait_until
from tests.storage.consensus.replica_set import ReplicaSet, RequestError

FAULTS = ("terminate", "kill", "pause", "freeze")
"""`pause` stops only the coordinator. `freeze` stops its etcd member too, like a machine that vanishes."""
ROLES = ("leader", "raft-leader", "both")
"""What the failing replica leads. It is both only in the first seconds after an election, before they are separated."""


async def forward_with_delay(reader, writer, delay_seconds):
    loop = asyncio.get_running_loop()
    queue = asyncio.Queue()

    async def send_chunks():
        while (item := await queue.get())[1] and not writer.is_closing():
            await asyncio.sleep(item[0] - loop.time())
            writer.write(item[1])
        writer.close()

    sender = asyncio.create_task(send_chunks())
    with contextlib.suppress(OSError):
        while chunk := await reader.read(2**16):
            queue.put_nowait((loop.time() + delay_seconds, chunk))
    queue.put_nowait((0, b""))
    await sender


async def serve_proxy(port, target_port, delay_seconds):
    async def handle_connection(client_reader, client_writer):
        with contextlib.closing(client_writer), contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection("127.0.0.1", target_port)
            await asyncio.gather(
                forward_with_delay(client_reader, writer, delay_seconds),
                forward_with_delay(reader, client_writer, delay_seconds),
            )

    server = await asyncio.start_server(handle_connection, "127.0.0.1", port)
    await server.serve_forever()


def delay_etcd_links(replicas, round_trip_seconds):
    for name, replica in replicas.replicas.items():
        listen_port = replicas.ports.reserve_free_port()
        replicas.replicas[name] = msgspec.structs.replace(replica, etcd_listen_url=f"https://127.0.0.1:{listen_port}")
        proxy = serve_proxy(urlsplit(replica.etcd_peer_url).port, listen_port, round_trip_seconds / 2)
        threading.Thread(target=asyncio.run, args=(proxy,), daemon=True).start()


def measure_read_gap(replicas, name, expected_version, stopped):
    success_times = [time.monotonic()]
    while not (stopped.is_set() and len(success_times) > 2):
        with contextlib.suppress(RequestError):
            assert int(replicas.call_replica(name, "read_value", key="version")) >= expected_version
            success_times.append(time.monotonic())
        time.sleep(0.01)
    return max(later - earlier for earlier, later in pairwise(success_times))


def run_trial(replicas, fault, role, version):
    former, former_state = replicas.wait_for_leader("abc")
    replicas.move_raft_leader(former)
    target_name = former
    if role != "both":
        replicas.call_replica(former, "separate_leaders")
        raft_leader = replicas.wait_for_raft_leader(replicas.names.replace(former, ""))
        target_name = former if role == "leader" else raft_leader
    others = replicas.names.replace(target_name, "")
    replicas.write_version(former, version)
    time.sleep(1 + random.random())
    process, [member] = replicas.get_process(target_name), replicas.get_members(target_name)
    stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        gaps = [executor.submit(measure_read_gap, replicas, name, version, stopped) for name in others]
        start_time = time.monotonic()
        {"terminate": process.terminate, "kill": process.kill}.get(fault, process.suspend)()
        if fault == "freeze":
            member.suspend()
        successor, state = wait_until(lambda: try_fenced_write(replicas, others))
        failover_seconds = time.monotonic() - start_time
        stopped.set()
    if state["epoch"] != former_state["epoch"]:
        assert not replicas.retry_call(successor, "write_value", key="other", value="", fence=former_state["fence"])
    replicas.kill_replicas(target_name)
    replicas.start_replicas(target_name)
    replicas.wait_until_ready("abc")
    return failover_seconds, max(gap.result() for gap in gaps)


def try_fenced_write(replicas, names):
    name, state = replicas.wait_for_leader(names)
    return replicas.retry_call(name, "write_value", key="other", value="", fence=state["fence"]) and (name, state)


def format_distribution(values):
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--round-trip-ms", type=float, default=0, help="delay on etcd's links; selects default timeouts"
    )
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--fault", choices=FAULTS, action="append")
    parser.add_argument("--role", choices=ROLES, action="append")
    parser.add_argument("--raft-election", type=float, help="etcd's election timeout in seconds")
    arguments = parser.parse_args()
    timeouts = ConsensusTimeouts() if arguments.round_trip_ms else LOCAL_TIMEOUTS
    timeouts = msgspec.structs.replace(timeouts, raft_election=arguments.raft_election or timeouts.raft_election)
    with tempfile.TemporaryDirectory() as directory, ReplicaSet(Path(directory), timeouts=timeouts) as replicas:
        if arguments.round_trip_ms:
            delay_etcd_links(replicas, arguments.round_trip_ms / 1000)
        replicas.start_new_cluster("abc")
        replicas.wait_until_ready("abc")
        for fault in arguments.fault or FAULTS:
            for role in arguments.role or ROLES:
                trials = [run_trial(replicas, fault, role, version) for version in range(arguments.trials)]
                failover, read_gap = map(format_distribution, zip(*trials, strict=True))
                print(
                    f"{fault:9} {role:11} failover {failover} s, read gap {read_gap} s",
                    flush=True,
                )


if __name__ == "__main__":
    run_benchmark()
