"""Time failovers on five replicas in four sites that are 80 to 200 ms apart, behind delaying proxies.

A trial freezes the leader or a relay during a retrain, and reports the time until every worker has a later request.
Run from the repository root: python -m benchmarks.wide_area_faults --trials 8
"""

import argparse
import asyncio
import contextlib
import json
import signal
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

from detnewton.config.consensus import ConsensusTimeouts
from tests.faults.harness.cluster import POOL
from tests.faults.harness.network import Network
from tests.faults.harness.snapshots import get_site
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until

ROUND_TRIP_MILLISECONDS = [[0, 80, 140, 200], [80, 0, 100, 160], [140, 100, 0, 120], [200, 160, 120, 0]]
SERVER_SITES = {f"replica-{index}": min(index, 3) for index in range(5)} | {"relay-0": 0, "relay-1": 3}
WORKER_SITES = {"site-0": 0, "site-1": 3, "site-2": 2}


def install_delays(sites):
    copy_stream = Network._copy_stream

    async def copy_with_delay(network, data, reader, forward, route):
        delay_seconds = ROUND_TRIP_MILLISECONDS[sites[route[0]]][sites[route[1]]] / 2000
        pending, loop = [], asyncio.get_running_loop()

        def forward_later(chunk):
            pending.append(chunk)
            loop.call_later(delay_seconds, forward_oldest)

        def forward_oldest():
            with contextlib.suppress(RuntimeError):
                forward(pending.pop(0))

        await copy_stream(network, data, reader, forward_later, route)
        await asyncio.sleep(delay_seconds + 0.002)

    Network._copy_stream = copy_with_delay


def get_common_tags(trial):
    """Return the tags of the requests that every worker has received."""
    requests = trial.history.requests
    return {tag for _, tag in requests if all((worker, tag) in requests for worker in trial.cluster.workers)}


async def time_freeze(trial, is_leader):
    await trial.wait_until_healthy()
    await trial.wait_for_retrains()
    node = trial.cluster.nodes[await trial.clients.find_leader() if is_leader else "relay-1"]
    old_tags = get_common_tags(trial)
    [tag] = await wait_until(
        lambda: [tag for tag in get_common_tags(trial) - old_tags if tag[1] == 1], "round 1 starts"
    )
    old_tags = {tag for _, tag in trial.history.requests}
    node.pause()
    node.signal_member(signal.SIGSTOP)
    start_time = time.monotonic()
    await wait_until(
        lambda: any(not is_leader or new_tag[2] > tag[2] for new_tag in get_common_tags(trial) - old_tags),
        "every worker has the next request",
    )
    node.signal_member(signal.SIGCONT)
    node.resume()
    return time.monotonic() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=8)
    parser.add_argument("--node", choices=["leader", "relay"], default="leader")
    parser.add_argument("--leader-lease", type=float, default=ConsensusTimeouts().leader_lease)
    arguments = parser.parse_args()

    async def run_trials(trial):
        trial.start_retrains()
        seconds = [await time_freeze(trial, arguments.node == "leader") for _ in range(arguments.trials)]
        print(f"frozen {arguments.node}: median {statistics.median(seconds):.2f} s of", *(f"{s:.2f}" for s in seconds))

    install_delays(SERVER_SITES | {name: WORKER_SITES[get_site(index)] for index, name in enumerate(POOL)})
    timeouts = ConsensusTimeouts(leader_lease=arguments.leader_lease)
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch("tests.faults.harness.cluster.LOCAL_TIMEOUTS", timeouts),
    ):
        run_passing_trial(Path(directory), run_trials, replica_count=5, has_pool=True)
        lines = (Path(directory) / "nodes.log").read_text().splitlines()
    commits = [json.loads(line)["seconds"]["commit"] for line in lines if '"round saved"' in line]
    print(f"commit: mean {statistics.mean(commits):.2f} s, median {statistics.median(commits):.2f} s")
    print("elections:", sum("elected as the leader" in line for line in lines))


if __name__ == "__main__":
    main()
