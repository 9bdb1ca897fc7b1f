"""Suspending a site, whose files no retrain then reads or counts, and resuming it. Only an operator does either."""

from detnewton.api import ErrorCode
from detnewton.control.attempts import SUSPENSION_CHANGE, apply_listing
from detnewton.control.commands import SetSiteSuspension
from detnewton.control.draft import StateDraft, is_confirmed_since
from detnewton.control.errors import ApiError
from detnewton.control.outcomes import restore_result
from detnewton.control.site_rows import list_known_sites
from detnewton.control.state import Origin
from detnewton.validation.snapshot_statistics import build_absence_prefix


def set_site_suspension(draft: StateDraft, command: SetSiteSuspension) -> None:
    state, site = draft.state, command.site
    change_revision = state.site_revisions.get(site, 0)
    if command.is_suspended == (site in state.suspended_sites):
        if not change_revision:
            _check_site(draft, site)
        if not is_confirmed_since(command.revision, change_revision):
            draft.update_cluster(site_revisions=state.site_revisions | {site: draft.advance_revision()})
        return
    sites = tuple(sorted({site}.symmetric_difference(state.suspended_sites)))
    if command.is_suspended:
        _check_site(draft, site)
        if list_known_sites(draft).issubset(sites):
            raise ApiError(ErrorCode.CONFLICT, f"site {site!r} is the last one that is not suspended")
        _discard_absence_verdicts(draft, site)
    draft.update_cluster(suspended_sites=sites, site_revisions=state.site_revisions | {site: draft.advance_revision()})
    for retrain in state.list_unfinished():
        if retrain.attempt.origin is Origin.RETURNED_DATA:
            restore_result(draft, retrain)
        elif retrain.is_runnable:
            apply_listing(draft, retrain, SUSPENSION_CHANGE)


def _discard_absence_verdicts(draft: StateDraft, site: str) -> None:
    """A snapshot without files of `site` keeps its key during the suspension, so its verdict would still apply."""
    for model_name, model in draft.state.models.items():
        for name, record in model.snapshots.items():
            if record.verdict and build_absence_prefix(site) in record.verdict.cause:
                draft.update_snapshot(model_name, name, verdict=None)


def _check_site(draft: StateDraft, site: str) -> None:
    if not (draft.config.snapshots.site_roots or draft.config.snapshots.site_partition):
        message = "no file belongs to a site, because neither snapshots.site_roots nor snapshots.site_partition is set"
        raise ApiError(ErrorCode.CONFLICT, message)
    if site not in (known_sites := list_known_sites(draft)):
        raise ApiError(ErrorCode.NOT_FOUND, f"site {site[:64]!r} is not one of {sorted(known_sites)}")
