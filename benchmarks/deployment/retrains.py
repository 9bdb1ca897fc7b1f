"""Retrain a series' next hours, each timed from the POST until the published model has been read.

Each retrain's status, rounds and model go to retrains.log in the machine's log directory.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.deployment.faults import LONG_OUTAGE_SECONDS, OUTAGE_SECONDS
from benchmarks.deployment.plan import create_client, create_history, get_snapshot_name, load_plan, parse_snapshot_name
from detnewton.formats.reports import RetrainState

LISTED_RETRAIN_COUNT = 100
MODEL_POLL_SECONDS = 30


def wait_for_workers(client, expected_count, timeout_seconds):
    """Return the status once all nodes are ready, or after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        status = client.get_status()
        is_complete = len(status.workers) >= expected_count and all(replica.is_ready for replica in status.replicas)
        if (is_complete and status.leader) or time.monotonic() > deadline:
            return status
        time.sleep(0.5)


def find_next_hour(client, plan, name):
    snapshots = [parse_snapshot_name(item.snapshot) for item in client.list_retrains(limit=LISTED_RETRAIN_COUNT)]
    return max((hour + 1 for other, hour in snapshots if other == name), default=plan.series[name].window - 1)


def run_retrain(client, snapshot, settings, timeout_seconds):
    """The model is read as a server would read it, by a long poll."""
    version = max((item.version for item in client.list_versions(limit=1, published_only=True)), default=0)
    started_at = time.time()
    retrain_id, model = client.submit_retrain(snapshot, **settings), None
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(client.wait_for_retrain, retrain_id, timeout_seconds=timeout_seconds)
        while model is None and not (outcome.done() and outcome.result().state is not RetrainState.PUBLISHED):
            model = client.wait_for_model(version, timeout_seconds=MODEL_POLL_SECONDS)
        seconds = time.time() - started_at
    status = outcome.result()
    summaries = [client.get_round(item.version) for item in status.rounds]
    return {"started_at": started_at, "seconds": seconds, "status": status, "summaries": summaries, "model": model}


def format_result(result):
    status, model = result["status"], result["model"]
    kinds = "".join(item.kind[0] for item in status.rounds)
    outcome = f"coverage {model.coverage:.4f}" if model else status.reason
    return (
        f"{status.snapshot} {result['label']}: {status.state} in {result['seconds']:.1f} s, rounds {kinds}, {outcome}"
    )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("name", metavar="SERIES")
    parser.add_argument("--count", type=int, help="of the cases to run; default: all that remain")
    parser.add_argument("--settings", type=json.loads, default={}, help="further keys of the request, as JSON")
    parser.add_argument("--pause-seconds", type=float, default=3, help="between retrains, for renewal and eviction")
    parser.add_argument("--start-timeout-seconds", type=float, default=60, help="of the wait for all nodes")
    parser.add_argument("--timeout-seconds", type=float, default=300)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    plan, name = load_plan(arguments.directory), arguments.name
    create_history(arguments.directory, arguments.timeout_seconds)
    client = create_client(arguments.directory, timeout_seconds=arguments.timeout_seconds, model=name)
    worker_count = sum(machine.worker_count for machine in plan.machines.values())
    id_settings = {"ids": ["id*"]} if plan.series[name].id_columns else {}
    null_settings = {"missing": "indicator"} if plan.series[name].file_layout.has_nulls else {}
    settings = {"window": plan.series[name].window} | id_settings | null_settings | arguments.settings
    log_directory = plan.get_log_directory(arguments.host)
    log_directory.mkdir(parents=True, exist_ok=True)
    for hour in range(find_next_hour(client, plan, name), plan.series[name].hours)[: arguments.count]:
        # Like each hour's command, it starts with the first replica, whichever answered last.
        client = create_client(arguments.directory, timeout_seconds=arguments.timeout_seconds, model=name)
        status = wait_for_workers(client, worker_count, arguments.start_timeout_seconds)
        label = plan.get_case(snapshot := get_snapshot_name(name, hour))
        options = settings | {"curvature": "pooled"} if label == "pooled" else settings
        result = run_retrain(client, snapshot, options, arguments.timeout_seconds)
        if result["model"] and result["model"].coverage < 1:
            follow_up = client.wait_for_model(result["model"].version, timeout_seconds=LONG_OUTAGE_SECONDS + 15)
            result |= {"follow_up": follow_up, "followed_at": time.time()}
        if "slow" in label:
            time.sleep(max(0, result["started_at"] + OUTAGE_SECONDS - time.time()))
        result |= {"label": label, "leader": status.leader, "worker_count": len(status.workers)}
        with (log_directory / "retrains.log").open("ab") as file:
            file.write(msgspec.json.encode(result) + b"\n")
        print(format_result(result), flush=True)
        time.sleep(arguments.pause_seconds)


if __name__ == "__main__":
    main()
