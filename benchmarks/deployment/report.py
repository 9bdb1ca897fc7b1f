"""Show where each retrain's time went, from the logs of all machines, and check each model's gap and coverage."""

import argparse
import gzip
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.deployment.faults import list_victims
from benchmarks.deployment.gaps import GapChecker
from benchmarks.deployment.plan import get_shard_name, load_plan, parse_snapshot_name

MAX_GAP = 1e-8
MAX_ID_GAP = 1e-6
WORKER_EVENTS = ("assignment", "read", "allocation", "request", "answer")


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


def is_gap_acceptable(model, gap):
    return gap is not None and gap <= (MAX_ID_GAP if model.get("ids") else MAX_GAP)


def format_quantiles(values):
    values = list(values)
    return "/".join(f"{value:.2f}" for value in np.quantile(values, [0, 0.5, 1])) if values else "-"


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


def build_timelines(result, events):
    """Return each worker's events in this retrain by kind, with times in seconds since the POST."""
    timelines = defaultdict(lambda: defaultdict(list))
    for kind in WORKER_EVENTS:
        for event in events[kind]:
            if event["snapshot"] == result["status"]["snapshot"] and event["time"] < result["ended_at"]:
                timelines[event["host"], event["pid"]][kind].append(
                    event | {"time": event["time"] - result["started_at"]}
                )
    return timelines


def print_workers(result, timelines):
    def list_first_times(kind):
        return [timeline[kind][0]["time"] for timeline in timelines.values() if timeline[kind]]

    def list_increases(field, unit=1):
        answered = [timeline for timeline in timelines.values() if timeline["answer"]]
        return [(timeline["answer"][-1][field] - timeline["assignment"][0][field]) / unit for timeline in answered]

    read_byte_counts = sum((Counter(summary["read_byte_counts"]) for summary in result["summaries"]), Counter())
    read_ratio = max(read_byte_counts.values(), default=0) * len(timelines) / max(read_byte_counts.total(), 1)
    peak_mib = max((event["peak_mib"] for timeline in timelines.values() for event in timeline["answer"]), default=0)
    print(
        f"  submitted at {result['status']['submitted_at'] - result['started_at']:.2f} s,",
        f"assigned at {format_quantiles(list_first_times('assignment'))},",
        f"reading at {format_quantiles(list_first_times('read'))},",
        f"allocated at {format_quantiles(list_first_times('allocation'))} (min/median/max over workers)",
    )
    print(
        f"  GB read {format_quantiles(count / 1e9 for count in read_byte_counts.values())}",
        f"(max/mean {read_ratio:.2f}),",
        f"from disk {format_quantiles(list_increases('disk_bytes', 1e9))},",
        f"CPU seconds user {format_quantiles(list_increases('user_seconds'))}",
        f"system {format_quantiles(list_increases('system_seconds'))}, peak {peak_mib} MiB",
    )


def print_reads(result, events):
    """Compare the bytes from the disks, from the assignment to the end of the renewal, with the hour's bytes."""
    name, hour = parse_snapshot_name(snapshot := result["status"]["snapshot"])
    file_bytes = {e["host"]: e["byte_count"] for e in events["generated"] if (e["series"], e["hour"]) == (name, hour)}
    disk_bytes = defaultdict(list)
    for event in (e for kind in ("assignment", "answer", "release") for e in events[kind] if e["snapshot"] == snapshot):
        disk_bytes[event["host"], event["pid"]].append(event["disk_bytes"])
    if byte_count := sum(file_bytes.values()):
        read_count = sum(max(counts) - min(counts) for counts in disk_bytes.values()) / byte_count
        print(f"  {read_count:.3f} reads of {byte_count / 1e9:.2f} GB from the disks, renewal included")


