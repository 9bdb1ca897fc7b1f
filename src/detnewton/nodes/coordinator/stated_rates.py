"""The sampling rate that was last stated for each recent snapshot. It outlasts the records of the retrains.

A model's next publication copies its rates into its checkpoint, which keeps the older ones.
"""

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.records import ControlState, RetrainRecord, Sampling

MAX_MODEL_RATE_COUNT = 100
MAX_TOTAL_RATE_COUNT = 2000
"""Beyond it, the model that has the most loses its oldest."""


def store_finished_rate(control: ControlState, finished: RetrainRecord) -> None:
    """A candidate is an experiment, and a request that failed before its first round may be a mistake."""
    if finished.superseding_snapshot == finished.snapshot:
        return  # A later request has stated the snapshot's rate.
    if finished.cancelled_revision and finished.snapshot in control.get_model(finished.model).stated_rates:
        return
    is_trained = finished.round_count > 0 or finished.superseding_snapshot is not None
    if finished.state == RetrainState.PUBLISHED or (finished.publish and is_trained):
        store_rate(control, finished)


def store_rate(control: ControlState, record: RetrainRecord) -> None:
    """If the record has no rate, as `Publication.sampling` describes, that of its published checkpoint applies."""
    store_sampling(control, record.model, record.snapshot, record.get_sampling())


def store_sampling(control: ControlState, model_name: str, snapshot: str, sampling: Sampling | None) -> None:
    model = control.ensure_model(model_name)
    model.stated_rates.pop(snapshot, None)
    if sampling:
        model.stated_rates[snapshot], model.rate_columns = sampling.rate, sampling.columns
    all_rates = [item.stated_rates for item in control.models.values()]
    if (
        len(largest := max(all_rates, key=len)) > MAX_MODEL_RATE_COUNT
        or sum(map(len, all_rates)) > MAX_TOTAL_RATE_COUNT
    ):
        del largest[next(iter(largest))]
