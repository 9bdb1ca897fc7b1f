"""Act on one machine of a benchmark deployment. An action for a role that the machine lacks does nothing."""

import argparse
import contextlib
import gzip
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.deployment.plan import CONFIG_NAME, create_client, get_snapshot_name, load_plan, print_event
from detnewton.config.deployment import load_config

ROLES = ("replica", "relay", "workers")
SAVE_TIMEOUT_SECONDS = 10


class LocalMachine:
    def __init__(self, directory, host):
        self._directory, self._host = directory, host
        self._plan = load_plan(directory)
        self._machine = machine = self._plan.machines[host]
        self._log_directory = self._plan.get_log_directory(host)
        self._log_directory.mkdir(parents=True, exist_ok=True)
        nodes = (machine.replica, machine.relay, machine.shard_indices)
        self._roles = [role for role, node in zip(ROLES, nodes, strict=True) if node]

    def generate_data(self):
        """Write every hour's shards to the disk and evict them from the page cache."""
        if not self._machine.shard_indices:
            return
        from detnewton.data.synthetic_files import write_snapshot

        seconds = []
        for hour in range(self._plan.hour_count):
            started_at = time.monotonic()
            output_directory = Path(self._plan.data_directory, get_snapshot_name(hour))
            for path in write_snapshot(self._plan.get_spec(hour), output_directory, self._machine.shard_indices):
                with path.open("rb") as file:
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            seconds.append(round(time.monotonic() - started_at, 1))
        self._log_event("generated", seconds=seconds)

    def start_nodes(self, roles):
        for role in set(roles).intersection(self._roles):
            module = ["benchmarks.deployment.nodes", self._directory, self._host, role]
            if role == "replica":
                config_path = self._directory / CONFIG_NAME
                module = ["detnewton", "coordinator", f"--config={config_path}", f"--name={self._machine.replica}"]
            with (self._log_directory / f"{role}.log").open("ab") as log_file:
                process = subprocess.Popen(
                    [sys.executable, "-m", *module],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                )
            (self._log_directory / f"{role}.pid").write_text(str(process.pid))
            self._log_event("started", role=role)

    def kill_nodes(self, roles):
        for role in set(roles).intersection(self._roles):
            self._send_signal(role, signal.SIGKILL)

    def kill_after_save(self):
        """Kill the replica as soon as it confirms another version."""
        if self._machine.replica:
            url = load_config(self._directory / CONFIG_NAME).get_coordinator(self._machine.replica).url
            client = create_client(self._directory, [url], timeout_seconds=SAVE_TIMEOUT_SECONDS)
            try:
                version = client.get_model("latest").version
                client.wait_for_model(version, channel="latest", timeout_seconds=SAVE_TIMEOUT_SECONDS)
            finally:
                self._send_signal("replica", signal.SIGKILL)

    def inject_fault(self, role, hour, signal_name, outage_seconds):
        """After the first round of `hour`, signal the relay, or the replica if it leads. Restart it later."""
        if role not in self._roles:
            return
        client = create_client(self._directory)
        # The leader is read beforehand: a replica that reacts late would otherwise find itself the successor.
        leader = client.get_status().leader
        for model in client.follow_models(channel="latest"):
            if model.snapshot == get_snapshot_name(hour):
                break
            if model.converged:
                leader = client.get_status().leader
        if role == "relay" or leader == self._machine.replica:
            self._send_signal(role, signal.Signals[signal_name])
            time.sleep(outage_seconds)
            self._send_signal(role, signal.SIGKILL)
            time.sleep(1)
            self.start_nodes([role])

    def collect_logs(self, output_directory):
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in self._log_directory.glob("*.log"):
            (output_directory / f"{self._host}.{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))

    def _send_signal(self, role, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(int((self._log_directory / f"{role}.pid").read_text()), signal_number)
            self._log_event("signalled", role=role, signal=signal_number.name)

    def _log_event(self, event, **fields):
        with (self._log_directory / "machine.log").open("a") as file, contextlib.redirect_stdout(file):
            print_event(event, **fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    actions = parser.add_subparsers(required=True)

    def add_action(name, method):
        action = actions.add_parser(name, help=method.__doc__)
        action.set_defaults(method=method)
        return action

    add_action("generate", LocalMachine.generate_data)
    add_action("start", LocalMachine.start_nodes).add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_action("kill", LocalMachine.kill_nodes).add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_action("kill-after-save", LocalMachine.kill_after_save)
    add_action("collect", LocalMachine.collect_logs).add_argument("output_directory", type=Path)
    fault = add_action("inject-fault", LocalMachine.inject_fault)
    fault.add_argument("role", choices=["replica", "relay"])
    fault.add_argument("--hour", type=int, required=True)
    fault.add_argument("--signal", dest="signal_name", choices=["SIGKILL", "SIGSTOP"], default="SIGKILL")
    fault.add_argument("--outage-seconds", type=float, default=30)
    options = vars(parser.parse_args())
    machine = LocalMachine(options.pop("directory"), options.pop("host"))
    options.pop("method")(machine, **options)


if __name__ == "__main__":
    main()