def print_rounds(result, timelines, events):
    status, saved = result["status"], {event["version"]: event for event in events["round saved"]}
    for overview, summary in zip(status["rounds"], result["summaries"], strict=True):
        number, request_times, durations = overview["round_number"], [], {}
        for (host, _), timeline in timelines.items():
            requests, answers = (
                [e["time"] for e in timeline[kind] if e["round"] == number] for kind in WORKER_EVENTS[3:]
            )
            request_times += requests[:1]
            if requests and answers:
                durations[host] = answers[0] - requests[0]
        timings = overview["timings"] | saved.get(overview["version"], {}).get("seconds", {})
        sent_bytes, received_bytes = count_relay_bytes(events, status["id"], number)
        print(
            f"  {number:2} {overview['kind']:13} from {format_quantiles(request_times)}",
            f"work {format_quantiles(durations.values())} ({max(durations, key=durations.get, default='-')})",
            *(f"{stage} {timings[stage]:.2f}" for stage in ("gather", "combine", "commit") if stage in timings),
            f"gap {overview['gap_estimate'] or 0:.0e} coverage {overview['coverage']:.3f}",
            f"speculative tasks {summary['moved_split_count']} reopened {summary['reopen_count']}",
            f"MB {sent_bytes / 1e6:.1f} up {received_bytes / 1e6:.1f} down",
            summary["reason"] if overview["kind"] == "pooled" else "",
        )


def print_retrain(result, gap, events):
    status, model = result["status"], result["model"]
    print(
        f"{status['snapshot']} {result['label']}: {status['state']} in {result['seconds']:.1f} s,",
        f"{status['round_count']} rounds, leader {result['leader']},",
        f"coverage {model['coverage']}," if model else status["reason"],
        "not verified" if gap is None else f"verified gap {gap:.1e}",
    )
    for event in events["signalled"]:
        if 0 < (seconds := event["time"] - result["started_at"]) < result["seconds"]:
            print(f"  {event['signal']} to {event['role']} on {event['host']} at {seconds:.2f} s")
    timelines = build_timelines(result, events)
    print_workers(result, timelines)
    print_reads(result, events)
    print_rounds(result, timelines, events)


def check_follow_up(plan, result, checker, events):
    """Return whether a partial model lacks exactly the files without a live reader, and a complete one followed it."""
    name, hour = parse_snapshot_name(snapshot := result["status"]["snapshot"])
    victims = {host for fault in ("dead", "six-frozen") for host in list_victims(plan, snapshot, fault)}
    files = plan.list_files(name, plan.series[name].get_generated_hour(hour))
    expected = {get_shard_name(file.shard_index, hour) for file in files if victims.issuperset(file.hosts)}
    model, is_justified = result["follow_up"], expected == set(result["model"]["missing_shards"])
    gap = checker.compute_gap(model) if model else None
    returns = (event["time"] for event in events["signalled"] + events["started"] if event["host"] in victims)
    seconds = result["followed_at"] - max((time for time in returns if time < result["followed_at"]), default=0)
    print(
        f"{snapshot} lacks {len(result['model']['missing_shards'])} files, and {len(expected)} had no live reader;",
        f"{seconds:.1f} s after their return: coverage {model and model['coverage']}, gap {gap}",
    )
    return is_justified and is_gap_acceptable(model, gap) and model["coverage"] == 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--last", type=int, default=0, help="report only this many retrains")
    arguments = parser.parse_args()
    plan, events = load_plan(arguments.directory), read_events(arguments.log_directory)
    threadpool_limits(1)  # On a loaded machine, BLAS threads that spin make the check many times slower.
    checker = GapChecker(plan, events["sums"], events["hessian"], events["id_gap"])
    rows, failure_count = defaultdict(list), 0
    for result in sorted(events["retrains"], key=lambda result: result["started_at"])[-arguments.last :]:
        status, model = result["status"], result["model"]
        gap = checker.compute_gap(model) if model else None
        failure_count += not is_gap_acceptable(model, gap)
        if model and model["coverage"] < 1:
            failure_count += not check_follow_up(plan, result, checker, events)
        print_retrain(result | {"ended_at": result["started_at"] + result["seconds"]}, gap, events)
        rows[result["label"]].append((result["seconds"], "".join(item["kind"][0] for item in status["rounds"]), gap))
    print("\n| Label | Seconds | Rounds | Largest gap |\n|---|---|---|---|")
    for label, runs in rows.items():
        seconds, kinds, gaps = zip(*runs, strict=True)
        largest_gap = "not verified" if None in gaps else f"{max(gaps):.1e}"
        print(f"| {label} | {', '.join(f'{value:.1f}' for value in seconds)} | {', '.join(kinds)} | {largest_gap} |")
    sys.exit(not rows or failure_count > 0)


if __name__ == "__main__":
    main()
