"""Which sites' rows each snapshot was published with. A suspension does not publish it again without them."""

from collections.abc import Iterable

from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState, FileSet, SnapshotId, SnapshotRecord, TrainingRequest


def list_known_sites(draft: StateDraft) -> set[str]:
    state, config = draft.state, draft.config
    if config.snapshots.site_roots:
        return set(config.snapshots.site_roots)
    sites = {*state.site_revisions, *(relay.site for relay in config.relays)}
    sites.update(worker.status.site for worker in state.workers.values())
    return sites.union(*(item.attempt.files.site_keys for item in state.retrains.values() if item.attempt.files)) - {""}


def record_published_sites(
    draft: StateDraft, model_name: str, snapshot: SnapshotId, files: FileSet | None, suspended_sites: Iterable[str]
) -> None:
    """If `files` do not name their sites, every site counts, except the `suspended_sites` of the published model."""
    if not (draft.config.snapshots.site_roots or draft.config.snapshots.site_partition):
        return
    record = draft.state.get_model(model_name).snapshots.get(snapshot.name, SnapshotRecord())
    sites = set(files.site_keys if files and files.site_keys else list_known_sites(draft)).difference(suspended_sites)
    if record.published_time == snapshot.time:
        sites.update(record.published_sites)
    if (record.published_time, set(record.published_sites)) != (snapshot.time, sites):
        draft.update_snapshot(
            model_name, snapshot.name, published_sites=tuple(sorted(sites)), published_time=snapshot.time
        )


def describe_site_loss(state: ClusterState, request: TrainingRequest) -> str | None:
    """Return why the suspended sites rule out the publication of `request`."""
    record = state.get_model(request.model).snapshots.get(request.snapshot.name)
    if not (request.publish and record and record.published_time == request.snapshot.time):
        return None
    if not (sites := [site for site in record.published_sites if site in state.suspended_sites]):
        return None
    return (
        f"snapshot {request.snapshot.name!r} was published with the rows of the sites {sites}, which are suspended; "
        "resume them, retrain a newer snapshot, or train a candidate (--no-publish) and promote it"
    )
