"""Evictions and changes of the replica set under load. The scenarios print each event's longest gaps."""

import asyncio
import contextlib
import itertools
import json
import time
from http import HTTPStatus

from msgspec.structs import replace

from detnewton import Client
from detnewton.api import ReplicaSetRequest
from detnewton.concurrency.tasks import run_in_background
from detnewton.config.consensus import LOCAL_TIMEOUTS
from detnewton.config.deployment import write_config
from detnewton.storage.consensus.membership import FIRST_GENERATION
from testing.commands import run_command, run_successfully
from tests.faults.harness import faults
from tests.faults.harness.history import Kind
from tests.faults.harness.waiting import wait_until

EVICTION_TIMEOUTS = replace(LOCAL_TIMEOUTS, eviction=2)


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


async def restart_during_eviction(trial, lost_names, fault, losses):
    """Enter `fault` for each of `lost_names` on the stack `losses`, and restart the leader after their eviction."""
    cluster = trial.cluster
    async with measure_gaps(trial, f"{fault.__name__} and eviction of {len(lost_names)} of {len(cluster.replicas)}"):
        for name in lost_names:
            await losses.enter_async_context(fault(cluster, name))
        await wait_for_evictions(cluster, lost_names)
    leader = await trial.clients.find_leader([name for name in cluster.replicas if name not in lost_names])
    await faults.save_disk(cluster, leader)
    await trial.wait_for_versions(2)
    async with measure_gaps(trial, "restart of the leader on an old disk"):
        async with faults.restore_old_disk(cluster, leader):
            await asyncio.sleep(0)
        await trial.wait_for_versions(2)


async def apply_replicas(trial, names, stopped_names=()):
    """Run the operator's command. No read of a replica that is in both sets may fail meanwhile."""
    cluster, statuses = trial.cluster, []
    path = cluster.directory / "target.toml"
    write_config(cluster.build_config(names), path)
    for name in names:  # A replica that is to be removed keeps the configuration that names it.
        write_config(cluster.build_config(names), cluster.get_config_path(name))
    remaining_names = [name for name in names if name in cluster.replicas]
    options = [f"--url={cluster.get_url(remaining_names[0])}", *(f"--stopped={name}" for name in stopped_names)]
    options += ["--config", path, "--token-file", cluster.directory / "credentials" / "operator.token", "--timeout=50"]

    async def read_continuously():
        for name in itertools.cycle(remaining_names):
            statuses.append(await trial.clients.read_model(name, "published"))
            await asyncio.sleep(0.01)

    event = f"from {len(cluster.replicas)} to {len(names)} replicas, {len(stopped_names)} stopped"
    async with run_in_background(read_continuously()), measure_gaps(trial, event):
        result = await asyncio.to_thread(run_command, "replica", "apply", *options)
        assert result.returncode == 0, result.stderr
        removed_names, cluster.replicas = set(cluster.replicas) - set(names), names
        for name in removed_names - set(stopped_names):
            assert (await trial.clients.send_request(name, "/readyz"))[0] == HTTPStatus.SERVICE_UNAVAILABLE
            await cluster.nodes[name].kill()
        await trial.wait_until_healthy()
    assert statuses
    assert [item for item in statuses if item[0] != HTTPStatus.OK] == []
    status = await trial.clients.fetch_json(names[-1], "/v1/status")
    assert [replica["name"] for replica in status["replicas"]] == names


async def grow_and_remove_lost_site(trial):
    """Then only the added replicas run, which no worker's or relay's configuration names, nor the third's old disk."""
    cluster = trial.cluster
    names = cluster.replicas + cluster.spares
    trial.start_retrains()
    await trial.wait_for_retrains()
    await faults.save_disk(cluster, names[2])
    for name in cluster.spares:
        await cluster.nodes[name].start()
    trial.start_readers(cluster.spares)
    await apply_replicas(trial, names)
    await asyncio.gather(*(cluster.nodes[name].kill() for name in names[:2]))
    await apply_replicas(trial, names[2:], stopped_names=names[:2])
    for name in names[2:]:
        cluster.nodes[name].config = cluster.build_config(names[2:])
    async with contextlib.AsyncExitStack() as losses:
        await restart_during_eviction(trial, names[2:3], faults.restore_old_disk, losses)


