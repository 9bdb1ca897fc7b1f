"""Delivers random writes late and repeatedly to a real leader, and checks each effect against a reference model."""

import asyncio
import random
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from types import SimpleNamespace

from msgspec import structs

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control import commands
from detnewton.control.errors import ApiError
from detnewton.control.planning import Activity, Observations
from detnewton.control.state import Retrain
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.inputs.snapshot_watch import observe_listing
from detnewton.nodes.coordinator.leadership import leader, operations
from detnewton.nodes.coordinator.leadership.schedule import ScheduleRunner
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.reporting.retrain_lookup import find_retrain
from detnewton.storage.log.entry import Channel
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import build_request, list_running_ids, publish_active_retrain

STEP_COUNT = 500


@dataclass(frozen=True)
class Job:
    hour: int
    l2: float
    label: str


@dataclass(frozen=True, kw_only=True)
class Request:
    sent_at: int
    accepted_at: int = 0
    allows_older: bool = False
    allows_label_change: bool = False
    is_scheduled: bool = False


def get_job(value):
    """`value` is a retrain or a model."""
    if isinstance(value, Retrain):
        return Job(value.request.snapshot.time.value, value.request.settings.l2, value.request.settings.label)
    return Job(int(value.snapshot.removeprefix("hour-")), value.l2, value.label)


class Reference:
    """Each method receives an effect that was observed, and asserts that it was allowed. Times are step numbers."""

    def __init__(self):
        self.now = 0
        self.in_service = None
        self.service_request_time = self.publication_time = self.republication_time = self.schedule_time = -1
        self.is_paused = True
        self.requests = defaultdict(list)
        self.cancellation_times = {}
        self.permitted_labels = set()

    def accept_request(self, job, request, is_new):
        if is_new and not request.is_scheduled:
            assert request.sent_at >= self.cancellation_times.get(job, -1), "it undoes a cancellation"
            assert request.sent_at >= self.republication_time, "it undoes an operator's publication"
            if self.in_service and job != self.in_service and job.hour <= self.in_service.hour:
                assert request.sent_at >= self.service_request_time, "it undoes a later request"
        assert not (request.is_scheduled and self.is_paused), "it passes a pause"
        self.requests[job].append(replace(request, accepted_at=self.now))
        if request.allows_label_change:
            self.permitted_labels.add(job.label)

    def publish_retrain(self, job):
        requests, old = self.requests[job], self.in_service
        assert requests, "no request is open for it"
        if old is not None:
            assert job.hour >= old.hour or any(item.allows_older for item in requests), "its snapshot is older"
            assert job.label == old.label or job.label in self.permitted_labels, "it changes the label"
            if job.hour <= old.hour and self.publication_time > self.republication_time:
                assert requests[-1].accepted_at >= self.service_request_time, "it undoes a later request"
        self.in_service, self.publication_time, self.service_request_time = job, self.now, requests[0].accepted_at

    def republish_version(self, job, sent_at, kind):
        assert sent_at >= self.publication_time, "it undoes a publication"
        if self.in_service and kind == "promotion":
            assert job.label == self.in_service.label
        self.in_service, self.publication_time, self.republication_time = job, self.now, self.now

    def cancel_retrain(self, job, sent_at):
        assert self.requests[job][0].accepted_at <= sent_at, "it undoes a resubmission"
        self.cancellation_times[job] = self.now

    def set_schedule(self, is_enabled, sent_at):
        assert sent_at >= self.schedule_time, "it undoes a change of the schedule"
        self.is_paused, self.schedule_time = not is_enabled, self.now
        for job, requests in self.requests.items():
            self.requests[job] = [item for item in requests if is_enabled or not item.is_scheduled]

    def keep_open(self, jobs):
        """Forget the requests that have no unfinished retrain."""
        self.requests = defaultdict(list, {job: self.requests[job] for job in jobs})
        self.permitted_labels &= {job.label for job in jobs}


