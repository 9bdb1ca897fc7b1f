"""Run one machine's relay or workers: the product's own nodes, with timing events and injected stragglers."""

import argparse
import os
import resource
import time
from pathlib import Path

from benchmarks.deployment.plan import CONFIG_NAME, get_snapshot_name, load_plan, print_event
from detnewton.cluster.nodes import RelayNode, WorkerNode, preload_libraries
from detnewton.config.deployment import load_config

STRAGGLER_PROBABILITY = 0.02
STRAGGLER_DELAY_SECONDS = 60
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


def instrument_workers(plan):
    """Print each load and evaluation, and delay a random share of the replies in `plan.straggler_hours`."""
    from detnewton.nodes.worker.shard_host import ShardHost

    from tests.network_faults.faulty_worker import ReplyFaults, install_reply_filter

    load_snapshot, evaluate_request = ShardHost.load_snapshot, ShardHost.evaluate_request
    faults = ReplyFaults(STRAGGLER_PROBABILITY, delay_seconds=STRAGGLER_DELAY_SECONDS, seed=plan.spec.seed)
    straggler_snapshots = set(map(get_snapshot_name, plan.straggler_hours))
    current_snapshot = None

    def record_load(host, snapshot, settings):
        nonlocal current_snapshot
        current_snapshot, started_at, before = snapshot, time.monotonic(), resource.getrusage(resource.RUSAGE_SELF)
        summary = load_snapshot(host, snapshot, settings)
        after = resource.getrusage(resource.RUSAGE_SELF)
        print_event(
            "load",
            snapshot=snapshot,
            seconds=round(time.monotonic() - started_at, 3),
            user_seconds=round(after.ru_utime - before.ru_utime, 2),
            system_seconds=round(after.ru_stime - before.ru_stime, 2),
            disk_bytes=(after.ru_inblock - before.ru_inblock) * _BLOCK_BYTES,
            peak_mib=after.ru_maxrss // 1024,
        )
        return summary

    def record_evaluation(host, request, reference_blob):
        started_at = time.monotonic()
        submission = evaluate_request(host, request, reference_blob)
        seconds = round(time.monotonic() - started_at, 3)
        print_event("evaluation", snapshot=current_snapshot, round=request.tag.round_number, seconds=seconds)
        return submission

    ShardHost.load_snapshot, ShardHost.evaluate_request = record_load, record_evaluation
    install_reply_filter(lambda submission: faults(submission) if current_snapshot in straggler_snapshots else [0])


def run_workers(plan, machine, config):
    preload_libraries(for_workers=True)
    instrument_workers(plan)
    for shard_index in machine.shard_indices:
        if os.fork() == 0:
            name = plan.spec.get_shard_name(shard_index)
            WorkerNode(name, site=machine.site, data_directory=plan.data_directory).run(config)
            return
    for _ in machine.shard_indices:
        os.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("role", choices=["relay", "workers"])
    arguments = parser.parse_args()
    plan, config = load_plan(arguments.directory), load_config(arguments.directory / CONFIG_NAME)
    machine = plan.machines[arguments.host]
    if arguments.role == "relay":
        instrument_relay()
        RelayNode(machine.relay).run(config)
    else:
        run_workers(plan, machine, config)


if __name__ == "__main__":
    main()
