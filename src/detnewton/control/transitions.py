"""The only writer of the control state."""

from collections.abc import Callable
from typing import Any

from detnewton.config.deployment import DeploymentConfig
from detnewton.control import (
    attempts,
    commands,
    lifecycle,
    ordering,
    publication,
    requests,
    schedule,
    shard_seals,
    sites,
    workers,
)
from detnewton.control.commands import AttemptCommand, ClientCommand, Command
from detnewton.control.draft import StateDraft
from detnewton.control.outcomes import expire_retrains
from detnewton.control.state import ClusterState

_TRANSITIONS: dict[type, Callable[[StateDraft, Any], None]] = {
    commands.SubmitRetrain: requests.submit_retrain,
    commands.StartFollowUp: requests.start_follow_up,
    commands.CancelRetrain: requests.cancel_retrain,
    commands.RecordListing: attempts.record_listing,
    commands.RecordContent: requests.record_content,
    commands.StartAttempt: attempts.start_attempt,
    commands.SuspendAttempt: attempts.suspend_attempt,
    commands.SkipSnapshots: attempts.skip_snapshots,
    commands.RetryAttempt: attempts.retry_attempt,
    commands.AbandonAttempt: attempts.abandon_attempt,
    commands.CommitRound: attempts.commit_round,
    commands.FailAttempt: attempts.fail_attempt,
    commands.PublishVersion: publication.publish_version,
    commands.ConfirmVersion: publication.confirm_version,
    commands.ResetWatermark: publication.reset_watermark,
    commands.FireSchedule: schedule.fire_schedule,
    commands.SetSchedule: schedule.set_schedule,
    commands.SetSchedulePause: schedule.set_schedule_pause,
    commands.EndScheduledRetrains: schedule.end_scheduled_retrains,
    commands.PreloadSnapshot: schedule.preload_snapshot,
    commands.UpdateWorkers: workers.update_workers,
    commands.ForgetWorkers: workers.forget_workers,
    commands.SetSiteSuspension: sites.set_site_suspension,
    commands.DeleteModel: lifecycle.delete_model,
    commands.RestoreCluster: lifecycle.restore_cluster,
}


def check_minimum_revision(draft: StateDraft, revision: int | None, model_name: str | None = None) -> None:
    """A restore and a deletion discard the revisions of earlier changes, so they refuse every earlier write."""
    if revision is None:
        return
    if revision > (state := draft.state).revision:
        raise ordering.create_conflict(state, f"the cluster has not reached revision {revision}")
    if revision < state.minimum_revision:
        raise ordering.create_conflict(state, "the cluster has been restored, or a model deleted")
    if revision < state.deletion_revisions.get(model_name or "", 0):
        raise ordering.create_conflict(state, f"model {model_name!r} has been deleted")


def apply_command(state: ClusterState, command: Command, config: DeploymentConfig, now: float) -> ClusterState:
    """Return the state after `command` at the Unix time `now`, or raise `ApiError`. `state` itself never changes."""
    if isinstance(command, commands.CommitRound):
        attempts.check_round_order(state, command)
    elif isinstance(command, AttemptCommand) and not state.find_attempt(command.retrain_id, command.attempt_number):
        return state
    draft = StateDraft(state, config, now)
    if isinstance(command, ClientCommand):
        if ordering.is_repeated_deletion(state, command):
            return state
        check_minimum_revision(draft, command.revision, command.get_model_name())
    _TRANSITIONS[type(command)](draft, command)
    publication.confirm_answered_requests(draft, state)
    if isinstance(command, ClientCommand):
        ordering.check_write_order(state, draft.state, command, config)
    expire_retrains(draft)
    shard_seals.expire_seals(draft)
    return draft.state
