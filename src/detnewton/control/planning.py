"""Decides what happens next, from the stored state and what the leader observes. A new leader does the same."""

from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from detnewton.config.deployment import DeploymentConfig
from detnewton.control import commands
from detnewton.control.commands import Command, Listing
from detnewton.control.schedule import Discovery, find_due_retrain, is_paused
from detnewton.control.state import ClusterState, FileSet, Interruption, Origin, Publication, Retrain
from detnewton.control.transitions import apply_command
from detnewton.formats.reports import RetrainState

YIELD_SECONDS = 15.0
MAX_RUNNING_COUNT = 128


class Activity(NamedTuple):
    """Of a running attempt, since it last started or resumed."""

    delay: str | None = None
    """Why it cannot advance."""
    delay_seconds: float = 0.0
    training_seconds: float = 0.0
    """Since it first saved a round."""


class DueListing(NamedTuple):
    """The files of what `find_due_retrain` returned before they were listed."""

    retrain_id: str
    listing: Listing
    discovery: Discovery | None = None
    started_at: float | None = None
    """The Unix time of that call. For `deadline_seconds`, its due time fires even after the interval has ended."""


@dataclass(frozen=True, kw_only=True)
class Observations:
    listings: Mapping[tuple[str, int], Listing] = field(default_factory=dict)
    """By retrain id and attempt number."""
    due_listings: Mapping[str, DueListing] = field(default_factory=dict)
    """By model."""
    activities: Mapping[str, Activity] = field(default_factory=dict)
    """By retrain id."""
    returned_ids: Set[str] = frozenset()
    """The partial retrains whose missing data can be read again."""
    corrections: Mapping[tuple[str, int], FileSet] = field(default_factory=dict)
    """By retrain id and attempt number: the files that have replaced those of a published attempt."""
    resealed_keys: Set[tuple[str, int]] = frozenset()
    """The retrain id and number of each published attempt whose designated workers have listed new files."""
    max_running_count: int = MAX_RUNNING_COUNT
    """How many retrains the workers can serve at once."""


def plan_commands(
    state: ClusterState, observations: Observations, config: DeploymentConfig, now: float
) -> list[Command]:
    """Return the next commands. Which attempts run is decided only when nothing else is due; see `apply_plan`."""
    planned: list[Command] = [commands.RecordListing(*key, listing) for key, listing in observations.listings.items()]
    for name, listed in observations.due_listings.items():
        started_at = listed.started_at or now
        is_expired = now - started_at > config.timing.deadline_seconds
        due = find_due_retrain(state, config, name, listed.discovery, now if is_expired else started_at)
        if due is not None and due.request.compute_id() == listed.retrain_id:
            is_below_newest = listed.discovery is not None and listed.discovery.is_below_newest
            planned.append(commands.FireSchedule(due.request, listed.listing, due.due_time, is_below_newest))
    if observations.returned_ids and not planned:
        partial_ids = (retrain.id for retrain in list_partial_retrains(state, config, now))
        planned += [commands.StartFollowUp(key) for key in partial_ids if key in observations.returned_ids]
    if (observations.corrections or observations.resealed_keys) and not planned:
        for retrain in list_correctable_retrains(state, config, now):
            key = retrain.id, retrain.attempt.number
            files = observations.corrections.get(key)
            if files and retrain.attempt.files and is_correction(retrain.attempt.files, files):
                planned.append(commands.StartFollowUp(retrain.id, files))
            elif key in observations.resealed_keys:
                planned.append(commands.StartFollowUp(retrain.id))
    paused_names = sorted({item.request.model for item in state.list_unfinished() if is_paused(state, config, item)})
    planned += map(commands.EndScheduledRetrains, paused_names)
    return planned or list(_plan_running_attempts(state, observations, config))


def apply_plan(state: ClusterState, observations: Observations, config: DeploymentConfig, now: float) -> ClusterState:
    """Apply the commands that `observations` cause, and then those that follow from them."""
    while planned := plan_commands(state, observations, config, now):
        for command in planned:
            state = apply_command(state, command, config, now)
        observations = Observations(max_running_count=observations.max_running_count)
    return state


def list_partial_retrains(state: ClusterState, config: DeploymentConfig, now: float) -> list[Retrain]:
    """Return the retrains that get a follow-up if their missing data returns; at most one for each model."""
    return [
        retrain
        for publication, retrain in _list_served_retrains(state)
        if publication.coverage < 1 and now < retrain.requested_at + config.timing.deadline_seconds
    ]


