"""Summarize the logs collected from a deployment's machines, and check each model against the gradient sums."""

import argparse
import gzip
import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.deployment.plan import load_plan
from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton.data.synthetic import compute_row_counts, generate_blocks

MAX_GAP = 1e-8
HESSIAN_ROWS_PER_SITE = 100_000


def read_events(log_directory):
    """Return the JSON lines of every log by their `event`, or else their `message`, each with its `host`."""
    events = defaultdict(list)
    for path in log_directory.rglob("*.log.gz"):
        host, kind = path.name.removesuffix(".log.gz").rsplit(".", 1)
        for line in gzip.decompress(path.read_bytes()).splitlines():
            if line.startswith(b"{") and line.endswith(b"}"):
                fields = json.loads(line) | {"host": host}
                events[fields.get("event") or fields.get("message") or kind].append(fields)
    return events


def estimate_hessian(spec, point):
    """Return the mean Hessian of the loss, from a regenerated sample of each site's rows."""
    row_counts, hessian = np.array(compute_row_counts(spec)), 0.0
    for site_index in range(spec.site_count):
        indices = range(site_index, spec.shard_count, spec.site_count)
        sample_count, site_hessian = 0, 0.0
        for block in (block for index in indices for block in generate_blocks(spec, index)):
            row_count, _, _, block_hessian = sum_derivatives(block.features, block.labels, point)
            sample_count, site_hessian = sample_count + row_count, site_hessian + block_hessian
            if sample_count >= HESSIAN_ROWS_PER_SITE:
                break
        hessian += site_hessian / sample_count * row_counts[indices].sum() / row_counts.sum()
    return hessian


def verify_model(plan, model, events):
    """Return the gap on the declared shards, or None unless the sums of all of them were collected."""
    parts = [event for event in events["sums"] if event["version"] == model["version"]]
    if sum(part["shard_count"] for part in parts) != plan.spec.shard_count - len(model["missing_shards"]):
        return None
    row_count, loss, *gradient = np.sum([part["sums"] for part in parts], axis=0)
    point = np.array([*model["coefficients"], model["intercept"]])
    hessian = estimate_hessian(plan.get_spec(int(model["snapshot"].rpartition("-")[2])), point)
    return estimate_gap(point, model["l2"], [(row_count, loss, np.array(gradient), hessian * row_count)])


def format_quantiles(values):
    return "/".join(f"{value:.2f}" for value in np.quantile(values, [0.5, 0.9, 1])) if values else "-"


def count_relay_bytes(events, retrain_id, round_number):
    """Return the bytes that all relays sent to the replicas and received from them, from that request to the next."""
    totals, previous = np.zeros(2), {}
    for event in sorted(events["traffic"], key=lambda event: event["time"]):
        counts = np.array([event["sent_bytes"], event["received_bytes"]])
        key, previous_counts = previous.get(event["host"], (None, counts))
        if key == (retrain_id, round_number):
            totals += np.maximum(counts - previous_counts, 0)
        previous[event["host"]] = (event["retrain"], event.get("round")), counts
    return totals


def print_rounds(result, events):
    status = result["status"]
    loads = [event for event in events["load"] if event["snapshot"] == status["snapshot"] and event["seconds"] > 0.05]
    print(
        f"  load {format_quantiles([event['seconds'] for event in loads])} s (median/90%/max),"
        f" {sum(event['disk_bytes'] for event in loads) / 1e9:.1f} GB from disk,"
        f" peak {max((event['peak_mib'] for event in loads), default=0)} MiB"
    )
    saved = {event["version"]: event for event in events["round saved"]}
    for overview, summary in zip(status["rounds"], result["summaries"], strict=True):
        number, weights = overview["round_number"], overview["weights"]
        evaluations = [e for e in events["evaluation"] if (e["snapshot"], e["round"]) == (status["snapshot"], number)]
        timings = saved.get(overview["version"], {}).get("seconds", overview["timings"])
        sent_bytes, received_bytes = count_relay_bytes(events, status["id"], number)
        print(
            f"  {number:2} at {overview['committed_at'] - result['started_at']:5.1f} s {overview['kind']:13}",
            f"exponent {weights['exponent']:.2f} blend {weights['blend']:.2f}" if weights else " " * 24,
            f"gap {overview['gap_estimate'] or 0:.0e} absent {overview['absent_shard_count']:2}",
            f"compute {format_quantiles([event['seconds'] for event in evaluations])}",
            *(f"{stage} {seconds:.2f}" for stage, seconds in timings.items()),
            f"MB up {sent_bytes / 1e6:.1f} down {received_bytes / 1e6:.1f}",
            summary["reason"] if overview["kind"] == "pooled" else "",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("log_directory", type=Path)
    arguments = parser.parse_args()
    plan, events = load_plan(arguments.directory), read_events(arguments.log_directory)
    threadpool_limits(1)  # On a loaded machine, BLAS threads that spin make the check many times slower.
    gaps = []
    for result in events["retrains"]:
        status, model = result["status"], result["model"]
        gaps.append(verify_model(plan, model, events) if model else None)
        print(
            f"{status['snapshot']}: {status['state']} in {result['seconds']:.1f} s, {status['round_count']} rounds,",
            f"{model['pooled_round_count']} pooled, missing {model['missing_shards']}," if model else status["reason"],
            "not verified" if gaps[-1] is None else f"verified gap {gaps[-1]:.1e}",
        )
        print_rounds(result, events)
    if warm_seconds := [result["seconds"] for result in events["retrains"][1:]]:
        print(f"warm: median {statistics.median(warm_seconds):.1f} s, slowest {max(warm_seconds):.1f} s")
    sys.exit(not gaps or any(gap is None or gap > MAX_GAP for gap in gaps))


if __name__ == "__main__":
    main()
