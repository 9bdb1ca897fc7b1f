"""Snapshots whose data a retrain has refused. The model's later windows skip them until their files change."""

from collections.abc import Callable

from detnewton.formats.catalog import Catalog
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import GateMeasure, RetrainState
from detnewton.formats.settings import TrainingSettings
from detnewton.nodes.coordinator.records import ModelRecord, RetrainRecord, compute_content_digest
from detnewton.nodes.coordinator.snapshot_order import get_form

MAX_REFUSAL_COUNT = 50
"""For each model. The oldest refusal is dropped first."""


def compute_refusal_digest(content_digest: str, settings: TrainingSettings) -> str:
    """Files that are invalid under some settings may be valid under others."""
    return compute_digest(encode_value((content_digest, settings)))[:16]


def create_skip_cause_finder(model: ModelRecord, settings: TrainingSettings) -> Callable[[Catalog], str | None]:
    digests = set(model.refusal_digests.values())

    def find_skip_cause(catalog: Catalog) -> str | None:
        digest = compute_refusal_digest(compute_content_digest([], catalog.digest), settings)
        return "its own retrain was rejected, or failed on invalid data" if digest in digests else None

    return find_skip_cause


def update_refusals(model: ModelRecord, finished: RetrainRecord) -> None:
    if finished.state == RetrainState.PUBLISHED:
        model.refusal_digests.pop(finished.snapshot, None)
    elif finished.publish and finished.settings and _is_snapshot_refused(finished):
        model.refusal_digests[finished.snapshot] = compute_refusal_digest(finished.content_digest, finished.settings)
        model.refusal_digests = dict(list(model.refusal_digests.items())[-MAX_REFUSAL_COUNT:])


def _is_snapshot_refused(finished: RetrainRecord) -> bool:
    """Return whether the cause lies in the retrain's newest snapshot, and not in older ones."""
    if finished.state == RetrainState.REJECTED and finished.gate:
        return any(check.measure is not GateMeasure.EXPECTED_LOG_LOSS for check in finished.gate.failed_checks)
    # The name of an older snapshot's shard or file starts with that snapshot's.
    depth, form = finished.snapshot.count("/") + 1, get_form(finished.snapshot)
    prefixes = ("/".join(name.split("/")[:depth]) for name in finished.shard_errors)
    return finished.is_input_error and {get_form(prefix) for prefix in prefixes} != {form}
