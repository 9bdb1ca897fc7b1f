"""Retrains back to back on uneven, unlike, weighted shards, while every kind of node fails."""

import itertools
import threading
import time
from functools import partial

from acceptance.client import Client
from acceptance.data import SITE_COUNT, Snapshot, compute_zipf_row_counts
from acceptance.faults import FaultInjector
from acceptance.session import Session, run_in_background

REPLICA_FAULTS = [
    "kill",
    "pause",
    "pause_process",
    "pause_etcd",
    "kill_etcd",
    "damage_disk",
    "damage_disk",
    "interrupt_recovery",
    "pause_majority",
    "kill_majority",
    "restart_all",
    "restart_all",
]

MAX_REVERT_ATTEMPT_COUNT = 10


def describe_hour(seed: int, hour: int, shard_count: int) -> Snapshot:
    """Every 7 hours a feature is added or removed, and every 5 hours the column order changes."""
    feature_ids = list(range(11 + hour // 7 % 2))
    rotation = hour // 5 % len(feature_ids)
    return Snapshot(
        f"hour-{hour}",
        seed,
        hour,
        compute_zipf_row_counts(shard_count, 9000),
        tuple(feature_ids[rotation:] + feature_ids[:rotation]),
        mean_weights=tuple(0.5 * (1 + index % 4) for index in range(shard_count)),
    )


def submit_hours(session: Session, shard_count: int, stop_event: threading.Event) -> None:
    """Submit each hour from two clients at once, and wait for its model."""
    client, second_client = session.create_client("scheduler"), session.create_client("second-scheduler")
    for hour in itertools.count(1):
        snapshot = session.write_snapshot(describe_hour(session.seed, hour, shard_count))
        request = snapshot.build_request(
            l2=1e-4 if hour // 11 % 2 else 1e-6,
            warm_start=client.rng.random() < 0.85,
            minimum_coverage=client.rng.choice([0.9, 0.9, 0.9, 1.0]),
            standard_errors=client.rng.random() < 0.1,
        )
        with run_in_background(partial(submit_duplicate, second_client, request)):
            client.run_retrain(request).expect("valid_hours_published", state="published")
        if stop_event.is_set():
            return


def submit_duplicate(client: Client, request: dict[str, object], stop_event: threading.Event) -> None:
    client.submit_retrain(request)
    stop_event.wait()
    client.submit_retrain(request)


def revert_models(client: Client, stop_event: threading.Event) -> None:
    """Revert to a random published model every few seconds, which is usually in the middle of a retrain."""
    while not stop_event.wait(client.rng.uniform(3, 15)):
        listing = client.send("GET", "/v1/models", published="true")
        if entries := listing.expect("override_and_revert", substrings=["is_published"]).answer.get("versions"):
            revert_model(client, client.rng.choice(entries)["version"])


def revert_model(client: Client, version: int) -> None:
    """A conflict is expected only if another version was published after the revision had been read."""
    for _ in range(MAX_REVERT_ATTEMPT_COUNT):
        old_version = client.send("GET", "/v1/models/published").answer.get("version")
        revision = client.send("GET", "/readyz").answer.get("revision")
        exchange = client.send("POST", "/v1/models/revert", {"version": version}, revision=revision)
        if exchange.status != 409:
            break
        is_outdated = client.send("GET", "/v1/models/published").answer.get("version") != old_version
        client.record.add_observation("conflict", is_outdated=is_outdated).expect(
            "override_and_revert", is_outdated=True
        )
    exchange.expect("override_and_revert")


def wait_for_new_versions(client: Client, version_count: int) -> None:
    """Return just after a commit, so that the next fault meets a cluster that is at work."""
    version = client.send("GET", "/v1/models/latest").answer["version"]
    client.send("GET", "/v1/models/latest", after=version + version_count - 1, wait=120).expect("recovers")
    time.sleep(client.rng.uniform(0, 0.1))


def run_faults(session: Session, options: list[str], shard_count: int, kinds: list[str] = REPLICA_FAULTS) -> None:
    first_hour = session.write_snapshot(describe_hour(session.seed, 0, shard_count))
    with session.run_cluster(f"--sites={SITE_COUNT}", *options):
        session.operator.run_retrain(first_hour.build_request()).expect("valid_hours_published", state="published")
        injector = session.injector
        data_plane_injector = FaultInjector(session.create_client("data-plane-injector"))
        with run_in_background(
            partial(submit_hours, session, shard_count),
            data_plane_injector.inject_data_plane_faults,
            partial(revert_models, session.create_client("reverter")),
        ):
            for _ in range(session.cycle_count):
                for kind in injector.rng.sample(kinds, len(kinds)):
                    wait_for_new_versions(session.operator, injector.rng.randint(3, 20))
                    injector.inject_replica_faults(kind, includes_leader=injector.rng.random() < 0.7)
