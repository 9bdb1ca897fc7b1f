"""Reads the release gate's inputs for a retrain."""

from detnewton.config.deployment import DeploymentConfig
from detnewton.formats.reports import FailedCheck
from detnewton.nodes.coordinator.withdrawn_snapshots import list_withdrawn_snapshots
from detnewton.storage.archive.log import ResumeState, VersionLog
from detnewton.verdicts.review import ReviewContext


async def read_review_context(
    log: VersionLog, config: DeploymentConfig, model_name: str, resume: ResumeState, failed_check: FailedCheck | None
) -> ReviewContext:
    """The head of `log` must be the one from which `resume` was loaded."""
    return ReviewContext(
        configured_sites=sorted({*config.snapshots.site_roots, *(relay.site for relay in config.relays)}),
        withdrawn_snapshots=await list_withdrawn_snapshots(log, model_name, resume),
        first_version=await log.get_next_version(),
        served_row_count=resume.published_model.row_count if resume.published_model else None,
        failed_check=failed_check,
        is_independent=config.snapshots.independent_windows,
    )
