"""A cluster's control plane in memory: the state machine, the snapshots' files, and a network that repeats writes.

The invariants of docs/design.md are checked against the world's own history, and never against the state's fields.
"""

import copy
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from detnewton.api import RoundOverview
from detnewton.config.coordinator import CoordinatorConfig, ScheduleSettings, SnapshotSettings
from detnewton.config.deployment import DeploymentConfig
from detnewton.config.security import SecurityConfig
from detnewton.control import commands
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.errors import ApiError, LowerCoverageError
from detnewton.control.order import resolve_snapshot
from detnewton.control.planning import DueListing, Observations, apply_plan
from detnewton.control.schedule import Discovery, find_due_retrain
from detnewton.control.state import ClusterState, FileSet, Origin, Sampling, TrainingRequest
from detnewton.control.transitions import apply_command
from detnewton.formats.reports import Outcome, RetrainState, RoundKind
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings

CONFIG = DeploymentConfig(
    coordinators=(CoordinatorConfig(name="replica-0", url="http://127.0.0.1:1", data_directory=Path("data")),),
    security=SecurityConfig(directory="credentials", tls=False),
    snapshots=SnapshotSettings(root="root"),
)
ROUND = RoundOverview(
    version=0, round_number=1, kind=RoundKind.POOLED, uses_reference=False, shard_count=1, absent_shard_count=0,
    coverage=1.0, loss=None, gap_estimate=None, weights=None, rejections={}, contribution_bytes=0, timings={},
    committed_at=0.0,
)  # fmt: skip
INTERVAL_SECONDS = 60


class InvariantError(AssertionError):
    """The first argument is the invariant's name."""


def require_invariant(name, holds):
    if not holds:
        raise InvariantError(name)


class Write(NamedTuple):
    command: commands.ClientCommand
    sent_at: int
    """The world's step."""


class Served(NamedTuple):
    source: commands.TrainedVersion
    files: FileSet | None
    """None after a decision."""
    step: int


def get_hour(name):
    return int(name.removeprefix("hour-"))


