"""One scenario's directory, record, cluster and background clients."""

import contextlib
import stat
import threading
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from acceptance.client import Client, run_command
from acceptance.cluster import Cluster
from acceptance.data import Snapshot, build_table, write_table
from acceptance.faults import FaultInjector
from acceptance.processes import is_running
from acceptance.readers import follow_channel, poll_replica
from acceptance.record import FINAL_CLIENT, Record


@contextlib.contextmanager
def run_in_background(*tasks: Callable[[threading.Event], None]) -> Iterator[None]:
    """Run each task in a thread. The event that it receives is set at the end of the block."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task, stop_event) for task in tasks]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


class Session:
    cluster: Cluster
    operator: Client
    injector: FaultInjector

    def __init__(self, record: Record, directory: Path, cycle_count: int) -> None:
        self.record = record
        self.seed = record.seed
        self.directory = directory
        self.cycle_count = cycle_count
        self.data_directory = directory / "data"
        self.state_directory = directory / "state"

    def get_shard_path(self, snapshot: Snapshot, shard_index: int) -> Path:
        return self.data_directory / snapshot.name / f"{snapshot.shard_names[shard_index]}.parquet"

    def write_shard(self, snapshot: Snapshot, shard_index: int) -> None:
        write_table(build_table(snapshot, shard_index), self.get_shard_path(snapshot, shard_index))

    def write_snapshot(self, snapshot: Snapshot, omitted_indices: Collection[int] = ()) -> Snapshot:
        """Write every shard except `omitted_indices`, which are recorded as unusable, and then the marker."""
        self.record.snapshots[snapshot.name] = snapshot
        self.record.unusable_shards[snapshot.name] = [snapshot.shard_names[index] for index in omitted_indices]
        (self.data_directory / snapshot.name).mkdir(parents=True, exist_ok=True)
        for index in range(len(snapshot.row_counts)):
            if index not in omitted_indices:
                self.write_shard(snapshot, index)
        (self.data_directory / snapshot.name / "_SUCCESS").touch()
        return snapshot

    def create_client(self, name: str, token_key: str = "operator_token") -> Client:
        return Client(self.cluster, self.record, name, token_key)

    @contextlib.contextmanager
    def run_cluster(self, *options: str) -> Iterator[None]:
        """Run a cluster under read load. After the block, read back its whole history, stop it and audit it."""
        self.cluster = Cluster(self.data_directory, self.state_directory, [*options, "--set=worker.thread_count=1"])
        try:
            self.cluster.start()
            self._describe_cluster()
            with run_in_background(*self._create_readers()):
                yield
            self._read_history()
        finally:
            killed_pids = self.cluster.stop()
        self.record.add_observation("stop", killed_pids=killed_pids).expect("clean_shutdown", killed_pids=[])
        self._inspect_logs()
        run_command(self.record, "audit", "--state-directory", self.state_directory).expect("audit_passes", 0)

    def _describe_cluster(self) -> None:
        workers = self.cluster.list_nodes("worker")
        self.record.replicas = [node.name for node in self.cluster.list_nodes("replica")]
        has_pool = any(entry.get("shard") is None for entry in self.cluster.description["workers"])
        self.record.copy_count = 0 if has_pool else len(workers) // len({node.target for node in workers})
        self.operator = self.create_client("operator")
        self.injector = FaultInjector(self.create_client("injector"))
        mode = stat.S_IMODE((self.state_directory / "cluster.json").stat().st_mode)
        self.record.add_observation("cluster.json", mode=mode).expect("tokens_required", mode=0o600)

    def _create_readers(self) -> list[Callable[[threading.Event], None]]:
        pollers = [
            partial(poll_replica, self.create_client(f"poller-{node.name}", "reader_token"), node)
            for node in self.cluster.list_nodes("replica")
        ]
        followers = [
            partial(follow_channel, self.create_client(f"follower-{index}", "reader_token"), channel)
            for index, channel in enumerate(["published", "published", "latest"])
        ]
        return pollers + followers

    def _read_history(self) -> None:
        replicas = self.cluster.list_nodes("replica")
        self.operator.wait_until_ready(replicas)
        self.operator.wait_for_workers()
        client = self.create_client(FINAL_CLIENT, "reader_token")
        latest_version = client.send("GET", "/v1/models/latest").expect("recovers").answer.get("version", 0)
        # The newest version may be a renewal, which is in no channel.
        latest_version += client.send("GET", f"/v1/rounds/{latest_version + 1}").status == 200
        for before in range(latest_version + 1, 1, -100):
            client.send("GET", "/v1/models", limit=100, before=before)
        retrain_ids = {retrain["id"] for retrain in client.send("GET", "/v1/retrains", limit=100).answer["retrains"]}
        for version in range(1, latest_version + 1):
            client.send("GET", f"/v1/rounds/{version}")
            for replica in replicas:
                retrain_ids.add(client.send("GET", f"/v1/models/{version}", replica=replica).answer.get("retrain_id"))
        for retrain_id in sorted(retrain_ids - {None}):
            client.send("GET", f"/v1/retrains/{retrain_id}")
        exited_names = [node.name for node in self.cluster.nodes if not is_running(node.process)]
        self.record.add_observation("exits", names=exited_names).expect("nodes_keep_running", names=[])

    def _inspect_logs(self) -> None:
        logs = self.cluster.read_logs()
        tracebacks = [line[:2000] for line in logs.splitlines() if "Traceback (most recent call last)" in line]
        self.record.add_observation("logs", tracebacks=tracebacks[:3]).expect("nodes_keep_running", tracebacks=[])
        has_token = any(self.cluster.description[key] in logs for key in ("operator_token", "reader_token"))
        self.record.add_observation("logs", has_token=has_token).expect("tokens_required", has_token=False)
