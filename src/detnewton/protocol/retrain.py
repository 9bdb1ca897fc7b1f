"""The retrain state machine: events in, instructions out."""

from detnewton.model import Model
from detnewton.protocol.instructions import Commit, Instruction
from detnewton.protocol.messages import Announcement, Assignment, Rejection, ShardFailure, Submission
from detnewton.protocol.reports import Progress
from detnewton.protocol.settings import RetrainSpec, TimingSettings


class RetrainMachine:
    """One retrain under one leader epoch. `now` is monotonic seconds. Not thread-safe, except as `build_commit` says.

    Call `poll` after every batch of events and at least every 50 ms; it is cheap when there is nothing to do.
    """

    assignment: Assignment

    def __init__(
        self,
        spec: RetrainSpec,
        timing: TimingSettings,
        *,
        epoch: int,
        now: float,
        age_seconds: float = 0.0,
        published_model: Model | None = None,
        initial_model: Model | None = None,
        checkpoint: bytes | None = None,
        previous_checkpoint: bytes | None = None,
        reference_blob: bytes | None = None,
    ) -> None:
        """Start a retrain, or resume it from `checkpoint`.

        `initial_model` overrides `published_model` as the warm start. `previous_checkpoint` is the last published
        retrain's. `reference_blob` is the one that `checkpoint`, or else `previous_checkpoint`, names.
        """
        raise NotImplementedError

    def connect_worker(self, shard: str, worker: str, now: float) -> None:
        raise NotImplementedError

    def disconnect_worker(self, shard: str, worker: str, now: float) -> None:
        raise NotImplementedError

    def handle_message(self, message: Announcement | ShardFailure | Submission, now: float) -> list[Rejection]:
        raise NotImplementedError

    def poll(self, now: float) -> Instruction | None:
        raise NotImplementedError

    def build_commit(self, version: int) -> Commit:
        """Combine the closed round into `version`. May run in a thread while the other methods are called."""
        raise NotImplementedError

    def confirm_commit(self, now: float) -> None:
        """The last built commit is saved. If saving failed, discard the machine and resume from the store."""
        raise NotImplementedError

    def get_progress(self, now: float) -> Progress:
        raise NotImplementedError