async def readmit_and_remove_leader(trial):
    cluster = trial.cluster
    trial.start_retrains()
    await trial.wait_for_retrains()
    async with contextlib.AsyncExitStack() as losses:
        await restart_during_eviction(trial, cluster.replicas[3:], faults.pause_machine, losses)
        async with measure_gaps(trial, "readmission"):
            await losses.aclose()
            await trial.wait_until_healthy()
            await wait_for_evictions(cluster, [])
    leader = await trial.clients.find_leader()
    names = [name for name in cluster.replicas if name != leader][:3]
    await faults.save_disk(cluster, names[0])
    await apply_replicas(trial, names)
    async with faults.kill_nodes(cluster, names[1:]), faults.restore_old_disk(cluster, names[0]):
        await asyncio.sleep(0)


async def start_three_spares(trial):
    """Issue their certificates as the manual says. Return the path of their configuration, which names only them."""
    cluster = trial.cluster
    write_config(cluster.build_config(cluster.spares), path := cluster.directory / "spares.toml")
    for name in cluster.spares:
        await asyncio.to_thread(run_successfully, "replica", "replace", "--config", path, "--name", name)
        await cluster.nodes[name].start()

    async def is_waiting_for_history():
        answers = [await trial.clients.send_request(name, "/readyz") for name in cluster.spares]
        assert all(status != HTTPStatus.OK for status, _ in answers)
        return all(b"no data found (every replica is empty)" in (body or b"") for _, body in answers)

    await wait_until(is_waiting_for_history, "the added replicas wait for the history", 0.05)
    return path


async def replace_every_replica(trial):
    """The added replicas are empty, and their configuration names only each other."""
    cluster = trial.cluster
    trial.start_retrains()
    await trial.wait_for_retrains()
    path = await start_three_spares(trial)
    trial.start_readers(cluster.spares)
    options = [f"--url={cluster.get_url(name)}" for name in cluster.spares + cluster.replicas]
    options += ["--config", path, "--token-file", cluster.directory / "credentials" / "operator.token"]
    await asyncio.to_thread(run_successfully, "replica", "apply", *options)
    removed_names, cluster.replicas = cluster.replicas, cluster.spares
    await asyncio.gather(*(cluster.nodes[name].kill() for name in removed_names))
    await trial.wait_for_retrains(2)


async def grow_with_outdated_configuration(trial):
    """An old disk with the former configuration would take two of five replicas for a majority."""
    cluster = trial.cluster
    names, outdated_name = cluster.replicas + cluster.spares, cluster.replicas[1]
    for name in cluster.spares:
        await cluster.nodes[name].start()
    cluster.distribute_config(names)
    write_config(cluster.build_config(cluster.replicas), cluster.get_config_path(outdated_name))
    client = Client(list(map(cluster.get_url, cluster.replicas)), cluster.operator_token)
    request = ReplicaSetRequest(list(cluster.build_config(names).get_consensus_config().replicas), FIRST_GENERATION)

    async def is_refused():
        status = await asyncio.to_thread(client.change_replicas, request)
        assert status.names == cluster.replicas
        return f"names {cluster.spares[0]} to replica {outdated_name}" in status.reason

    await wait_until(is_refused, "the change waits for the configuration", 0.05)
    trial.start_retrains()
    await trial.wait_for_retrains()
    await apply_replicas(trial, names)


async def grow_and_replace_replica(trial):
    """The replica that is to be removed keeps its configuration, and so can restart until then."""
    cluster = trial.cluster
    trial.start_retrains()
    await trial.wait_for_retrains()
    await start_three_spares(trial)
    await apply_replicas(trial, cluster.replicas[:2] + cluster.spares)


SCENARIO_OPTIONS = {
    grow_and_replace_replica: {"spare_count": 3},
    replace_every_replica: {"spare_count": 3},
    grow_with_outdated_configuration: {"spare_count": 2},
    grow_and_remove_lost_site: {"timeouts": EVICTION_TIMEOUTS, "spare_count": 2},
    readmit_and_remove_leader: {"timeouts": EVICTION_TIMEOUTS, "replica_count": 5},
}