class Simulation:
    """A `create_*` method returns a write, which may be delivered at any later step. A `run_*` method acts at once."""

    def __init__(self, replica, deployment, seed):
        self.replica, self.deployment, self.config = replica, deployment, deployment.config
        self.random, self.reference, self.counts = random.Random(seed), Reference(), Counter()
        self.complete_hours, self.delayed_writes, self.retrain_ids = {0}, [], []
        self.versions = defaultdict(list)
        deployment.write_snapshot("hour-0")

    @property
    def term(self):
        return self.replica.leader.term

    def get_time(self):
        return float(self.reference.now)

    def list_open_jobs(self):
        return {get_job(retrain) for retrain in self.term.state.list_publishing("default")}

    async def read_published_version(self):
        return getattr(await self.term.log.read_channel(Channel.PUBLISHED), "version", 0)

    def choose_hour(self):
        return max(0, max(self.complete_hours) + self.random.choice([-1, 0, 0, 0, 0, 0, 1, 1, 2]))

    def create_submission(self, revision, sent_at):
        choose, old = self.random.choice, self.reference.in_service
        label = old.label if old and self.random.random() < 0.8 else choose(["label", "label", "x0"])
        job = Job(self.choose_hour(), choose([1e-6, 0.1]), label)
        options = {name: self.random.random() < 0.25 for name in ("allows_older", "allows_label_change")}
        target = choose([{}] * 8 + [{"publish": False}, {"model": "other"}])
        label = choose(["x1", "x2"]) if "model" in target else job.label
        settings = {"l2": job.l2, "label": label, "window": self.config.training.window}
        request = build_request(self.term.state, f"hour-{job.hour}", **target, **settings)
        request = structs.replace(request, markers=("_SUCCESS",))
        command = commands.SubmitRetrain(request, "", revision=revision, **options)

        async def submit_retrain():
            was_open = job in self.list_open_jobs()
            retrain_id = await operations.submit_retrain(self.term, command)
            if not target and job in self.list_open_jobs():
                self.retrain_ids.append(retrain_id)
                self.reference.accept_request(job, Request(sent_at=sent_at, **options), not was_open)
                return "submission"
            return None

        return submit_retrain

    def create_cancellation(self, revision, sent_at):
        retrain_id = self.random.choice(self.retrain_ids[-3:] or ["unknown"])

        async def cancel_retrain():
            retrain = await find_retrain(self.term.state, self.term.log, retrain_id)
            await operations.cancel_retrain(self.term, retrain_id, revision)
            if not retrain.is_finished and get_job(retrain) not in self.list_open_jobs():
                self.reference.cancel_retrain(get_job(retrain), sent_at)
                return "cancellation"
            return None

        return cancel_retrain

    def create_republication(self, revision, sent_at):
        kind, operation, state = self.random.choice(
            [
                ("revert", operations.revert_model, RetrainState.PUBLISHED),
                ("promotion", operations.promote_candidate, RetrainState.CANDIDATE),
                ("override", operations.override_gate, RetrainState.REJECTED),
            ]
        )
        version, retrain_id = self.random.choice(self.versions[state][-2:] or [(10**6, "unknown")])

        async def republish_version():
            old_version = await self.read_published_version()
            entry = await operation(self.term, retrain_id if kind == "override" else version, revision)
            if await self.read_published_version() == old_version:
                return None
            self.reference.republish_version(get_job(entry.decode_model()), sent_at, kind)
            return kind

        return republish_version

    def create_schedule_change(self, revision, sent_at):
        settings = ScheduleSettings(enabled=self.random.random() < 0.6, interval_seconds=1, preload_seconds=0)

        async def set_schedule():
            is_changed = settings != self.term.state.get_model("default").schedule.override
            await self.term.execute_command(commands.SetSchedule("default", settings, revision=revision))
            if is_changed:
                self.reference.set_schedule(settings.enabled, sent_at)
            return "schedule change" if is_changed else None

        return set_schedule

    def create_firing(self, _revision, sent_at):
        """A delay stands for a stalled listing, after the schedule has read its settings."""
        settings = self.term.state.get_model("default").schedule.override

        async def fire_schedule():
            if settings is None or not settings.enabled:
                return None
            old_jobs = self.list_open_jobs()
            await ScheduleRunner(self.term, "default", {}).run_step(settings, self.get_time())
            for job in self.list_open_jobs() - old_jobs:
                self.reference.accept_request(job, Request(sent_at=sent_at, is_scheduled=True), True)
                return "firing"
            return None

        return fire_schedule

    async def run_marker(self):
        newest = max(self.complete_hours)
        hour = self.random.choice(
            [hour for hour in range(max(0, newest - 1), newest + 3) if hour not in self.complete_hours]
        )
        self.complete_hours.add(hour)
        self.deployment.write_snapshot(f"hour-{hour}")

    async def run_resolution(self):
        if waiting := [retrain for retrain in self.term.state.list_unfinished() if not retrain.is_runnable]:
            retrain = self.random.choice(waiting)
            listings = {(retrain.id, retrain.attempt.number): await observe_listing(self.term, retrain.request)}
            await self.term.execute_plan(Observations(listings=listings))
            return "resolution" if self.term.state.retrains.get(retrain.id, retrain).is_runnable else None
        return None

    async def run_yield(self):
        running_ids = list_running_ids(self.term)
        await self.term.execute_plan(Observations(activities=dict.fromkeys(running_ids, Activity("no worker", 1000.0))))
        return "yield" if list_running_ids(self.term) != running_ids else None

    async def run_failover(self):
        old_term = self.term
        old_term.end("a failover")
        await wait_until_async(lambda: self.term not in (None, old_term))
        return "failover"

    async def run_last_round(self):
        if not (running := self.term.state.list_running()):
            return None
        retrain = self.random.choice(running)
        state, job = self.random.choice([RetrainState.PUBLISHED] * 4 + [RetrainState.REJECTED]), get_job(retrain)
        try:
            version = await publish_active_retrain(self.term, state, retrain, l2=job.l2, label=job.label)
        except ApiError as error:
            await leader._end_attempt(self.term, retrain, error)
            return None
        if retrain.request.model != "default":
            return None
        self.versions[state if retrain.request.publish else RetrainState.CANDIDATE].append((version, retrain.id))
        if retrain.request.publish and state is RetrainState.PUBLISHED:
            self.reference.publish_retrain(job)
            return "publication"
        return None

    def list_creators(self):
        creators = [self.create_submission] * 6 + [self.create_republication] * 2 + [self.create_firing] * 2
        return [*creators, self.create_cancellation, self.create_schedule_change]

    async def run_write(self):
        creator = self.random.choice(self.list_creators())
        write = creator(self.term.state.revision, self.reference.now - 1)
        is_prompt, late_count = self.random.choice([(True, 0), (True, 0), (True, 1), (False, 1), (False, 0)])
        self.delayed_writes += [write] * late_count
        try:
            return await write() if is_prompt else None
        except ApiError as error:
            assert "delayed copy" not in str(error), "a prompt write was refused"
            return None

    async def run_delivery(self):
        if not self.delayed_writes:
            return None
        try:
            return await self.delayed_writes.pop(self.random.randrange(len(self.delayed_writes)))()
        except ApiError as error:
            return "refusal of a delayed write" if "delayed copy" in str(error) else None

    def get_step_weights(self):
        weights = {self.run_write: 50, self.run_delivery: 17, self.run_last_round: 8, self.run_resolution: 10}
        return weights | {self.run_marker: 4, self.run_yield: 10, self.run_failover: 2}

    async def run_step(self):
        weights = self.get_step_weights()
        self.reference.now += 1
        self.counts[await self.random.choices(list(weights), list(weights.values()))[0]()] += 1
        self.reference.keep_open(self.list_open_jobs())
        published = await self.term.log.read_channel(Channel.PUBLISHED)
        assert (published and get_job(published.decode_model())) == self.reference.in_service


async def run_simulation(simulation_type, deployment, monkeypatch, seed):
    """Return the count of each effect."""

    async def wait_forever(*_arguments):
        await asyncio.Future()

    for owner, name in [(leader.Leader, "_run_target"), (leader, "watch_snapshots"), (leader, "run_schedules")]:
        monkeypatch.setattr(owner, name, wait_forever)
    monkeypatch.setattr(leader, "CAMPAIGN_BACKOFF_SECONDS", 0.0)
    async with open_replica(deployment.config, "replica-0") as replica, asyncio.TaskGroup() as tasks:
        await replica.history.catch_up(force=False)
        task = tasks.create_task(replica.run())
        await wait_until_async(lambda: replica.leader.term)
        simulation = simulation_type(replica, deployment, seed)
        clock = SimpleNamespace(time=simulation.get_time, monotonic=time.monotonic)
        monkeypatch.setattr("detnewton.nodes.coordinator.leadership.term.time", clock)
        for _ in range(STEP_COUNT):
            await simulation.run_step()
        task.cancel()
    return simulation.counts
