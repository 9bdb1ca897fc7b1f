"""A world that retains one finished retrain, and whose runners can outlive their attempts or be duplicated."""

from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from detnewton.control import commands, outcomes
from detnewton.control.errors import StaleRoundError
from detnewton.control.state import Origin
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from tests.control.world import ROUND, World, require_invariant

DUE_SNAPSHOT = {"pattern": "hour-%H", "time": 3600}
"""With these options, a request for hour-01 has the id of the retrain that is due in the world's first 20 intervals."""


class Runner(NamedTuple):
    key: tuple[str, int]
    versions: tuple[int, ...]
    """Of the attempt's rounds that it knows."""


def index_unfinished(state):
    return {(item.id, item.attempt.number): item for item in state.list_unfinished()}


class ExpiringWorld(World):
    def __init__(self):
        super().__init__()
        self.labels = self.ended_keys = self.scheduled_ids = frozenset()
        self.runners = ()
        self.round_versions = {}
        """By attempt key."""

    def apply(self, command=None, **observations):
        before = index_unfinished(self.state)
        with patch.object(outcomes, "RETAINED_RETRAIN_COUNT", 1):
            super().apply(command, **observations)
        if isinstance(command, commands.SubmitRetrain):
            self.labels |= {command.request.settings.label}
        after = index_unfinished(self.state)
        require_invariant("attempt", self.ended_keys.isdisjoint(after))
        self.ended_keys |= before.keys() - after.keys()
        for retrain in (item for key, item in after.items() if key not in before):
            excluded_columns = {*retrain.attempt.reserved_columns, retrain.request.settings.label}
            require_invariant("reserved label", self.labels <= excluded_columns)
            if retrain.attempt.origin is Origin.SCHEDULE:  # No scenario with a schedule pauses it or changes files.
                require_invariant("repetition", retrain.id not in self.scheduled_ids)
                self.scheduled_ids |= {retrain.id}

    def deliver(self, index):
        """The leader answers 404 to the cancellation of a retrain that has expired without a last round."""
        command = self.network[index].command
        is_unknown = isinstance(command, commands.CancelRetrain) and command.retrain.id not in self.state.retrains
        return not is_unknown and super().deliver(index)

    def delete_model(self, name):
        return name in self.state.models and self.send(commands.DeleteModel(name))

    def expire_retrains(self, model=DEFAULT_MODEL):
        """Let two further retrains of the model fail."""
        if self.state.list_unfinished():
            return False
        record = self.state.get_model(model)
        name = record.publication.snapshot.name if record.publication else "hour-1"
        for _ in range(2):
            request = self.build_request(name, model, label=record.label or "label", l2=float(self.step))
            self.apply(commands.SubmitRetrain(request, self.list_files(name), revision=self.state.revision))
            assert self.finish(RetrainState.FAILED)
        return True

    def start_runner(self):
        """Start a runner of the running attempt, even if that has one."""
        for retrain in self.state.list_running():
            key = retrain.id, retrain.attempt.number
            self.runners += (Runner(key, self.round_versions.get(key, ())),)
        return bool(self.state.list_running())

    def save_round(self, index):
        key, versions = self.runners[index]
        is_current = key not in self.ended_keys and versions == self.round_versions.get(key, ())
        overview = replace(ROUND, version=self.version + 1, round_number=len(versions) + 1)
        try:
            self.apply(commands.CommitRound(*key, overview, previous_version=versions[-1] if versions else None))
        except StaleRoundError:
            require_invariant("progress", not is_current)
            return False
        require_invariant("round", is_current)
        self.version, runners = overview.version, list(self.runners)
        runners[index] = runner = Runner(key, (*versions, self.version))
        self.runners, self.round_versions = tuple(runners), self.round_versions | {key: runner.versions}
        return True
