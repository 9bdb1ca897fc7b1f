"""The built-in schedule at one snapshot every few seconds, across failovers, restarts and a pause."""

import itertools
import math
import threading
import time
from datetime import UTC, datetime
from functools import partial

from acceptance.data import Snapshot, compute_zipf_row_counts
from acceptance.processes import wait_until
from acceptance.record import ScheduleWindow, read_clock
from acceptance.session import Session, run_in_background

INTERVAL_SECONDS = 4
PATTERN = "%Y%m%dT%H%M%S"
ROW_COUNTS = compute_zipf_row_counts(6, 8000)
FAULTS = ["kill", "pause", "damage_disk", "kill_etcd", "restart_all", "pause_majority"]


def write_hours(session: Session, due_times: dict[str, float], stop_event: threading.Event) -> None:
    """Write each due time's snapshot. Every third is a second late, and every fifth has lost most of its clicks."""
    first_due_time = (math.floor(read_clock() / INTERVAL_SECONDS) + 1) * INTERVAL_SECONDS
    for hour in itertools.count(1):
        due_time = first_due_time + (hour - 1) * INTERVAL_SECONDS
        if stop_event.wait(due_time + (1 if hour % 3 == 0 else -2) - read_clock()):
            return
        name = datetime.fromtimestamp(due_time, UTC).strftime(PATTERN)
        defect = "clicks_missing" if hour % 5 == 0 else None
        session.write_snapshot(Snapshot(name, session.seed, hour, ROW_COUNTS, label_defect=defect))
        due_times[name] = due_time


def run_pattern_mode(session: Session) -> None:
    operator, due_times = session.operator, {}
    settings = {"enabled": True, "interval_seconds": INTERVAL_SECONDS, "snapshot_pattern": PATTERN}

    def run_window(is_enabled: bool, kinds: list[str]) -> None:
        start = read_clock()
        for kind in kinds:
            time.sleep(operator.rng.uniform(2, 2.5) * INTERVAL_SECONDS)
            session.injector.inject_replica_faults(kind)
        time.sleep(2.5 * INTERVAL_SECONDS)
        window = ScheduleWindow(is_enabled, INTERVAL_SECONDS, start, read_clock(), due_times)
        session.record.schedule_windows.append(window)
        operator.send("GET", "/v1/retrains", limit=100)

    with run_in_background(partial(write_hours, session, due_times)):
        wait_until(lambda: any(due_time <= read_clock() for due_time in list(due_times.values())), 30)
        operator.send("PUT", "/v1/schedule", settings).expect("documented_api")
        for _ in range(session.cycle_count):
            run_window(True, operator.rng.sample(FAULTS, len(FAULTS)))
        operator.send("PUT", "/v1/schedule", {"enabled": False}).expect("documented_api")
        run_window(False, ["restart_all"])


def run_newest_snapshot_mode(session: Session) -> None:
    """Without a pattern, the schedule takes the newest complete snapshot of its last series."""
    operator = session.operator
    snapshots = [Snapshot(f"next-{hour}", session.seed, hour, ROW_COUNTS) for hour in range(4)]
    for snapshot in snapshots:
        session.write_snapshot(snapshot)
    session.write_snapshot(Snapshot("rerun-9", session.seed, 0, ROW_COUNTS))
    marker_paths = {name: session.data_directory / name / "_SUCCESS" for name in ("next-2", "next-3")}
    for marker_path in marker_paths.values():
        marker_path.unlink()
    operator.send("DELETE", "/v1/schedule").expect("documented_api")
    # Nothing orders the new series against the previous one, so its first snapshot needs `allow_older`.
    created = operator.send_with_revision("POST", "/v1/retrains", snapshots[0].build_request(allow_older=True))
    retrain_id = created.expect("documented_api").answer.get("id")
    operator.wait_for_state(retrain_id).expect("valid_hours_published", state="published")
    # One firing with a pattern changes the series that the schedule follows.
    settings = {"enabled": True, "interval_seconds": 1}
    operator.send("PUT", "/v1/schedule", settings | {"snapshot_pattern": "next-%N"}).expect("documented_api")
    wait_until(lambda: operator.send("GET", "/v1/schedule").answer["last_snapshot"] == "next-1", 60)
    operator.send("PUT", "/v1/schedule", settings).expect("documented_api")
    for name, marker_path in marker_paths.items():
        marker_path.touch()
        wait_until(lambda name=name: operator.send("GET", "/v1/models/published").answer["snapshot"] == name, 60)
        time.sleep(3)
        operator.send("GET", "/v1/models/published").expect("schedule_takes_newest", snapshot=name)


def run_schedule(session: Session) -> None:
    first_hour = session.write_snapshot(Snapshot("0", session.seed, 0, ROW_COUNTS))
    with session.run_cluster("--replicas=3", "--relays=1", "--tls"):
        request = first_hour.build_request(logical_time=0)
        session.operator.run_retrain(request).expect("valid_hours_published", state="published")
        run_pattern_mode(session)
        run_newest_snapshot_mode(session)
