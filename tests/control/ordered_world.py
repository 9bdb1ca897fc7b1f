"""A world whose only oracle is the sequential model of `write_model`."""

from dataclasses import replace

from detnewton.control import commands
from detnewton.control.schedule import get_settings
from detnewton.formats.settings import DEFAULT_MODEL
from tests.control.site_world import SiteWorld
from tests.control.world import InvariantError, World
from tests.control.write_model import Observation, OrderViolation, Write, WriteModel

DECISION_KINDS = {"revert": "revert", "override": "override", "promotion": "promote"}


class OrderedWorld(SiteWorld):
    def __init__(self):
        super().__init__()
        self.model = WriteModel()
        self.writes = ()
        """The model's description of each write in `network`."""
        self.contents = {}
        """By retrain id: the snapshot's name and `l2`."""

    def copy(self):
        world = super().copy()
        world.model = replace(self.model)
        return world

    def list_files(self, name):
        return super().list_files(name) if name in self.file_versions else World.list_files(self, name)

    def _check_publication(self, *_):
        pass

    def _record_write(self, command, *_):
        if isinstance(command, commands.PublishVersion):
            self.version = command.version

    def check_queue(self):
        try:
            self.model.check_observation(self.observe_model())
        except OrderViolation as error:
            raise InvariantError("write order", str(error)) from error

    def observe_model(self):
        publication, retrains = self.state.get_model(DEFAULT_MODEL).publication, self.state.retrains
        self.contents = self.contents | {key: describe_request(item.request) for key, item in retrains.items()}
        return Observation(
            version=publication.version if publication else 0,
            in_service=self.contents[publication.retrain_id] if publication else None,
            is_paused=self.state.get_model(DEFAULT_MODEL).schedule.override is not None
            and not get_settings(self.state, self.config, DEFAULT_MODEL).enabled,
            is_idle=not any(item.is_runnable for item in self.state.list_publishing(DEFAULT_MODEL)),
            suspended_sites=frozenset(self.state.suspended_sites),
        )

    def describe_command(self, command):
        """Return the kind, the snapshot and the settings of its `Write`."""
        match command:
            case commands.SubmitRetrain(request=request):
                return "request", *describe_request(request)
            case commands.CancelRetrain(retrain=retrain):
                return "cancel", *describe_request(retrain.request)
            case commands.PublishVersion(source=source):
                return DECISION_KINDS[command.decision], *self.contents[source.retrain_id]
            case commands.SetSchedulePause():
                return "pause" if command.is_paused else "resume", None, None
            case commands.SetSchedule(settings=settings):
                return "set_schedule" if settings.enabled else "disable", None, settings.snapshot_pattern
            case commands.SetSiteSuspension():
                return "suspend_site" if command.is_suspended else "resume_site", None, command.site
        return "delete" if isinstance(command, commands.DeleteModel) else "reset_watermark", None, None

    def send(self, command, has_revision=True, is_delayed=False):
        self.observe_model()
        kind, snapshot, settings = self.describe_command(command)
        allow_older = getattr(command, "allows_older", False)
        self.writes += (Write(kind, self.model.clock, snapshot, settings, allow_older, has_revision),)
        is_accepted = super().send(command, has_revision, is_delayed)
        if not (
            is_accepted or has_revision
        ):  # It counts as sent when it first arrives, so a copy would be a new write.
            self.network, self.writes = self.network[:-1], self.writes[:-1]
        return is_accepted

    def deliver(self, index):
        command, publication = self.network[index].command, self.state.get_model(DEFAULT_MODEL).publication
        if isinstance(command, commands.CancelRetrain) and command.retrain.id not in self.state.retrains:
            return False
        is_chosen = isinstance(command, commands.PublishVersion) and publication and publication.chosen_version
        is_chosen = is_chosen and publication.chosen_version == command.source.version
        self.served, self.refusal = ((command.source, None),) if is_chosen else (), ""  # `World` then confirms it.
        is_accepted, self.served = super().deliver(index), ()
        try:
            if is_accepted:
                self.model.record_acknowledgement(self.writes[index], self.observe_model())
            elif "delayed copy" in self.refusal:
                self.model.record_stale_refusal(self.writes[index])
        except OrderViolation as error:
            raise InvariantError("write order", str(error)) from error
        return is_accepted

    def run_schedule(self, advances=False):
        self.fired_count = 0  # `World` checks that a due time fires once.
        is_applied = super().run_schedule(advances)
        if self.fired_count:
            self.model.record_event("due_time", self.state.get_model(DEFAULT_MODEL).schedule.last_snapshot)
        return is_applied

    def finish(self, *arguments, **options):
        version = self.observe_model().version
        is_applied, observation = super().finish(*arguments, **options), self.observe_model()
        if observation.version != version:
            self.model.record_event("publication", observation.in_service[0])
        return is_applied

    def finish_last(self):
        """The running attempt yields to the last runnable retrain, which finishes."""
        runnable = [item for item in self.state.list_unfinished() if item.is_runnable]
        return len(runnable) > 1 and self.finish(retrain=runnable[-1])

    def delete_model(self, **options):
        return self.send(commands.DeleteModel(DEFAULT_MODEL), **options)

    def reset_watermark(self, **options):
        return self.send(commands.ResetWatermark(DEFAULT_MODEL), **options)

    def cancel_scheduled(self, **options):
        retrain = self.state.retrains.get(self.state.get_model(DEFAULT_MODEL).schedule.last_retrain_id)
        return retrain is not None and self.send(commands.CancelRetrain(retrain), **options)


def describe_request(request):
    return request.snapshot.name, request.settings.l2
