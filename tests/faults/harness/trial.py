"""One run of a cluster under load: its start, its liveness checks, and the collection of its final state."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus

import uvloop

from testing.commands import run_command
from tests.faults.harness import faults
from tests.faults.harness.checker import Findings, check_history
from tests.faults.harness.clients import Clients
from tests.faults.harness.cluster import open_cluster
from tests.faults.harness.concurrent_workload import ID_REQUESTS, OTHER_MODELS, REQUESTS, retrain_concurrently
from tests.faults.harness.data_links import TransferFault
from tests.faults.harness.history import DEFAULT_MODEL, TRAFFIC_FILE_NAME, History
from tests.faults.harness.schedule import run_episode
from tests.faults.harness.snapshots import ID_SETTINGS
from tests.faults.harness.waiting import LivenessError, wait_until

_POLL_INTERVAL_SECONDS = 0.05
_CONCURRENT_READ_COUNT = 64
_STACK_DUMP_SECONDS = 0.3
_TRANSFER_FAULT_PROBABILITIES = {
    TransferFault.CUT_TRANSFER: 0.01,
    TransferFault.STALL_TRANSFER: 0.003,
    TransferFault.DUPLICATE_CHUNK: 0.05,
    TransferFault.CORRUPT_CHUNK: 0.002,
}


@dataclass(frozen=True)
class Result:
    findings: Findings
    history: History
    injected: list
    """(kind, role, stage) of each scheduled fault. The stage is None for one injected at an arbitrary moment."""


class Trial:
    def __init__(self, cluster, clients, seed):
        self.seed = seed
        self.cluster = cluster
        self.clients = clients
        self.history = cluster.history
        self.injected = []
        self._tasks = []
        self._retraining = None
        self._retrain_continuously = clients.retrain_continuously
        self._is_stopping = False

    def start_readers(self, replicas=None, models=(DEFAULT_MODEL,)):
        for replica in replicas or self.cluster.replicas:
            self._start_task(self.clients.read_continuously(replica, models))
            for channel, model in itertools.product(("latest", "published"), models):
                self._start_task(self.clients.follow_channel(replica, channel, model))

    def use_models(self, has_ids=False):
        """Train several models at once, two of them with ids if `has_ids`. Call it before the first snapshot."""
        self.cluster.snapshots.write_contents(has_ids=has_ids, has_models=True)
        self.start_readers(models=OTHER_MODELS)
        self._retrain_continuously = partial(retrain_concurrently, self, ID_REQUESTS if has_ids else REQUESTS)

    def use_ids(self):
        """Train id models. Call it before the first snapshot."""
        self.cluster.snapshots.write_contents(has_ids=True)
        self.clients.submit_retrain = partial(self.clients.submit_retrain, **ID_SETTINGS)

    def disturb_transfers(self):
        """Apply every `TransferFault` until the trial ends. The nodes need the patch `transfer_every_answer`."""
        self.cluster.worker_links.transfer_probabilities = _TRANSFER_FAULT_PROBABILITIES

    def start_retrains(self):
        self._retraining = self._start_task(self._retrain_continuously(lambda: self._is_stopping))

    async def wait_until_healthy(self):
        """Wait until every replica is ready and every worker is connected to the leader."""
        problems = []

        async def is_healthy():
            for node in self.cluster.nodes.values():
                if node.exit_code is not None:
                    raise LivenessError(f"{node.name} exited by itself with status {node.exit_code}")
            answers = await asyncio.gather(*(self.clients.send_request(n, "/readyz") for n in self.cluster.replicas))
            problems[:] = [answer for answer in answers if answer[0] != HTTPStatus.OK]
            status = None if problems else await self.clients.fetch_json(self.cluster.replicas[0], "/v1/status")
            return status and status["leader"] and len(status["workers"]) == len(self.cluster.workers)

        try:
            await wait_until(is_healthy, "all replicas are ready and all workers connected", _POLL_INTERVAL_SECONDS)
        except LivenessError as error:
            raise LivenessError(f"{error}: {problems}") from None

    async def wait_for_retrains(self, count=1):
        expected_count = len(self.history.retrains) + count
        await wait_until(lambda: len(self.history.retrains) >= expected_count, f"{count} more retrains finish")

    async def wait_for_versions(self, count=1):
        expected_version = self.history.highest_version + count
        await wait_until(
            lambda: self.history.highest_version >= expected_version, f"version {expected_version} is read"
        )

    async def wait_for_status(self, retrain_id, predicate):
        status = None

        async def read_matching_status():
            nonlocal status
            status = await self.clients.fetch_json(self.cluster.replicas[0], f"/v1/retrains/{retrain_id}")
            return status if status and predicate(status) else None

        try:
            return await wait_until(read_matching_status, f"retrain {retrain_id} has the expected status")
        except LivenessError as error:
            raise LivenessError(f"{error}: {status}") from None

    @contextlib.asynccontextmanager
    async def stop_leader_at(self, stage, replicas=None):
        """Yield the name of the first of `replicas` to reach `stage`, which is stopped there during the block."""
        nodes = [self.cluster.nodes[name] for name in replicas or self.cluster.replicas]
        for node in nodes:
            node.control.armed_stage = stage
        leader = await wait_until(
            lambda: next((node for node in nodes if not node.control.armed_stage and node.is_stopped()), None),
            f"a leader reaches the stage {stage.name}",
        )
        for node in nodes:
            node.control.armed_stage = 0
        yield leader.name
        if not leader.is_paused:
            leader.resume()

    async def run_episodes(self, episodes):
        self.start_retrains()
        await self.wait_for_retrains()
        for index, episode in enumerate(episodes):
            # Each replica's old disk is renewed in turn, so their ages range from one episode to many.
            for name in [self.cluster.replicas[index % len(self.cluster.replicas)]] if index else self.cluster.replicas:
                await faults.save_disk(self.cluster, name)
            await self.wait_for_versions(2)
            await run_episode(self, episode)
            await self.wait_until_healthy()
            await self.wait_for_retrains()
            self.cluster.log_event(f"episode {index} has ended")

    async def read_final_models(self):
        """Finish the last retrain, and return every replica's answer for every version."""
        self._is_stopping = True
        await wait_until(lambda: not self._retraining or self._retraining.done(), "the last retrain finishes")
        await self.wait_until_healthy()
        for replica in self.cluster.replicas:
            for model in sorted({DEFAULT_MODEL, *(key[0] for key in self.history.requested_settings)}):
                await self.clients.read_model(replica, "latest", model=model)
        await self.stop_clients()
        return {replica: await self._read_all_models(replica) for replica in self.cluster.replicas}

    async def stop_clients(self):
        for task in self._tasks:
            task.cancel()
        for task in self._tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def _read_all_models(self, replica):
        semaphore = asyncio.Semaphore(_CONCURRENT_READ_COUNT)

        async def read_answer(version):
            status, body = await self.clients.send_request(replica, f"/v1/models/{version}")
            return status in (HTTPStatus.OK, HTTPStatus.NOT_FOUND) and [body if status == HTTPStatus.OK else None]

        async def read_model(version):
            async with semaphore:
                description = f"{replica} answers for version {version}"
                [body] = await wait_until(lambda: read_answer(version), description, _POLL_INTERVAL_SECONDS)
                return version, body

        return dict(await asyncio.gather(*map(read_model, range(1, self.history.highest_version + 1))))

    def _start_task(self, coroutine):
        self._tasks.append(asyncio.create_task(coroutine))
        return self._tasks[-1]


