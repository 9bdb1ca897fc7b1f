"""Act on one machine of a benchmark deployment. An action for a role that the machine lacks does nothing."""

import argparse
import contextlib
import gzip
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.deployment.nodes import DELAY_MARKER_NAME
from benchmarks.deployment.plan import CONFIG_NAME, append_event, create_client, load_plan
from benchmarks.deployment.snapshots import remove_series, write_files, write_manifests
from detnewton.config.deployment import load_config

ROLES = ("replica", "relay", "workers")
SAVE_TIMEOUT_SECONDS = 10
THROTTLE_PERIOD_SECONDS = 0.1
LOG_POLL_SECONDS = 0.005


class LocalMachine:
    def __init__(self, directory, host):
        self._directory, self._host = directory, host
        self._plan = load_plan(directory)
        self._machine = machine = self._plan.machines[host]
        self._log_directory = self._plan.get_log_directory(host)
        self._log_directory.mkdir(parents=True, exist_ok=True)
        nodes = (machine.replica, machine.relay, machine.worker_count)
        self._roles = [role for role, node in zip(ROLES, nodes, strict=True) if node]

    def generate_data(self, name):
        """Write a series' manifests, or this machine's copies of its files."""
        started_at = time.monotonic()
        if self._machine.replica:
            write_manifests(self._plan, name)
        if self._machine.worker_count:
            write_files(self._plan, self._host, name)
        self._log_event("generated", series=name, seconds=round(time.monotonic() - started_at, 1))

    def remove_data(self, name):
        """Delete this machine's files of a series."""
        remove_series(self._plan, self._host, name)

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

    def inject_fault(self, role, snapshots, round_number, signal_name, outage_seconds):
        """In a round of each snapshot, signal the workers, the relay, or the replica if it leads. Restart it later."""
        for snapshot in snapshots if role in self._roles else ():
            if role == "workers":
                self._wait_for_request(snapshot, round_number)
            elif self._wait_for_round(snapshot, round_number) != self._machine.replica and role == "replica":
                continue
            self._send_signal(role, signal.Signals[signal_name])
            time.sleep(outage_seconds)
            self._send_signal(role, signal.SIGKILL)
            time.sleep(1)
            self.start_nodes([role])

    def throttle_workers(self, cpu_share, unusual_series):
        """Until SIGTERM, let the workers run for only `cpu_share` of every 100 ms."""
        if unusual_series and self._host not in self._plan.list_unusual_hosts(unusual_series):
            return
        group = self._read_pid("workers")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        (self._log_directory / "throttle.pid").write_text(str(os.getpid()))
        with contextlib.suppress(PermissionError):  # The logged share shows the effect of late signals.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        started_at, running_seconds = time.monotonic(), 0.0
        try:
            while True:
                os.killpg(group, signal.SIGSTOP)
                time.sleep((1 - cpu_share) * THROTTLE_PERIOD_SECONDS)
                resumed_at = time.monotonic()
                os.killpg(group, signal.SIGCONT)
                time.sleep(cpu_share * THROTTLE_PERIOD_SECONDS)
                running_seconds += time.monotonic() - resumed_at
        finally:
            (self._log_directory / "throttle.pid").unlink()
            self._log_event("throttled", cpu_share=round(running_seconds / (time.monotonic() - started_at), 4))
            os.killpg(group, signal.SIGCONT)

    def delay_replies(self):
        """Delay a random 2% of the workers' replies by 60 s."""
        (self._log_directory / DELAY_MARKER_NAME).touch()

    def clear_faults(self):
        """Undo `throttle` and `delay-replies`."""
        (self._log_directory / DELAY_MARKER_NAME).unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            os.kill(self._read_pid("throttle"), signal.SIGTERM)

    def collect_logs(self, output_directory):
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in self._log_directory.glob("*.log"):
            (output_directory / f"{self._host}.{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))

    def _wait_for_request(self, snapshot, round_number):
        with (self._log_directory / "workers.log").open() as file:
            file.seek(0, os.SEEK_END)
            while True:
                if not (line := file.readline()):
                    time.sleep(LOG_POLL_SECONDS)
                elif line.startswith('{"event": "request"'):
                    event = json.loads(line)
                    if (event["snapshot"], event["round"]) == (snapshot, round_number):
                        return

    def _wait_for_round(self, snapshot, round_number):
        """Return the leader as of the poll before the round. The next poll may already show its successor."""
        client = create_client(self._directory)
        status = client.get_status()
        while True:
            leader, status = status.leader, client.get_status()
            retrain = status.retrain
            if retrain and retrain.snapshot == snapshot and retrain.round_count >= round_number - 1:
                return leader
            time.sleep(0.2)

    def _read_pid(self, name):
        return int((self._log_directory / f"{name}.pid").read_text())

    def _send_signal(self, role, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._read_pid(role), signal_number)
            self._log_event("signalled", role=role, signal=signal_number.name)

    def _log_event(self, event, **fields):
        append_event(self._log_directory / "machine.log", event, **fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    actions = parser.add_subparsers(required=True)

    def add_action(name, method):
        action = actions.add_parser(name, help=method.__doc__)
        action.set_defaults(method=method)
        return action

    add_action("generate", LocalMachine.generate_data).add_argument("name", metavar="SERIES")
    add_action("remove", LocalMachine.remove_data).add_argument("name", metavar="SERIES")
    add_action("start", LocalMachine.start_nodes).add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_action("kill", LocalMachine.kill_nodes).add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_action("kill-after-save", LocalMachine.kill_after_save)
    add_action("collect", LocalMachine.collect_logs).add_argument("output_directory", type=Path)
    add_action("delay-replies", LocalMachine.delay_replies)
    add_action("clear-faults", LocalMachine.clear_faults)
    throttle = add_action("throttle", LocalMachine.throttle_workers)
    throttle.add_argument("--cpu-share", type=float, default=0.05)
    throttle.add_argument("--unusual-series", metavar="SERIES", help="act only if this machine has its unusual data")
    fault = add_action("inject-fault", LocalMachine.inject_fault)
    fault.add_argument("role", choices=ROLES)
    fault.add_argument("snapshots", nargs="+")
    fault.add_argument("--round", dest="round_number", type=int, default=2)
    fault.add_argument("--signal", dest="signal_name", choices=["SIGKILL", "SIGSTOP"], default="SIGKILL")
    fault.add_argument("--outage-seconds", type=float, default=30)
    options = vars(parser.parse_args())
    machine = LocalMachine(options.pop("directory"), options.pop("host"))
    options.pop("method")(machine, **options)


if __name__ == "__main__":
    main()