def list_correctable_retrains(state: ClusterState, config: DeploymentConfig, now: float) -> list[Retrain]:
    """Return the retrains that get a follow-up if their files have changed; at most one for each model.

    The first follow-up has a deadline of its own. Further ones share the request's, so that endless rewrites end.
    A table's version and a request's named files are not listed again. Nor are the files of an attempt that was
    imported from a release before 0.5.0: it has no digest, and may have no `window_keys`, to compare a listing with.
    """
    retrains = []
    for _, retrain in _list_served_retrains(state):
        attempt = retrain.attempt
        assert attempt.files is not None
        start_time = retrain.requested_at if attempt.origin is Origin.RETURNED_DATA else attempt.finished_at or 0.0
        is_declared = attempt.files.table_version or retrain.request.files
        if attempt.files.digest and not is_declared and now < start_time + config.timing.deadline_seconds:
            retrains.append(retrain)
    return retrains


def is_correction(sealed: FileSet, files: FileSet) -> bool:
    """Return whether `files` replace `sealed` without a request. Only a request accepts fewer files or snapshots."""
    has_lost_files = files.file_count < sealed.file_count or files.older_file_count < sealed.older_file_count
    if files.window_keys.keys() != sealed.window_keys.keys():  # A late snapshot may have displaced the oldest one.
        has_lost_files = files.file_count < sealed.file_count or len(files.window_keys) < len(sealed.window_keys)
    return files.digest != sealed.digest and files.suspended_sites == sealed.suspended_sites and not has_lost_files


def _list_served_retrains(state: ClusterState) -> list[tuple[Publication, Retrain]]:
    """Return the models in service that no decision, pause, cancellation or queued retrain keeps from a follow-up."""
    busy_targets = {retrain.target for retrain in state.retrains.values() if retrain.is_runnable}
    publications = (model.publication for model in state.models.values() if not model.schedule.is_stopped)
    return [
        (publication, retrain)
        for publication in publications
        if publication and publication.chosen_version is None
        if (retrain := state.retrains.get(publication.retrain_id)) and retrain.target not in busy_targets
        if retrain.attempt.state is RetrainState.PUBLISHED
        or retrain.attempt.interruption is Interruption.LOWER_COVERAGE
        if retrain.attempt.files and not (retrain.is_cancelled or retrain.is_overwritten)
        if retrain.attempt.files.suspended_sites == state.suspended_sites
    ]


def list_queue(state: ClusterState, config: DeploymentConfig) -> list[Retrain]:
    """Return the unfinished retrains: the running, the runnable and then the waiting ones, each by priority."""

    def get_rank(retrain: Retrain) -> tuple[bool, bool, int, float]:
        is_running, priority = retrain.attempt.state is RetrainState.RUNNING, config.get_priority(*retrain.target)
        yielded_at = retrain.attempt.yielded_at if retrain.is_runnable else None
        return not retrain.is_runnable, not is_running, -priority, yielded_at or 0.0

    return sorted(state.list_unfinished(), key=get_rank)


def _plan_running_attempts(
    state: ClusterState, observations: Observations, config: DeploymentConfig
) -> Iterator[Command]:
    """Yield one start, with the suspension that makes room for it. A target has one checkpoint, so it runs one."""
    running = state.list_running()
    queue = list_queue(state, config)
    queued = [item for item in queue if item.is_runnable and item.attempt.state is RetrainState.PENDING]
    running_by_target = {retrain.target: retrain for retrain in running}

    def list_startable(replaced: Retrain | None) -> list[Retrain]:
        return [retrain for retrain in queued if running_by_target.get(retrain.target, replaced) is replaced]

    if len(running) < observations.max_running_count and (startable := list_startable(None)):
        yield commands.StartAttempt(startable[0].id, startable[0].attempt.number)
        return
    for retrain in sorted(running, key=lambda item: config.get_priority(*item.target)):
        activity = observations.activities.get(retrain.id, Activity())
        if successor := _find_successor(retrain, list_startable(retrain), activity, config):
            reason = activity.delay or f"preempted by retrain {successor.id}"
            yield commands.SuspendAttempt(retrain.id, retrain.attempt.number, reason, activity.delay is not None)
            yield commands.StartAttempt(successor.id, successor.attempt.number)
            return


def _find_successor(
    running: Retrain, queued: list[Retrain], activity: Activity, config: DeploymentConfig
) -> Retrain | None:
    """Return the retrain to which `running` must yield now. See journal/decisions/delayed-and-partial-retrains.md."""
    if not queued:
        return None
    first, priority = queued[0], config.get_priority(*running.target)
    if config.get_priority(*first.target) > priority:
        # The data of one that has yielded may have returned. Counting from a saved round guarantees progress.
        has_had_turn = max(activity.delay_seconds, activity.training_seconds) >= YIELD_SECONDS
        return first if first.attempt.yielded_at is None or has_had_turn else None
    successor, limit_seconds = min(queued, key=lambda retrain: retrain.attempt.yielded_at or 0.0), YIELD_SECONDS
    if priority > 0 and successor.attempt.yielded_at is not None:
        limit_seconds += config.timing.straggler_timeout_seconds  # Its timeouts get to expire without interruption.
    return successor if activity.delay_seconds >= limit_seconds else None
