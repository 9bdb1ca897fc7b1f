"""Inject, on one machine, the faults that the plan names for each hour. The victims are drawn from the plan's seed."""

import argparse
import contextlib
import json
import math
import os
import random
import signal
import threading
import time
from pathlib import Path

from benchmarks.deployment.machine import LocalMachine
from benchmarks.deployment.plan import load_plan, parse_snapshot_name

FAULT_ROUND = 2
LAST_ROUND = 3
RACK_LOSS_ROUND = 5
OUTAGE_SECONDS = 18
LONG_OUTAGE_SECONDS = 70
CPU_SHARE = 0.05
THROTTLE_PERIOD_SECONDS = 0.1
LOG_POLL_SECONDS = 0.02
_WORKER_SHARES = {"dead": 0.01, "slow": 0.01, "stalled": 0.02, "delayed": 1.0, "killed-late": 0.0}


def list_victims(plan, snapshot, fault):
    """Return the hosts on which `fault` occurs in the retrain of `snapshot`."""
    if fault not in plan.get_case(snapshot).split("+"):
        return []
    generator, groups = random.Random(f"{plan.seed}-{snapshot}-{fault}"), list(plan.group_worker_hosts().values())
    if fault in _WORKER_SHARES:
        hosts = [host for group in groups for host in group]
        return generator.sample(hosts, max(1, math.ceil(_WORKER_SHARES[fault] * len(hosts))))
    if fault == "six-frozen":
        first = generator.randrange(len(group := generator.choice(groups)))
        return (2 * group)[first : first + 6]
    if fault == "rack-lost":
        return [host for host, rack in plan.assign_racks(parse_snapshot_name(snapshot)[0]).items() if rack == 0]
    if fault == "unusual-slow":
        return plan.list_unusual_hosts(parse_snapshot_name(snapshot)[0])
    if fault == "leader-frozen":
        return list(plan.machines)
    return [generator.choice([host for host, machine in plan.machines.items() if machine.relay])]


def follow_log(path):
    """Yield the JSON lines that are appended to the file."""
    with path.open() as file:
        file.seek(0, os.SEEK_END)
        while True:
            if not (line := file.readline()):
                time.sleep(LOG_POLL_SECONDS)
            with contextlib.suppress(ValueError):
                yield json.loads(line) if line.startswith("{") else {}


class FaultInjector:
    def __init__(self, directory, host):
        self._directory, self._host, self._machine = directory, host, LocalMachine(directory, host)
        self._is_released = threading.Event()

    def watch_role(self, role):
        snapshot, handled = None, set()
        for event in follow_log(self._machine.log_directory / f"{role}.log"):
            snapshot, kind = event.get("snapshot") or snapshot, event.get("event") or event.get("message")
            if kind == "release":
                self._is_released.set()
            if snapshot and kind and (key := (snapshot, kind, event.get("round"))) not in handled:
                handled.add(key)
                for fault, action in self._list_actions(role, *key[1:]).items():
                    if self._host in list_victims(load_plan(self._directory), snapshot, fault):
                        threading.Thread(target=action, daemon=True).start()

    def _list_actions(self, role, kind, round_number):
        if kind == "assignment":
            return {"dead": self._kill_workers, "slow": self._throttle_workers, "unusual-slow": self._throttle_workers}
        return {
            ("request", 1): {"six-frozen": lambda: self._freeze_role(role, LONG_OUTAGE_SECONDS)},
            ("request", LAST_ROUND): {"killed-late": self._kill_workers},
            ("request", RACK_LOSS_ROUND): {"rack-lost": lambda: self._machine.kill_nodes(["workers"])},
            ("traffic", FAULT_ROUND): {"relay-frozen": lambda: self._freeze_role(role, OUTAGE_SECONDS / 2)},
            ("round saved", FAULT_ROUND - 1): {"leader-frozen": lambda: self._freeze_role(role, OUTAGE_SECONDS / 2)},
        }.get((kind, round_number), {})

    def _kill_workers(self):
        self._machine.send_signal("workers", signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS)
        self._machine.start_nodes(["workers"])

    def _freeze_role(self, role, seconds):
        self._machine.send_signal(role, signal.SIGSTOP)
        time.sleep(seconds)
        self._machine.send_signal(role, signal.SIGCONT)

    def _throttle_workers(self):
        """Let the workers run for `CPU_SHARE` of each period, for `OUTAGE_SECONDS` and until they are released."""
        self._is_released.clear()
        group, started_at, running_seconds = self._machine.read_pid("workers"), time.monotonic(), 0.0
        with contextlib.suppress(PermissionError):  # The logged share shows the effect of late signals.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        with contextlib.suppress(ProcessLookupError):
            while not self._is_released.is_set() or time.monotonic() < started_at + OUTAGE_SECONDS:
                os.killpg(group, signal.SIGSTOP)
                time.sleep((1 - CPU_SHARE) * THROTTLE_PERIOD_SECONDS)
                resumed_at = time.monotonic()
                os.killpg(group, signal.SIGCONT)
                time.sleep(CPU_SHARE * THROTTLE_PERIOD_SECONDS)
                running_seconds += time.monotonic() - resumed_at
        self._machine.log_event("throttled", cpu_share=round(running_seconds / (time.monotonic() - started_at), 4))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("host")
    arguments = parser.parse_args()
    injector = FaultInjector(arguments.directory, arguments.host)
    for role in set(LocalMachine(arguments.directory, arguments.host).roles) - {"faults"}:
        threading.Thread(target=injector.watch_role, args=(role,)).start()


if __name__ == "__main__":
    main()
