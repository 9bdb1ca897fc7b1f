"""Evictions and changes of the replica set under load. With `-s`, each event's longest gaps are printed."""

import asyncio
import contextlib
import itertools
import json
import time

import pytest
from msgspec.structs import replace

from detnewton.config.consensus import LOCAL_TIMEOUTS
from tests.faults.harness import faults
from tests.faults.harness.history import Kind
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until

TIMEOUTS = replace(LOCAL_TIMEOUTS, eviction=2)


@contextlib.asynccontextmanager
async def measure_gaps(trial, event):
    """Print the longest intervals without an answered read and without a publication, until two further retrains."""
    start_time = time.monotonic()
    yield
    await trial.wait_for_retrains(2)
    reads = [item for item in trial.history.operations if item.kind in (Kind.LATEST, Kind.PUBLISHED)]
    publications = {item.version: item for item in reversed(reads) if item.kind is Kind.PUBLISHED and item.is_found}

    def compute_longest_gap(operations):
        times = sorted([start_time, *(item.end_time for item in operations if item.end_time > start_time)])
        return max(later - earlier for earlier, later in itertools.pairwise([*times, time.monotonic()]))

    gaps = f"reads {compute_longest_gap(reads):.1f} s, publication {compute_longest_gap(publications.values()):.1f} s"
    print(f"longest gaps, {event}: {gaps}")


async def wait_for_evictions(cluster, expected_names):
    def read_evicted_names(name):
        state = (cluster.get_data_directory(name) / "history" / "state").read_text().partition("\n")[2]
        return sorted(json.loads(state)["eviction_ids"])

    names = set(cluster.replicas) - set(expected_names)
    description = f"the evicted replicas are {expected_names}"
    await wait_until(lambda: all(read_evicted_names(name) == expected_names for name in names), description, 0.05)


@pytest.mark.parametrize(("replica_count", "fault"), [(3, faults.pause_node), (5, faults.pause_machine)])
def test_restarts_during_an_eviction_violate_no_promise(tmp_path, replica_count, fault):
    async def run_scenario(trial):
        cluster, majority = trial.cluster, replica_count // 2 + 1
        running_names, lost_names = cluster.replicas[:majority], cluster.replicas[majority:]
        trial.start_retrains()
        await trial.wait_for_retrains()
        async with contextlib.AsyncExitStack() as losses:
            async with measure_gaps(trial, f"loss and eviction of {len(lost_names)} of {replica_count}"):
                for name in lost_names:
                    await losses.enter_async_context(fault(cluster, name))
                await wait_for_evictions(cluster, lost_names)
            leader = await trial.clients.find_leader(running_names)
            await faults.save_disk(cluster, leader)
            await trial.wait_for_versions(2)
            async with measure_gaps(trial, "restart of the leader on an old disk"):
                async with faults.restore_old_disk(cluster, leader):
                    await asyncio.sleep(0)
                await trial.wait_for_versions(2)
            async with measure_gaps(trial, "readmission"):
                await losses.aclose()
                await trial.wait_until_healthy()
                await wait_for_evictions(cluster, [])

    run_passing_trial(tmp_path, run_scenario, replica_count=replica_count, timeouts=TIMEOUTS)
