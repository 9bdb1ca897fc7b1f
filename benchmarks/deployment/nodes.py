"""Run one machine's relay or workers: the product's own nodes, with timing events and connection faults."""

import argparse
import asyncio
import os
import random
import resource
import threading
from pathlib import Path

from benchmarks.deployment.faults import FAULT_ROUND, list_victims
from benchmarks.deployment.plan import CONFIG_NAME, load_plan, print_event
from benchmarks.deployment.snapshots import evict_other_hours
from detnewton.cluster.nodes import RelayNode, WorkerNode, preload_libraries
from detnewton.config.deployment import load_config

LATE_REQUEST_SECONDS = 2
DELAY_PROBABILITY = 0.02
DELAY_SECONDS = 60
_BLOCK_BYTES = 512


def instrument_relay(directory, host):
    """At each request and assignment, print the bytes exchanged with the replicas so far, before TLS."""
    from detnewton.nodes.relay.service import Relay

    channels, snapshot = [], None
    handle_link_opened, handle_request = Relay.handle_link_opened, Relay.handle_request
    handle_assignment = Relay.handle_assignment

    def print_traffic(**fields):
        sent_bytes = sum(channel.sent_byte_count for channel in channels)
        received_bytes = sum(channel.received_byte_count for channel in channels)
        print_event("traffic", sent_bytes=sent_bytes, received_bytes=received_bytes, snapshot=snapshot, **fields)

    def record_link(relay, link):
        channels.append(link.channel)
        handle_link_opened(relay, link)

    def record_request(relay, request, reference_blob, slot):
        if request is not None:
            print_traffic(retrain=request.tag.retrain_id, round=request.tag.round_number)
            if request.tag.round_number == FAULT_ROUND and host in list_victims(
                load_plan(directory), snapshot, "site-late"
            ):
                asyncio.get_running_loop().call_later(
                    LATE_REQUEST_SECONDS, handle_request, relay, request, reference_blob, slot
                )
                return
        handle_request(relay, request, reference_blob, slot)

    def record_assignment(relay, assignment, slot):
        nonlocal snapshot
        snapshot = assignment and assignment.snapshots[0]
        print_traffic(retrain=assignment and assignment.retrain_id, round=0)
        handle_assignment(relay, assignment, slot)

    Relay.handle_link_opened, Relay.handle_request = record_link, record_request
    Relay.handle_assignment = record_assignment


def stall_channel(channel):
    """Nothing passes any more in either direction, and the connection is not reset."""
    channel._sender.cancel()
    channel._transport.pause_reading()


def measure_usage():
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return {
        "user_seconds": round(usage.ru_utime, 2),
        "system_seconds": round(usage.ru_stime, 2),
        "disk_bytes": usage.ru_inblock * _BLOCK_BYTES,
        "peak_mib": usage.ru_maxrss // 1024,
    }


def instrument_workers(directory, host):
    """Print each assignment, first read, allocation, request and answer. After a retrain, evict the other hours."""
    from detnewton.loading.split_reader import SplitReader
    from detnewton.nodes.worker.service import WorkerService
    from tests.network_faults.faulty_worker import install_reply_filter

    handle_assignment, handle_allocation = WorkerService.handle_assignment, WorkerService.handle_allocation
    handle_request, read_chunks = WorkerService.handle_request, SplitReader.read_chunks
    plan = load_plan(directory)
    generator = random.Random(f"{plan.seed}-{host}")
    snapshot, stalled_snapshots, read_snapshots = None, set(), set()

    def print_worker_event(event, **fields):
        print_event(event, pid=os.getpid(), snapshot=snapshot, **fields)

    def record_assignment(worker, assignment, slot):
        nonlocal snapshot, plan
        if assignment is not None:
            snapshot, plan = assignment.snapshots[0], load_plan(directory)
        elif snapshot is not None:
            threading.Thread(target=evict_other_hours, args=(plan, host, snapshot), daemon=True).start()
        print_worker_event("assignment" if assignment else "release", **measure_usage())
        handle_assignment(worker, assignment, slot)

    def record_allocation(worker, allocation):
        print_worker_event("allocation", split_count=len(allocation.tasks))
        handle_allocation(worker, allocation)

    def record_request(worker, request, reference_blob, slot):
        if request is not None:
            print_worker_event("request", round=request.tag.round_number)
            is_stalled = request.tag.round_number == FAULT_ROUND and host in list_victims(plan, snapshot, "stalled")
            if is_stalled and snapshot not in stalled_snapshots:
                stalled_snapshots.add(snapshot)
                stall_channel(worker.uplink.active_link.channel)
        handle_request(worker, request, reference_blob, slot)

    def record_read(*arguments):
        if snapshot not in read_snapshots:
            read_snapshots.add(snapshot)
            print_worker_event("read")
        return read_chunks(*arguments)

    printed_parts = set()

    def record_answer(submission):
        is_delayed = host in list_victims(plan, snapshot, "delayed") and generator.random() < DELAY_PROBABILITY
        delays = [DELAY_SECONDS * is_delayed]
        if (key := (submission.tag, *submission.list_part_keys())) not in printed_parts:  # Not a repeated offer.
            printed_parts.add(key)
            fields = {"round": submission.tag.round_number, "sum_bytes": submission.count_sum_bytes()}
            print_worker_event("answer", delay_seconds=delays[0], **fields, **measure_usage())
        return delays

    WorkerService.handle_assignment, WorkerService.handle_allocation = record_assignment, record_allocation
    WorkerService.handle_request, SplitReader.read_chunks = record_request, record_read
    install_reply_filter(record_answer)


def run_workers(directory, host, config):
    plan = load_plan(directory)
    machine = plan.machines[host]
    preload_libraries(for_workers=True)
    instrument_workers(directory, host)
    for index in range(machine.worker_count):
        if os.fork() == 0:
            data_directory = str(plan.get_directory(host, "snapshots"))
            WorkerNode(f"pool-{machine.site}", data_directory=data_directory, worker_name=f"{host}-{index}").run(config)
            return
    for _ in range(machine.worker_count):
        os.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("role", choices=["relay", "workers"])
    arguments = parser.parse_args()
    plan, config = load_plan(arguments.directory), load_config(arguments.directory / CONFIG_NAME)
    if arguments.role == "relay":
        instrument_relay(arguments.directory, arguments.host)
        RelayNode(plan.machines[arguments.host].relay).run(config)
    else:
        run_workers(arguments.directory, arguments.host, config)


if __name__ == "__main__":
    main()
