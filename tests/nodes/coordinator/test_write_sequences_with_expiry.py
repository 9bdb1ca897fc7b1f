"""The sequences of `test_write_sequences.py` with the remaining writes, changing windows and expiring retrains."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from detnewton.api import ConnectionState, ForgetRequest
from detnewton.control import commands, outcomes
from detnewton.control.errors import ApiError
from detnewton.training.retrain.messages import WorkerIdentity
from testing.waiting import wait_until_async
from tests.nodes.coordinator.write_simulation import Reference, Simulation, run_simulation


class ExtendedReference(Reference):
    def __init__(self):
        super().__init__()
        self.preload_time = -1
        self.disconnect_times = {}
        self.published_jobs = set()
        self.is_operator_choice = False

    def accept_request(self, job, request, is_new):
        if is_new and job in self.published_jobs and not request.allows_older:
            assert job.hour == self.in_service.hour and not self.is_operator_choice, "a repetition replaces a model"
        super().accept_request(job, request, is_new)

    def publish_retrain(self, job):
        is_repetition, request_time = job == self.in_service and not self.is_operator_choice, self.service_request_time
        super().publish_retrain(job)
        if is_repetition:
            self.service_request_time = request_time
        self.published_jobs.add(job)
        self.is_operator_choice = False

    def republish_version(self, job, sent_at, kind):
        super().republish_version(job, sent_at, kind)
        self.is_operator_choice = True


class ExtendedSimulation(Simulation):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.reference = ExtendedReference()

    @property
    def workers(self):
        return self.replica.leader.expected_workers

    def create_preload(self, revision, sent_at):
        snapshot = f"hour-{self.choose_hour()}"

        async def preload_snapshot():
            is_changed = snapshot != self.term.state.preloaded_snapshot
            await self.term.execute_command(commands.PreloadSnapshot(snapshot, revision=revision))
            if is_changed:
                assert sent_at >= self.reference.preload_time, "it undoes a preload"
                self.reference.preload_time = self.reference.now
            return "preload" if is_changed else None

        return preload_snapshot

    def create_schedule_reset(self, revision, sent_at):
        async def reset_schedule():
            is_changed = self.term.state.get_model("default").schedule.override is not None
            await self.term.execute_command(commands.SetSchedule("default", None, revision=revision))
            if is_changed:
                self.reference.set_schedule(False, sent_at)
            return "schedule reset" if is_changed else None

        return reset_schedule

    def create_forget(self, revision, sent_at):
        async def forget_workers():
            workers = await self.workers.forget_workers(ForgetRequest(), revision)
            for worker in workers:
                assert sent_at >= self.reference.disconnect_times.pop(worker.worker), "it hides a later failure"
            return "forget" if workers else None

        return forget_workers

    def create_plain_republication(self, _revision, sent_at):
        """Without a revision, even a prompt write may be refused."""
        write = self.create_republication(None, sent_at)

        async def republish_version():
            try:
                return await write()
            except ApiError:
                return "refusal of a plain write"

        return republish_version

    def list_creators(self):
        creators = [self.create_preload, self.create_forget, self.create_plain_republication]
        return super().list_creators() * 2 + creators * 2 + [self.create_schedule_reset]

    async def wait_for_disconnections(self):
        await wait_until_async(
            lambda: all(item.state is ConnectionState.DISCONNECTED for item in self.workers.list_workers(None))
        )

    async def run_disconnection(self):
        name = f"worker-{self.reference.now}"
        self.workers.record_disconnect(SimpleNamespace(identity=WorkerIdentity(name, "site", name)))
        self.reference.disconnect_times[name] = self.reference.now
        await self.wait_for_disconnections()
        await self.workers._save_connections()

    async def run_failover(self):
        effect = await super().run_failover()
        await self.wait_for_disconnections()
        return effect

    async def run_chmod(self):
        """It changes no content, so it permits nothing."""
        hour = self.random.choice(sorted(self.complete_hours)[-3:])
        self.deployment.change_mode(f"hour-{hour}")

    def get_step_weights(self):
        return super().get_step_weights() | {self.run_last_round: 16, self.run_disconnection: 2, self.run_chmod: 3}


@pytest.mark.parametrize("seed", range(6))
async def test_no_sequence_of_writes_depends_on_an_id_or_a_record(deployment, tmp_path, monkeypatch, seed):
    """With a window, a late snapshot changes the files of its successor's retrain."""
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 4)
    deployment.config = replace(deployment.config, training=replace(deployment.config.training, window=2))
    deployment.change_mode = lambda name: (tmp_path / "data" / name / "part.parquet").chmod(0o600)
    counts = await run_simulation(ExtendedSimulation, deployment, monkeypatch, seed)
    effects = {"publication", "revert", "preload", "forget", "refusal of a plain write", "refusal of a delayed write"}
    assert effects <= counts.keys(), counts
