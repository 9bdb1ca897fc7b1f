"""Continues a submission without the older snapshots that its retrain has found unfit."""

import logging

from msgspec.structs import replace

from detnewton.nodes.coordinator.operations import replace_retrain
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.sampling_rates import (
    collect_sampling_rates,
    compress_other_forms,
    compress_sampling_rates,
    decode_published_rates,
    expand_published_rates,
    find_rate_conflicts,
    read_other_published_rates,
)
from detnewton.nodes.coordinator.snapshots import compute_snapshots_digest
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.verdicts import add_verdicts
from detnewton.nodes.coordinator.window import WindowListing, compute_window_change_digest, select_snapshot_ages
from detnewton.storage.archive.log import ResumeState
from detnewton.verdicts.ledger import UnfitSnapshotsError, Verdict, compute_settings_digest, compute_snapshot_key

logger = logging.getLogger(__name__)


def build_damage_error(
    listing: WindowListing, causes: dict[str, str], is_permanent: bool = False
) -> UnfitSnapshotsError:
    """`causes` are those of the older snapshots of `listing` that cannot be used under its settings.

    A verdict's key covers neither the workers, nor their copies, nor the newest snapshot's columns and vector lengths.
    A cause may depend on any of those, so by default it holds only for this submission.
    """
    settings, catalogs = listing.spec.settings, {item.catalog.snapshot: item.catalog for item in listing.snapshots}
    digest = compute_settings_digest(settings)
    keys = {name: compute_snapshot_key(catalogs[name], settings) for name in causes}
    verdicts = {name: Verdict(key, causes[name], settings_digest=digest) for name, key in keys.items()}
    return UnfitSnapshotsError(verdicts, is_permanent)


async def check_sampling_rates(term: LeaderTerm, listing: WindowListing, resume: ResumeState) -> dict[str, float]:
    """Return the next `Baseline.sampling_rates`, or raise `UnfitSnapshotsError` for the snapshots of another rate."""
    spec, names = listing.spec, [item.catalog.snapshot for item in listing.snapshots[1:]]
    arguments = spec, resume.published_model, resume.previous_checkpoint
    own_model = term.queue.control.get_model(spec.model)
    own_rates = collect_sampling_rates(*arguments, [], {spec.model: own_model})
    other_rates = {} if own_rates.keys() >= set(names) else await read_other_published_rates(term.log, spec)
    rates = collect_sampling_rates(*arguments, term.queue.list_unfinished(), term.queue.control.models, other_rates)
    published_rates = decode_published_rates(resume.published_model, resume.previous_checkpoint)
    if (causes := find_rate_conflicts(spec, names, rates)) and not own_rates.keys() >= causes.keys():
        # A checkpoint has only the ends of each run, so the version log may show more rates than `stated_rates` keeps.
        for source, item in other_rates.items():
            other_rates[source] = await expand_published_rates(term.publications, source[0], item, names[-1])
        expanded = await expand_published_rates(term.publications, spec.model, published_rates, names[-1])
        models = term.queue.control.models | {
            spec.model: replace(own_model, stated_rates=expanded | own_model.stated_rates)
        }
        rates = collect_sampling_rates(*arguments, term.queue.list_unfinished(), models, other_rates)
        causes = find_rate_conflicts(spec, names, rates)
    if causes:
        raise build_damage_error(listing, causes, is_permanent=True)
    other_forms = compress_other_forms(published_rates | own_model.stated_rates, spec.snapshot)
    return other_forms | compress_sampling_rates(own_rates)  # Another model's would count as stated by this one.


async def skip_unfit_snapshots(
    term: LeaderTerm,
    record: RetrainRecord,
    retrain: RetrainInput,
    listing: WindowListing,
    error: UnfitSnapshotsError,
    failures: dict[str, Verdict],
) -> None:
    """Save the verdicts, and replace the active retrain `record` by one of the remaining snapshots of `listing`.

    Only one of `failures`, whose own retrain has failed too, is replaced by the next older snapshot. Any other shortens
    the window, so nothing is listed or loaded.
    """
    new_verdicts = {name: item for name, item in error.verdicts.items() if name not in failures}
    repeated = {
        name: replace(failures[name], cause=item.cause) for name, item in error.verdicts.items() if name in failures
    }
    for snapshot, verdict in error.verdicts.items():
        logger.warning("snapshot skipped", extra={"retrain": record.id, "snapshot": snapshot, "reason": verdict.cause})
    if error.is_permanent and record.publish:
        async with term.lock_queue() as queue:
            if term.is_active(record):
                add_verdicts(queue.control, record.model, new_verdicts)
                await term.save_changes()
    indices = [index for index, item in enumerate(listing.snapshots) if item.catalog.snapshot not in error.verdicts]
    older = [listing.snapshots[index].identity for index in indices[1:]]
    ages = select_snapshot_ages([listing.ages[index] for index in indices], listing.spec.settings.half_life)
    successor = replace(
        retrain,
        snapshot_key=compute_snapshot_key(listing.snapshots[0].catalog, listing.spec.settings),
        spec=replace(listing.spec, window_digest=compute_snapshots_digest(older) if older else "", snapshot_ages=ages),
        change_digest=compute_window_change_digest(listing.snapshots[index] for index in indices),
        verdicts=retrain.verdicts | new_verdicts | repeated,
        skipped_snapshots=retrain.skipped_snapshots | {name: item.cause for name, item in error.verdicts.items()},
        failed_check=retrain.failed_check or error.failed_check,
    )
    await replace_retrain(term, record, successor)
