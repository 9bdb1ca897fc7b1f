"""Run one machine's relay or workers: the product's own nodes, with timing events and optionally delayed replies."""

import argparse
import os
import resource
import threading
from pathlib import Path

from benchmarks.deployment.plan import CONFIG_NAME, load_plan, print_event
from benchmarks.deployment.snapshots import evict_other_hours
from detnewton.cluster.nodes import RelayNode, WorkerNode, preload_libraries
from detnewton.config.deployment import load_config

DELAY_MARKER_NAME = "delays-replies"
"""While this file is in a machine's log directory, its workers delay a share of their replies."""
DELAY_PROBABILITY = 0.02
DELAY_SECONDS = 60
_BLOCK_BYTES = 512


def instrument_relay():
    """At each request and assignment, print the bytes exchanged with the replicas so far, before TLS."""
    from detnewton.nodes.relay.service import Relay

    channels = []
    handle_link_opened, handle_request = Relay.handle_link_opened, Relay.handle_request
    handle_assignment = Relay.handle_assignment

    def print_traffic(**fields):
        sent_bytes = sum(channel.sent_byte_count for channel in channels)
        received_bytes = sum(channel.received_byte_count for channel in channels)
        print_event("traffic", sent_bytes=sent_bytes, received_bytes=received_bytes, **fields)

    def record_link(relay, link):
        channels.append(link.channel)
        handle_link_opened(relay, link)

    def record_request(relay, request, reference_blob):
        if request is not None:
            print_traffic(retrain=request.tag.retrain_id, round=request.tag.round_number)
        handle_request(relay, request, reference_blob)

    def record_assignment(relay, assignment):
        print_traffic(retrain=assignment and assignment.retrain_id, round=0)
        handle_assignment(relay, assignment)

    Relay.handle_link_opened, Relay.handle_request = record_link, record_request
    Relay.handle_assignment = record_assignment


def measure_usage():
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return {
        "user_seconds": round(usage.ru_utime, 2),
        "system_seconds": round(usage.ru_stime, 2),
        "disk_bytes": usage.ru_inblock * _BLOCK_BYTES,
        "peak_mib": usage.ru_maxrss // 1024,
    }


def instrument_workers(plan, host):
    """Print each assignment, allocation, request and answer. After a retrain, evict the other hours' files."""
    from detnewton.nodes.worker.service import WorkerService
    from tests.network_faults.faulty_worker import ReplyFaults, install_reply_filter

    handle_assignment, handle_allocation = WorkerService.handle_assignment, WorkerService.handle_allocation
    handle_request = WorkerService.handle_request
    faults = ReplyFaults(DELAY_PROBABILITY, delay_seconds=DELAY_SECONDS, seed=plan.seed)
    snapshot = None

    def print_worker_event(event, **fields):
        print_event(event, pid=os.getpid(), snapshot=snapshot, **fields)

    def record_assignment(worker, assignment):
        nonlocal snapshot
        if assignment is not None:
            snapshot = assignment.snapshots[0]
        elif snapshot is not None:
            threading.Thread(target=evict_other_hours, args=(plan, host, snapshot), daemon=True).start()
        print_worker_event("assignment" if assignment else "release", **measure_usage())
        handle_assignment(worker, assignment)

    def record_allocation(worker, allocation):
        splits = allocation.splits.values()
        byte_count = round(sum(split.byte_count for split in splits))
        print_worker_event("allocation", split_count=len(splits), byte_count=byte_count)
        handle_allocation(worker, allocation)

    def record_request(worker, request, reference_blob):
        if request is not None:
            print_worker_event("request", round=request.tag.round_number)
        handle_request(worker, request, reference_blob)

    def record_answer(submission):
        delays = faults(submission) if (plan.get_log_directory(host) / DELAY_MARKER_NAME).exists() else [0]
        print_worker_event("answer", round=submission.tag.round_number, delay_seconds=delays[0], **measure_usage())
        return delays

    WorkerService.handle_assignment, WorkerService.handle_allocation = record_assignment, record_allocation
    WorkerService.handle_request = record_request
    install_reply_filter(record_answer)


def run_workers(plan, host, config):
    machine = plan.machines[host]
    preload_libraries(for_workers=True)
    instrument_workers(plan, host)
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
        instrument_relay()
        RelayNode(plan.machines[arguments.host].relay).run(config)
    else:
        run_workers(plan, arguments.host, config)


if __name__ == "__main__":
    main()
