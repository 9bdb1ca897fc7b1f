"""A world in which two models and a candidate run at once. `World` checks the invariants of `default` beside them."""

from msgspec.structs import replace

from detnewton.control import commands
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from tests.control.world import ROUND, World, require_invariant

OTHER_MODEL = "other"
DEFAULT_TARGET, CANDIDATE_TARGET, OTHER_TARGET = (DEFAULT_MODEL, True), (DEFAULT_MODEL, False), (OTHER_MODEL, True)


def describe_model(state, name):
    return state.models.get(name), [item for item in state.retrains.values() if item.request.model == name]


class ConcurrentWorld(World):
    def __init__(self):
        super().__init__(max_running_count=3)
        self.checkpoints = {}
        """By target: the retrain id and the attempt number of its last round."""

    def apply(self, command=None, **observations):
        before = self.state
        super().apply(command, **observations)
        if isinstance(command, commands.CommitRound):
            target = before.retrains[command.retrain_id].target
            self.checkpoints = self.checkpoints | {target: (command.retrain_id, command.attempt_number)}
        if subject := _find_model(before, command):
            for name in {DEFAULT_MODEL, OTHER_MODEL} - {subject}:
                require_invariant("isolation", describe_model(self.state, name) == describe_model(before, name))
        for retrain in (retrain for retrain in self.state.list_unfinished() if retrain.attempt.rounds):
            require_invariant("checkpoint", self.checkpoints[retrain.target] == (retrain.id, retrain.attempt.number))

    def find_running(self, target):
        return next((retrain for retrain in self.state.list_running() if retrain.target == target), None)

    def commit_round(self, target):
        """Save the first round of the running attempt of `target`."""
        if (retrain := self.find_running(target)) is None or retrain.attempt.rounds:
            return False
        self.version += 1
        self.apply(
            commands.CommitRound(retrain.id, retrain.attempt.number, replace(ROUND, version=self.version), None, 1)
        )
        return True

    def finish_target(self, target, state=RetrainState.PUBLISHED, coverage=1.0):
        return (retrain := self.find_running(target)) is not None and self.finish(state, coverage, retrain)

    def cancel_target(self, target):
        return (retrain := self.find_running(target)) is not None and self.send(commands.CancelRetrain(retrain))

    def delete_other_model(self):
        return OTHER_MODEL in self.state.models and self.send(commands.DeleteModel(OTHER_MODEL))


def _find_model(state, command):
    """Return the model that `command` names, if it names one."""
    match command:
        case commands.SubmitRetrain(request=request):
            return request.model
        case commands.CancelRetrain(retrain=retrain):
            return retrain.request.model
        case commands.PublishVersion(source=source):
            return source.model
        case commands.DeleteModel(model=model):
            return model
        case commands.AttemptCommand(retrain_id=retrain_id) if retrain_id in state.retrains:
            return state.retrains[retrain_id].request.model
    return None