def run_trial(
    directory,
    scenario,
    *,
    replica_count=3,
    seed=0,
    has_pool=False,
    install_defect=None,
    awaits_recovery=True,
    **options,
):
    """Await `scenario(trial)` on a new cluster with readers on every replica, then check the recorded history.

    Without `awaits_recovery`, the cluster is stopped as the scenario leaves it: a broken build may never recover.
    The traffic is always saved in `directory`, since the caller may fail later. Only a passed run's is deleted.
    """
    findings, final_models, on_exit = Findings(), {}, contextlib.ExitStack()

    async def run_cluster():
        async with (
            open_cluster(directory, replica_count, seed, install_defect, has_pool, **options) as cluster,
            contextlib.aclosing(Clients(cluster, seed)) as clients,
        ):
            trial = Trial(cluster, clients, seed)
            on_exit.callback(trial.history.save_traffic, directory, final_models)
            try:
                await trial.wait_until_healthy()
                trial.start_readers()
                await scenario(trial)
                if awaits_recovery:
                    final_models.update(await trial.read_final_models())
            except* LivenessError as errors:
                cluster.log_event(f"liveness violation: {errors.exceptions}")
                findings.require(False, "liveness", "; ".join(map(str, errors.exceptions)))
                for node in cluster.nodes.values():
                    cluster.log_event(f"the stacks of {node.name} follow")
                    node.dump_stacks()
                    await asyncio.sleep(_STACK_DUMP_SECONDS)
            finally:
                await trial.stop_clients()
        return trial

    with on_exit:
        trial = uvloop.run(run_cluster())
    audit = run_command("audit", "--state-directory", directory)
    findings.require(audit.returncode == 0, "audit", audit.stderr.strip())
    check_history(trial.cluster, final_models, findings)
    return Result(findings, trial.history, trial.injected)


def run_passing_trial(directory, scenario, **options):
    """Run a trial, and assert that it has no violation."""
    result = run_trial(directory, scenario, **options)
    hint = f"See nodes.log and {TRAFFIC_FILE_NAME} in {directory}"
    assert not result.findings.violations, f"{result.findings.describe_violations()}\n{hint}"
    return result
