"""Reads the release gate's inputs for a retrain."""

from detnewton.config.deployment import DeploymentConfig
from detnewton.formats.reports import FailedCheck
from detnewton.legacy.gate_baseline import read_checkpoint_baseline
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.version_log import ResumeState, VersionLog
from detnewton.validation.baseline import Baseline, add_snapshot_names, build_unknown_baseline
from detnewton.validation.review import ReviewContext


async def read_review_context(
    log: VersionLog, config: DeploymentConfig, model_name: str, resume: ResumeState, failed_check: FailedCheck | None
) -> ReviewContext:
    """The baseline is that of `resume.published_model`, and never another version's."""
    baseline = Baseline()
    if model := resume.published_model:
        entry = log.get_channel(Channel.PUBLISHED, model_name)
        if entry is None or entry.version != model.version:
            entry = await log.read_version(model.version)
        assert entry is not None, f"published version {model.version} has no entry"
        stored = Baseline.decode_blob(entry.baseline) if entry.baseline else await read_checkpoint_baseline(log, entry)
        baseline = add_snapshot_names(stored or build_unknown_baseline(model), model)
    return ReviewContext(
        baseline=baseline,
        configured_sites=sorted({*config.snapshots.site_roots, *(relay.site for relay in config.relays)}),
        failed_check=failed_check,
        is_independent=config.snapshots.independent_windows,
    )
