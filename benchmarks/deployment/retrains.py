"""Run one retrain for each hour, timed from the POST until the published model has been read.

Each retrain's status, rounds and model go to retrains.log in the machine's log directory.
"""

import argparse
import time
from pathlib import Path

import msgspec

from benchmarks.deployment.plan import create_client, get_snapshot_name, load_plan
from detnewton.data.synthetic import compute_row_counts
from detnewton.formats.reports import RetrainState


def wait_for_workers(client, expected_count, timeout_seconds):
    """Return the status once all nodes are ready, or after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        status = client.get_status()
        is_complete = len(status.workers) >= expected_count and all(replica.is_ready for replica in status.replicas)
        if (is_complete and status.leader) or time.monotonic() > deadline:
            return status
        time.sleep(0.5)


def build_manifest(spec):
    return [
        {"shard": spec.get_shard_name(index), "row_count": int(row_count), "weight_sum": float(row_count)}
        for index, row_count in enumerate(compute_row_counts(spec))
    ]


def run_retrain(client, plan, hour, settings, timeout_seconds):
    manifest = build_manifest(plan.get_spec(hour))
    started_at = time.time()
    retrain_id = client.submit_retrain(get_snapshot_name(hour), manifest=manifest, **settings)
    status = client.wait_for_retrain(retrain_id, timeout_seconds=timeout_seconds)
    model = client.get_model() if status.state is RetrainState.PUBLISHED else None
    seconds = time.time() - started_at
    summaries = [msgspec.structs.replace(client.get_round(item.version), shards=[]) for item in status.rounds]
    return {"started_at": started_at, "seconds": seconds, "status": status, "summaries": summaries, "model": model}


def format_result(result):
    status, model = result["status"], result["model"]
    kinds = "".join(item.kind[0] for item in status.rounds)
    outcome = f"coverage {model.coverage:.4f}" if model else status.reason
    return f"{status.snapshot}: {status.state} in {result['seconds']:.1f} s, rounds {kinds}, {outcome}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("--hours", type=int, nargs="+", help="default: all")
    parser.add_argument("--passes", type=int, default=1, help="each further pass over the hours changes l2")
    parser.add_argument("--start-timeout-seconds", type=float, default=60)
    parser.add_argument("--timeout-seconds", type=float, default=300)
    arguments = parser.parse_args()
    plan = load_plan(arguments.directory)
    client = create_client(arguments.directory, timeout_seconds=arguments.timeout_seconds)
    status = wait_for_workers(client, plan.spec.shard_count, arguments.start_timeout_seconds)
    print(f"leader {status.leader}, {len(status.workers)} workers", flush=True)
    log_directory = plan.get_log_directory(arguments.host)
    log_directory.mkdir(parents=True, exist_ok=True)
    for pass_index in range(arguments.passes):
        settings = {"l2": 1e-6 * (1 + pass_index / 1000), "allow_older": True} if pass_index else {}
        for hour in arguments.hours or range(plan.hour_count):
            result = run_retrain(client, plan, hour, settings, arguments.timeout_seconds)
            with (log_directory / "retrains.log").open("ab") as file:
                file.write(msgspec.json.encode(result) + b"\n")
            print(format_result(result), flush=True)


if __name__ == "__main__":
    main()
