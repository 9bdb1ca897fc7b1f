"""The rejected election design: a leader key bound to an etcd lease. See journal/decisions/leader-election.md.

Run from the repository root: python -m experiments.etcd_lease_failover

Prints the time from SIGKILL of the lease holder until its key is deleted, which is when a successor could campaign.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from benchmarks.consensus_failover import format_distribution
from detnewton.storage.consensus.etcd.gateway import open_gateway
from tests.storage.consensus.replica_set import ReplicaSet

LEASE_SECONDS = 2
TRIAL_COUNT = 5


async def measure_expiry(replicas):
    async with open_gateway(replicas.directory / "b" / "consensus") as gateway:
        lease = await gateway.call_method("lease/grant", {"TTL": LEASE_SECONDS}, dict)
        await gateway.call_method("kv/put", {"key": b"leased", "lease": lease["ID"]}, dict)
        start_time = time.monotonic()
        replicas.kill_replicas("a")
        while "kvs" in await gateway.call_method("kv/range", {"key": b"leased", "serializable": True}, dict):
            await asyncio.sleep(0.01)
    return time.monotonic() - start_time


def run_experiment():
    with tempfile.TemporaryDirectory() as directory, ReplicaSet(Path(directory)) as replicas:
        replicas.start_replicas("abc")
        for raft_leader in "ba":
            durations = []
            for _ in range(TRIAL_COUNT):
                replicas.wait_until_ready("abc")
                replicas.move_raft_leader(raft_leader)
                durations.append(asyncio.run(measure_expiry(replicas)))
                replicas.start_replicas("a")
            print(f"raft leader: {raft_leader == 'a'!s:5} expiry {format_distribution(durations)} s")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    run_experiment()
