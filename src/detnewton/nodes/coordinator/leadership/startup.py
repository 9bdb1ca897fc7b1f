"""Loads the control state at the start of a leader term."""

import time

from msgspec.structs import replace

from detnewton.config.deployment import DeploymentConfig
from detnewton.control.commands import FailAttempt, RestoreCluster
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState
from detnewton.control.stated_times import pause_recurring_schedules
from detnewton.control.transitions import apply_command
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.legacy.importer import delete_legacy_keys, import_state
from detnewton.legacy.release_0_5 import upgrade_state
from detnewton.nodes.coordinator.reporting.retrain_lookup import read_trained_version
from detnewton.storage.consensus.store import Condition, Store
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.version_log import VersionLog


async def load_state(
    store: Store, log: VersionLog, fence: Condition, config: DeploymentConfig, decoder: StateDecoder
) -> ClusterState:
    """The first term of a new, upgraded or restored cluster saves the state under its `cluster_id`."""
    head = await log.confirm_head()
    stored = state = decoder.decode_state(log.get_documents()) if log.get_documents() else None
    if state is None:
        state = replace(await import_state(store, log, config), cluster_id=log.cluster_id)
    state = upgrade_state(state, config, time.time())
    if state.cluster_id != log.cluster_id:
        entries = (log.get_channel(Channel.PUBLISHED, name) for name in (head.models if head else ()))
        published = {entry.version: await read_trained_version(log, entry) for entry in entries if entry}
        state = apply_command(state, RestoreCluster(log.cluster_id, published), config, time.time())
    state = _fail_invalid_retrains(state, config)
    draft = StateDraft(state, config, time.time())
    pause_recurring_schedules(draft)
    state = draft.state
    # Release 0.5.1 stored its shard registrations under this prefix. The next seal replaces them.
    deletions = dict.fromkeys(name for name in log.get_documents() if name.startswith("registrations/"))
    if state is not stored or deletions:
        await log.save_documents(deletions | encode_changes(stored, state), fence)
        await delete_legacy_keys(store, fence)
    return state


def _fail_invalid_retrains(state: ClusterState, config: DeploymentConfig) -> ClusterState:
    """Another release may have accepted a `where` that this one refuses."""
    for retrain in state.list_unfinished():
        try:
            retrain.request.settings.validate_condition()
        except ValueError as error:
            outcome = Outcome(state=RetrainState.FAILED, reason=str(error), is_input_error=True)
            state = apply_command(state, FailAttempt(retrain.id, retrain.attempt.number, outcome), config, time.time())
    return state