class World:
    """Every attribute is immutable, so a shallow copy is an independent world."""

    config = CONFIG

    def __init__(self, hours=(1, 2), max_running_count=1):
        self.state, self.now, self.step, self.version = ClusterState(cluster_id="first"), 6000.0, 0, 0
        self.max_running_count = max_running_count
        self.file_versions = {f"hour-{hour}": 0 for hour in hours}
        self.stated_times = {}
        """By snapshot name: the time in its manifest."""
        self.network = ()
        self.accepted = ()
        """Each accepted write, with the step of its delivery."""
        self.trained = ()
        self.served = ()
        self.attempt_steps = {}
        self.cancellation_steps = {}
        self.decision_step, self.withdrawn_hour, self.restore_step, self.pause_step = 0, 0, 0, None
        self.command_pause_step = None
        self.fired_count = 0
        self.backup = None
        self.refusal = None

    def copy(self):
        return copy.copy(self)

    def list_files(self, name):
        if name not in self.file_versions:
            return "it has no marker"
        key = f"{name}/{self.file_versions[name]}"
        return FileSet(snapshot_key=key, digest=key, file_count=1, stated_time=self.stated_times.get(name))

    def build_request(self, name, model=DEFAULT_MODEL, publish=True, pattern=None, time=None, **settings):
        snapshot, pattern = resolve_snapshot(self.state.get_model(model), name, (), pattern, time)
        fields = {"model": model, "publish": publish, "pattern": pattern}
        return TrainingRequest(snapshot=snapshot, settings=TrainingSettings(**settings), **fields)

    def get_served_snapshot(self, model=DEFAULT_MODEL):
        return self.state.get_model(model).publication.snapshot.name

    def get_attempt(self, retrain_id):
        return self.state.retrains[retrain_id].attempt

    def apply(self, command=None, **observations):
        self.step, before = self.step + 1, self.state
        state = apply_command(before, command, self.config, self.now) if command else before
        observations = Observations(max_running_count=self.max_running_count, **observations)
        self.state = state = apply_plan(state, observations, self.config, self.now)
        unfinished, running = state.list_unfinished(), state.list_running()
        self.attempt_steps = {(item.id, item.attempt.number): self.step for item in running} | self.attempt_steps
        targets = {item.target for item in unfinished if item.is_runnable}
        require_invariant("progress", len(running) == min(len(targets), self.max_running_count))
        require_invariant("progress", len(running) == len({item.target for item in running}))

    def check_queue(self):
        for retrain in self.state.list_unfinished():
            if step := self.cancellation_steps.get(retrain.id):
                require_invariant("cancellation", any(item.sent_at > step for item in self.list_requests(retrain.id)))
            is_enabled = self.pause_step is None and self.command_pause_step is None
            require_invariant("schedule", is_enabled or retrain.attempt.origin is Origin.REQUEST)

    def list_requests(self, retrain_id):
        writes = (write for write, _ in self.accepted if isinstance(write.command, commands.SubmitRetrain))
        return [write for write in writes if write.command.request.compute_id() == retrain_id]

    def send(self, command, has_revision=True, is_delayed=False):
        """A copy of the write stays in the network. Return whether it was accepted."""
        self.step += 1
        self.network += (Write(replace(command, revision=self.state.revision if has_revision else None), self.step),)
        return is_delayed or self.deliver(len(self.network) - 1)

    def deliver(self, index):
        if index >= len(self.network):
            return False
        command, sent_at = write = self.network[index]
        if isinstance(command, commands.SubmitRetrain):
            command = replace(command, listing=self.list_files(command.request.snapshot.name))
        elif isinstance(command, commands.PublishVersion):
            if command.source not in self.trained:
                return False
            command = replace(command, version=self.version + 1)
            if self.served and self.served[-1][:2] == (command.source, None):
                command = commands.ConfirmVersion(command.source, revision=command.revision)
        before = self.state
        try:
            self.apply(command)
        except ApiError as error:
            self.refusal = str(error)
            return False
        require_invariant("restore", command.revision is None or sent_at > self.restore_step)
        self.accepted += ((write, self.step),)
        self._record_write(command, sent_at, before)
        return True

    def _record_write(self, command, sent_at, before):
        match command:
            case commands.PublishVersion(source=source):
                require_invariant("decision", not self.served or sent_at > self.served[-1].step)
                self.version, self.served = command.version, (*self.served, Served(source, None, self.step))
                self._raise_watermark(self.step)
            case commands.CancelRetrain(retrain=retrain) if not before.retrains.get(retrain.id, retrain).is_finished:
                informed = (item for item in self.list_requests(retrain.id) if item.command.revision is not None)
                require_invariant(
                    "cancellation", command.revision is None or all(i.sent_at < sent_at for i in informed)
                )
                self.cancellation_steps = self.cancellation_steps | {retrain.id: self.step}
            case commands.SetSchedule(settings=settings):
                self.pause_step = self._record_pause(not settings.enabled, self.pause_step, sent_at, before)
            case commands.SetSchedulePause(is_paused=is_paused):  # `SetSchedule` does not end this pause.
                self.command_pause_step = self._record_pause(is_paused, self.command_pause_step, sent_at, before)
                if not is_paused:  # A resumption ends both kinds, so it must have been sent after both.
                    self.pause_step = self._record_pause(False, self.pause_step, sent_at, before)

    def _record_pause(self, is_paused, pause_step, sent_at, before):
        """Return the step since which the schedule is paused, or None."""
        require_invariant("schedule", is_paused or sent_at > (pause_step or 0))
        if is_paused and any(r.attempt.origin is Origin.SCHEDULE for r in before.list_unfinished()):
            self.fired_count -= 1  # The due time of a retrain that a pause ends fires again.
        return (pause_step or self.step) if is_paused else None

    def _raise_watermark(self, step):
        self.decision_step = max(self.decision_step, step)
        names = (item.source.snapshot for item in self.served)
        self.withdrawn_hour = max((get_hour(name) for name in names if name.startswith("hour-")), default=0)

    def submit(
        self, name, allows_older=False, allows_label_change=False, has_revision=True, is_delayed=False, **fields
    ):
        """Return the retrain's id, or False after a refusal."""
        request = self.build_request(name, **fields)
        command = commands.SubmitRetrain(request, "", allows_older, allows_label_change)
        return self.send(command, has_revision, is_delayed) and request.compute_id()

    def cancel(self, **options):
        unfinished = self.state.list_unfinished()
        return bool(unfinished) and self.send(commands.CancelRetrain(unfinished[-1]), **options)

    def republish(self, index, **options):
        """Revert to, override or promote the converged version at `index`."""
        if not -len(self.trained) <= index < len(self.trained):
            return False
        source, decisions = self.trained[index], commands.OperatorDecision
        decision = {RetrainState.REJECTED: decisions.OVERRIDE, RetrainState.CANDIDATE: decisions.PROMOTION}
        command = commands.PublishVersion(decision.get(source.state, decisions.REVERT), source, source.version, 0)
        return self.send(command, **options)

    def set_schedule(self, enabled, pattern=None, **options):
        settings = ScheduleSettings(enabled=enabled, interval_seconds=INTERVAL_SECONDS, snapshot_pattern=pattern)
        return self.send(commands.SetSchedule(DEFAULT_MODEL, settings), **options)

    def set_pause(self, is_paused, **options):
        return self.send(commands.SetSchedulePause(DEFAULT_MODEL, is_paused), **options)

    def write_files(self, name, time=None):
        """Complete or rewrite the snapshot with a manifest of `time`, and list it for each unfinished retrain."""
        self.stated_times = self.stated_times | {name: time}
        self.file_versions = self.file_versions | {name: self.file_versions.get(name, -1) + 1}
        self.list_unfinished()
        return True

    def list_unfinished(self):
        retrains = self.state.list_unfinished()
        self.apply(listings={(r.id, r.attempt.number): self.list_files(r.request.snapshot.name) for r in retrains})

    def run_schedule(self, advances=False):
        self.now, self.fired_count = self.now + INTERVAL_SECONDS * advances, self.fired_count - advances
        discovery = Discovery(max(self.file_versions, key=get_hour), "hour-%N", self.now)
        if (due := find_due_retrain(self.state, CONFIG, DEFAULT_MODEL, discovery, self.now)) is None:
            return advances
        listed = DueListing(due.request.compute_id(), self.list_files(due.request.snapshot.name), discovery)
        try:
            self.apply(due_listings={DEFAULT_MODEL: listed})
        except ApiError as error:
            self.refusal = str(error)
            return advances
        self.fired_count += 1
        require_invariant("schedule", self.fired_count <= 1)
        return True

    def return_data(self):
        before = self.state
        self.apply(returned_ids=set(before.retrains))
        self.list_unfinished()
        return self.state is not before

    def finish(self, state=RetrainState.PUBLISHED, coverage=1.0, retrain=None):
        """Let `retrain`, or else the first running one, save its last round."""
        if not (running := self.state.list_running()):
            return False
        retrain = retrain or running[0]
        key = retrain.id, retrain.attempt.number
        outcome = Outcome(state=state, reason="", shard_errors={"shard-0": "absent"} if coverage < 1 else {})
        overview = replace(ROUND, version=self.version + 1, round_number=len(retrain.attempt.rounds) + 1)
        try:
            self.apply(commands.CommitRound(*key, overview, outcome, coverage, retrain.attempt.version))
        except LowerCoverageError as error:
            self.apply(commands.AbandonAttempt(*key, str(error)))
            return True
        except ApiError as error:
            raise InvariantError("progress") from error
        request, self.version = retrain.request, self.version + 1
        source = commands.TrainedVersion(
            version=self.version,
            model=request.model,
            retrain_id=retrain.id,
            snapshot=request.snapshot.name,
            state=self.get_attempt(retrain.id).state,
            label=request.settings.label,
            coverage=coverage,
            sampling=Sampling.from_settings(request.settings),
        )
        self.trained += (source,) * (state is not RetrainState.FAILED)
        if source.state is RetrainState.PUBLISHED and request.model == DEFAULT_MODEL:
            if self.served and request.pattern == "hour-%N" and self.served[-1].source.snapshot.startswith("hour-"):
                self._check_publication(retrain, source, self.served[-1])
            self.served += (Served(source, retrain.attempt.files, self.step),)
        return True

    def _check_publication(self, retrain, source, replaced):
        requests, hour = self.list_requests(retrain.id), get_hour(source.snapshot)
        permitted = [write for write in requests if write.sent_at >= self.decision_step]
        rollback_steps = [write.sent_at for write in permitted if write.command.allows_older]
        require_invariant("order", hour >= get_hour(replaced.source.snapshot) or rollback_steps)
        require_invariant("watermark", hour > self.withdrawn_hour or rollback_steps)
        submissions = (write.command for write, _ in self.accepted if write.sent_at >= self.decision_step)
        may_change_label = any(getattr(command, "allows_label_change", False) for command in submissions)
        require_invariant("label", source.label == replaced.source.label or may_change_label)
        require_invariant("gate", self.attempt_steps[retrain.id, retrain.attempt.number] >= replaced.step)
        require_invariant("files", retrain.attempt.files == self.list_files(source.snapshot))
        if (replaced.source.retrain_id, replaced.files) == (retrain.id, retrain.attempt.files):
            require_invariant("coverage", source.coverage >= replaced.source.coverage)
            require_invariant("identity", replaced.source.coverage < 1)
        elif replaced.files and replaced.source.snapshot == source.snapshot and requests:
            later = [w.sent_at for w in self.list_requests(replaced.source.retrain_id) if w.sent_at < replaced.step]
            is_informed = all(write.command.revision is not None for write, _ in self.accepted)
            require_invariant("later request", not is_informed or max(w.sent_at for w in requests) >= max([0, *later]))
        if hour < get_hour(replaced.source.snapshot):
            self._raise_watermark(min(rollback_steps))

    def fail_over(self):
        """The next leader reads the documents, and the former one's attempts report once more."""
        state = StateDecoder().decode_state(encode_changes(None, self.state))
        require_invariant("failover", state == self.state)
        self.state = state
        for key in self.attempt_steps.keys() - {(item.id, item.attempt.number) for item in state.list_unfinished()}:
            self.apply(commands.FailAttempt(*key, Outcome(state=RetrainState.FAILED, reason="late")))
        self.apply()
        require_invariant("failover", self.state == state)

    def take_backup(self):
        self.backup = self.copy()
        return True

    def restore_backup(self):
        """The writes in the network outlast the cluster that they were sent to."""
        if self.backup is None:
            return False
        kept = {name: getattr(self, name) for name in ("network", "step", "version", "file_versions", "backup")}
        kept["stated_times"] = self.stated_times
        self.__dict__ = self.backup.__dict__ | kept | {"now": self.now + 1}
        self.version += 1
        published = {self.version: self.served[-1].source} if self.served else {}
        self.apply(commands.RestoreCluster(f"cluster-{self.step}", published))
        self.restore_step = self.step
        self.list_unfinished()
        return True
