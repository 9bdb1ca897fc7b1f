"""Faults after a change of the replica set has committed, and before etcd's voters match it."""

import asyncio
import contextlib
from functools import partial

from detnewton import Client
from detnewton.api import ReplicaSetRequest
from detnewton.storage.consensus.recovery.admissions import Admissions
from detnewton.storage.consensus.store import StoreUnavailableError
from tests.faults.harness import faults
from tests.faults.harness.membership import EVICTION_TIMEOUTS, apply_replicas, measure_gaps, wait_for_evictions
from tests.faults.harness.waiting import wait_until


def install_voter_delay():
    """Runs in each node. While the cluster has the file `delay-N`, etcd does not follow a change to N replicas."""
    admit_learner, restore_voter_count = Admissions.admit_learner, Admissions.restore_voter_count

    def is_delayed(admissions):
        directory = admissions._membership._path.parents[3]
        return (directory / f"delay-{admissions._membership.replica_count}").exists()

    async def admit_unless_delayed(self, request):
        if is_delayed(self) and request.caller.name == "replica-3":
            raise StoreUnavailableError("the test delays this admission")
        return await admit_learner(self, request)

    async def restore_unless_delayed(self, *arguments):
        if not is_delayed(self):
            await restore_voter_count(self, *arguments)

    Admissions.admit_learner, Admissions.restore_voter_count = admit_unless_delayed, restore_unless_delayed


async def start_load(trial):
    """Start the spare replicas and the retrains, and return the cluster."""
    for name in trial.cluster.spares:
        await trial.cluster.nodes[name].start()
        trial.start_readers([name])
    trial.start_retrains()
    await trial.wait_for_retrains()
    return trial.cluster


@contextlib.asynccontextmanager
async def interrupt_change(trial, names, replica_count):
    """Change the set towards `names` until it has `replica_count` replicas. etcd's voters follow after the block."""
    cluster, generation = trial.cluster, 0
    client = Client(cluster.get_url(names[0]), cluster.operator_token)
    replicas = list(cluster.build_config(names).get_consensus_config().replicas)

    async def request_change():
        nonlocal generation
        status = await asyncio.to_thread(client.change_replicas, ReplicaSetRequest(replicas, generation, []))
        generation = status.generation
        return len(status.names) == replica_count

    for name in names:
        cluster.nodes[name].config = cluster.build_config(names)
    cluster.distribute_config(names)
    (path := cluster.directory / f"delay-{replica_count}").touch()
    await wait_until(request_change, f"the cluster has {replica_count} replicas", 0.05)
    yield
    path.unlink()


async def crash_during_growth(trial):
    """The eviction timeout of the dead replica expires while the added one has no vote."""
    cluster = await start_load(trial)
    names = cluster.replicas + cluster.spares
    async with contextlib.AsyncExitStack() as stack, measure_gaps(trial, "a crash during the change from 3 to 5"):
        async with interrupt_change(trial, names, 4):
            await stack.enter_async_context(faults.kill_node(cluster, names[2]))
            await asyncio.sleep(2 * EVICTION_TIMEOUTS.eviction)
        await wait_for_evictions(cluster, [names[2]])
    await trial.wait_until_healthy()
    await apply_replicas(trial, names)


async def restart_during_growth(trial):
    """The restarted replica asks for its admission before the added one is admitted."""
    cluster = await start_load(trial)
    names = cluster.replicas + cluster.spares
    async with measure_gaps(trial, "a restart during the change from 3 to 5"), interrupt_change(trial, names, 4):
        async with faults.empty_disk(cluster, names[2]):
            pass
        await asyncio.sleep(EVICTION_TIMEOUTS.eviction)
        await trial.wait_for_retrains(2)
    await trial.wait_until_healthy()
    await apply_replicas(trial, names)


async def restart_all_during_removals(trial):
    """All replicas restart after each of the two removals. They stop in turn, so their logs differ."""
    cluster = await start_load(trial)
    names = cluster.replicas[:3]
    for replica_count in (4, 3):
        async with measure_gaps(trial, f"a restart of all replicas during the change from 5 to {replica_count}"):
            async with contextlib.AsyncExitStack() as stack, interrupt_change(trial, names, replica_count):
                for name in reversed(cluster.replicas):
                    await stack.enter_async_context(faults.kill_node(cluster, name))
            await trial.wait_for_retrains(2)
        await wait_until_ready(trial, names)
    await apply_replicas(trial, names)


async def crash_during_removal(trial):
    """etcd still has four voters, so its quorum needs the member of the removed replica."""
    cluster = await start_load(trial)
    names = cluster.replicas[:3]
    async with contextlib.AsyncExitStack() as stack, measure_gaps(trial, "a crash during the change from 5 to 3"):
        async with interrupt_change(trial, names, 3):
            await stack.enter_async_context(faults.kill_node(cluster, names[2]))
            await asyncio.sleep(1)
        await trial.wait_for_retrains(2)
    await wait_until_ready(trial, names)
    await apply_replicas(trial, names)


async def replace_lost_replica(trial):
    """The new replica has another name. It then forms a quorum with either of the others."""
    cluster = await start_load(trial)
    lost_name, names = cluster.replicas[2], [*cluster.replicas[:2], cluster.spares[0]]
    await asyncio.gather(*(cluster.nodes[name].kill() for name in (lost_name, *cluster.spares)))
    for name in names:
        cluster.nodes[name].config = cluster.build_config(names)
    async with faults.empty_disk(cluster, names[2]):
        pass
    await apply_replicas(trial, names, stopped_names=[lost_name])
    async with faults.kill_node(cluster, names[0]):
        await trial.wait_for_retrains(2)


async def wait_until_ready(trial, names):
    for name in names:
        await wait_until(partial(trial.clients.fetch_json, name, "/readyz"), f"{name} is ready", 0.05)


_OPTIONS = {"timeouts": EVICTION_TIMEOUTS, "install_defect": install_voter_delay}
SCENARIO_OPTIONS = {
    crash_during_growth: _OPTIONS | {"spare_count": 2},
    restart_during_growth: _OPTIONS | {"spare_count": 2},
    restart_all_during_removals: _OPTIONS | {"replica_count": 5},
    crash_during_removal: _OPTIONS | {"replica_count": 5},
    replace_lost_replica: _OPTIONS | {"spare_count": 2},
}
