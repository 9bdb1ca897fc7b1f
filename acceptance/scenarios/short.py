"""A brief pass that gives every rule of `acceptance.rules` something to compare. The test suite runs it."""

import time
from dataclasses import replace
from datetime import UTC, datetime

from acceptance.data import Snapshot
from acceptance.record import ScheduleWindow, read_clock
from acceptance.scenarios.schedule import PATTERN
from acceptance.session import Session

ROW_COUNTS = (9000, 5000, 3000, 900)
INTERVAL_SECONDS = 5


def run_short(session: Session) -> None:
    def write_hour(hour: int, **changes: object) -> Snapshot:
        snapshot = Snapshot(f"hour-{hour}", session.seed, hour, ROW_COUNTS, mean_weights=(1.0, 2.0, 0.5, 1.0))
        return session.write_snapshot(replace(snapshot, **changes))

    def build_request(snapshot: Snapshot, **settings: object) -> dict[str, object]:
        """`logical_time` orders the snapshots as they were written, and before the schedule's due times."""
        return snapshot.build_request(logical_time=list(session.record.snapshots).index(snapshot.name), **settings)

    def publish_hour(snapshot: Snapshot, **settings: object) -> int:
        status = session.operator.run_retrain(build_request(snapshot, **settings))
        return status.expect("valid_hours_published", state="published").answer.get("version", 0)

    first_hour = write_hour(0)
    with session.run_cluster("--replicas=3", "--relays=1", "--tls", "--set=timing.straggler_timeout_seconds=4"):
        operator, injector = session.operator, session.injector
        replicas = session.cluster.list_nodes("replica")
        cold_settings = {"warm_start": False, "minimum_coverage": 1, "curvature": "pooled"}
        first_version = publish_hour(first_hour, **cold_settings)

        repeated_hour = write_hour(0, name="hour-1")
        session.record.repeated_snapshots.append((first_hour.name, repeated_hour.name))
        operator.submit_retrain(build_request(repeated_hour, **cold_settings))
        leader = injector.find_leader()
        with injector.kill_nodes([leader], {leader.name: "empty_disk"}):
            publish_hour(repeated_hour, **cold_settings)
        operator.wait_until_ready(replicas)
        operator.wait_for_workers()

        with injector.pause_nodes(session.cluster.list_nodes("worker")[-1:]):
            partial = operator.run_retrain(partial_request := build_request(write_hour(2)))
        partial.expect("valid_hours_published", state="published")
        operator.wait_for_follow_up(partial.answer.get("id", "")).expect("valid_hours_published", state="published")
        operator.submit_retrain(partial_request)
        publish_hour(write_hour(3), standard_errors=True)
        request = build_request(
            write_hour(3, name="hour-3b"), curvature="determinantal", max_rounds=3, warm_start=False
        )
        operator.run_retrain(request).expect("unconverged_not_published", state="failed")
        corrupt_request = build_request(write_hour(4, label_defect="clicks_missing"))
        operator.run_retrain(corrupt_request).expect("gate_rejects", state="rejected")
        operator.send_with_revision("POST", "/v1/models/revert", {"version": first_version}).expect(
            "override_and_revert"
        )

        with injector.pause_nodes(replicas[1:]):
            operator.send_once("GET", "/v1/models/published", replica=replicas[0])
        operator.wait_until_ready(replicas)
        run_scheduled_hour(session)


def run_scheduled_hour(session: Session) -> None:
    start = read_clock()
    due_time = ((start + 1) // INTERVAL_SECONDS + 1) * INTERVAL_SECONDS
    name = datetime.fromtimestamp(due_time, UTC).strftime(PATTERN)
    session.write_snapshot(Snapshot(name, session.seed, 5, ROW_COUNTS))
    settings = {"enabled": True, "interval_seconds": INTERVAL_SECONDS, "snapshot_pattern": PATTERN}
    session.operator.send("PUT", "/v1/schedule", settings).expect("documented_api")
    time.sleep(max(0, due_time + INTERVAL_SECONDS + 0.1 - read_clock()))
    session.record.schedule_windows.append(
        ScheduleWindow(True, INTERVAL_SECONDS, start, read_clock(), {name: due_time})
    )
    for retrain in session.operator.send("GET", "/v1/retrains").answer["retrains"]:
        if retrain["snapshot"] == name:
            session.operator.wait_for_state(retrain["id"])
