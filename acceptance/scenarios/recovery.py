"""Directed sequences in which a naive replica would lose a saved version, a standby's takeover, and backups."""

import contextlib
import itertools
import time

from acceptance.client import run_command
from acceptance.data import Snapshot, compute_zipf_row_counts
from acceptance.disks import corrupt_file
from acceptance.session import Session


def run_recovery(session: Session) -> None:
    hours = itertools.count()

    def write_hour() -> Snapshot:
        hour = next(hours)
        return session.write_snapshot(Snapshot(f"hour-{hour}", session.seed, hour, compute_zipf_row_counts(4, 6000)))

    def publish_hour(snapshot: Snapshot, rule: str = "valid_hours_published") -> int:
        status = session.operator.run_retrain(snapshot.build_request())
        return status.expect(rule, state="published").answer.get("version", 0)

    first_hour = write_hour()
    backup_directory = session.directory / "backup"
    options = ["--replicas=3", "--standbys=1"]
    with session.run_cluster(*options):
        operator, injector = session.operator, session.injector
        replicas = session.cluster.list_nodes("replica")
        publish_hour(first_hour)
        injector.inject_replica_faults("restart_all")

        # A version is on exactly two disks. One of them loses it, and the other is slow to return.
        for disk_fault in ("empty_disk", "old_disk"):
            lagging, damaged, intact = injector.rng.sample(replicas, 3)
            with contextlib.ExitStack() as intact_outage:
                with injector.kill_nodes([lagging]):
                    version = publish_hour(write_hour())
                    intact_outage.enter_context(injector.kill_nodes([intact]))
                    with injector.kill_nodes([damaged], {damaged.name: disk_fault}):
                        pass
                time.sleep(15)
                for replica in (lagging, damaged):
                    operator.send_once("GET", "/readyz", replica=replica).expect("waits_for_proof", 503)
            operator.wait_until_ready(replicas)
            operator.send("GET", "/v1/models/published").expect("waits_for_proof", version=version)

        operator.wait_for_workers()
        largest_shard_workers = [node for node in session.cluster.list_nodes("worker") if node.target == "part-00"]
        for worker, inject_fault in zip(
            largest_shard_workers, [injector.pause_nodes, injector.kill_nodes], strict=True
        ):
            with inject_fault([worker]):
                publish_hour(write_hour(), "standby_takes_over")

        arguments = ["--state-directory", replicas[0].data_directory, "--output", backup_directory]
        run_command(session.record, "backup", *arguments).expect("backup_and_restore", 0)
        highest_version = publish_hour(write_hour())

    with session.run_cluster(*options):
        session.operator.send("GET", "/v1/models/published").expect("recovers", version=highest_version)
        highest_version = publish_hour(write_hour())
    check_backup(session, highest_version)


def check_backup(session: Session, highest_version: int) -> None:
    record, backup_directory = session.record, session.directory / "backup"
    restored_directory = session.directory / "restored"
    run_command(record, "audit", "--state-directory", backup_directory).expect("backup_and_restore", 0)
    arguments = ["--data-directory", restored_directory, "--minimum-version", highest_version]
    run_command(record, "restore", backup_directory, *arguments).expect("backup_and_restore", 0)
    run_command(record, "audit", "--state-directory", restored_directory).expect("backup_and_restore", 0)
    last_version = max(int(path.name) for path in (restored_directory / "history" / "versions").iterdir())
    record.add_observation("restore", version=last_version).expect("backup_and_restore", version=highest_version + 1)

    for directory_name in ("versions", "blobs"):
        path = session.operator.rng.choice(sorted((restored_directory / "history" / directory_name).iterdir()))
        content = path.read_bytes()
        corrupt_file(path, session.operator.rng)
        run_command(record, "audit", "--state-directory", restored_directory).expect("audit_detects_damage", 1)
        path.write_bytes(content)
