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

from benchmarks.deployment.plan import CONFIG_NAME, append_event, create_client, load_plan
from benchmarks.deployment.snapshots import (
    evict_file,
    link_snapshots,
    remove_series,
    write_files,
    write_manifests,
)
from detnewton.config.deployment import load_config

ROLES = ("replica", "relay", "workers", "faults")
SAVE_TIMEOUT_SECONDS = 10


class LocalMachine:
    def __init__(self, directory, host):
        self._directory, self._host = directory, host
        self._plan = load_plan(directory)
        self._machine = machine = self._plan.machines[host]
        self.log_directory = self._plan.get_log_directory(host)
        self.log_directory.mkdir(parents=True, exist_ok=True)
        nodes = (machine.replica, machine.relay, machine.worker_count, True)
        self.roles = [role for role, node in zip(ROLES, nodes, strict=True) if node]

    def generate_data(self, name, hour):
        """Write a series' manifests, or this machine's copies of its files."""
        started_at, hour_count = time.monotonic(), self._plan.series[name].generated_hours
        if (hour is None) != bool(hour_count):
            sys.exit(
                f"--hour is required if and only if generated_hours=0, and {name} has generated_hours={hour_count}"
            )
        hours = range(hour_count) or [hour]
        byte_count = write_files(self._plan, self._host, name, hours) if self._machine.worker_count else 0
        self.link_data(name, hour)
        seconds = round(time.monotonic() - started_at, 1)
        self.log_event("generated", series=name, hour=hour, byte_count=byte_count, seconds=seconds)

    def link_data(self, name, hour=None):
        """Add the snapshots of cases that were appended to the plan."""
        hours = range(self._plan.series[name].hours) if hour is None else [hour]
        if self._machine.replica:
            write_manifests(self._plan, name, hours)
        if self._machine.worker_count:
            link_snapshots(self._plan, self._host, name, hours)

    def evict_data(self):
        """Remove this machine's files from the page cache."""
        for path in self._plan.get_directory(self._host, "generated").rglob("*.parquet"):
            evict_file(path)

    def remove_data(self, name):
        """Delete this machine's files of a series."""
        remove_series(self._plan, self._host, name)

    def start_nodes(self, roles):
        for role in (role for role in self.roles if role in roles):
            module = ["benchmarks.deployment.nodes", self._directory, self._host, role]
            if role == "faults":
                module = ["benchmarks.deployment.faults", self._directory, self._host]
            elif role == "replica":
                config_path = self._directory / CONFIG_NAME
                module = ["detnewton", "coordinator", f"--config={config_path}", f"--name={self._machine.replica}"]
            with (self.log_directory / f"{role}.log").open("ab") as log_file:
                process = subprocess.Popen(
                    [sys.executable, "-m", *module],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                )
            (self.log_directory / f"{role}.pid").write_text(str(process.pid))
            self.log_event("started", role=role)

    def kill_nodes(self, roles):
        for role in set(roles).intersection(self.roles):
            self.send_signal(role, signal.SIGKILL)

    def kill_after_save(self):
        """Kill the replica as soon as it confirms another version."""
        if self._machine.replica:
            url = load_config(self._directory / CONFIG_NAME).get_coordinator(self._machine.replica).url
            client = create_client(self._directory, [url], timeout_seconds=SAVE_TIMEOUT_SECONDS)
            try:
                version = client.get_model("latest").version
                client.wait_for_model(version, channel="latest", timeout_seconds=SAVE_TIMEOUT_SECONDS)
            finally:
                self.send_signal("replica", signal.SIGKILL)

    def collect_logs(self, output_directory):
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in self.log_directory.glob("*.log"):
            (output_directory / f"{self._host}.{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))

    def read_pid(self, name):
        return int((self.log_directory / f"{name}.pid").read_text())

    def send_signal(self, role, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.read_pid(role), signal_number)
            self.log_event("signalled", role=role, signal=signal_number.name)

    def log_event(self, event, **fields):
        append_event(self.log_directory / "machine.log", event, **fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    actions = parser.add_subparsers(required=True)

    def add_action(name, method):
        action = actions.add_parser(name, help=method.__doc__)
        action.set_defaults(method=method)
        return action

    generate_action = add_action("generate", LocalMachine.generate_data)
    generate_action.add_argument("name", metavar="SERIES")
    generate_action.add_argument("--hour", type=int, help="of a series with generated_hours=0")
    add_action("evict", LocalMachine.evict_data)
    add_action("link", LocalMachine.link_data).add_argument("name", metavar="SERIES")
    add_action("remove", LocalMachine.remove_data).add_argument("name", metavar="SERIES")
    add_action("start", LocalMachine.start_nodes).add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_action("kill", LocalMachine.kill_nodes).add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_action("kill-after-save", LocalMachine.kill_after_save)
    add_action("collect", LocalMachine.collect_logs).add_argument("output_directory", type=Path)
    options = vars(parser.parse_args())
    machine = LocalMachine(options.pop("directory"), options.pop("host"))
    options.pop("method")(machine, **options)


if __name__ == "__main__":
    main()
