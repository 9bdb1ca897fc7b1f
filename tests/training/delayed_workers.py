"""Replaces a running cluster's workers with real ones whose replies are delayed on a schedule.

python -m tests.training.delayed_workers STATE_DIRECTORY
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

from detnewton.files import write_atomically
from testing.waiting import wait_until

SCHEDULE_NAME = "reply-delays.json"


def set_reply_delays(cluster, round_seconds, delay_seconds=0.0, *, slow_workers=(), random_count=0):
    """Every reply takes `round_seconds`; `slow_workers` and `random_count` others per round take `delay_seconds`."""
    workers = sorted(worker.worker for worker in cluster.client.get_status().workers)
    schedule = [round_seconds, delay_seconds, list(slow_workers), random_count, workers]
    write_atomically(cluster.state_directory / SCHEDULE_NAME, json.dumps(schedule).encode())


@contextlib.contextmanager
def replace_workers(cluster):
    """Yield the new workers' pids by worker name. Call `set_reply_delays` before the first retrain."""
    workers = cluster.read_description()["workers"]
    for worker in workers:
        os.kill(worker["pid"], signal.SIGKILL)
    wait_until(lambda: not cluster.client.get_status().workers)
    process = subprocess.Popen(
        [sys.executable, "-m", __name__, cluster.state_directory],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
        cwd=Path(__file__).parents[2],
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
    )
    try:
        pids = json.loads(process.stdout.readline())
        wait_until(lambda: len(cluster.client.get_status().workers) == len(workers))
        yield pids
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.communicate()


def main(state_directory):
    from detnewton.cli import main as run_command
    from detnewton.cluster.nodes import preload_libraries
    from tests.network_faults.faulty_worker import install_reply_filter

    def get_delays(submission):
        round_seconds, delay_seconds, slow, count, workers = json.loads((state_directory / SCHEDULE_NAME).read_text())
        slow += random.Random(f"{submission.tag.retrain_id} {submission.tag.round_number}").sample(workers, count)
        return [delay_seconds if submission.contributions[0].worker in slow else round_seconds]

    preload_libraries(for_workers=True)
    install_reply_filter(get_delays)
    pids = {}
    for worker in json.loads((state_directory / "cluster.json").read_text())["workers"]:
        sys.argv[1:] = worker["command"][worker["command"].index("worker") :]
        name = next(argument for argument in sys.argv if argument.startswith("--name=")).removeprefix("--name=")
        if not (pid := os.fork()):
            sys.exit(run_command())
        pids[name] = pid
    print(json.dumps(pids), flush=True)
    signal.pause()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
