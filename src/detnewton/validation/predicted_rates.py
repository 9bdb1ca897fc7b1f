"""The click rates that the model in service predicts, as far as they may excuse a change of the actual rates."""

from statistics import fmean

from detnewton.formats.gate_baseline import remove_sampling
from detnewton.formats.settings import TrainingSettings
from detnewton.optimizer.statistics.snapshot_sums import ScoreSums
from detnewton.validation.review import Review


def predict_click_rates(
    scores: dict[str | None, ScoreSums], review: Review, settings: TrainingSettings
) -> dict[str | None, float]:
    """Return `Observation.predicted_rates`."""
    if review.input_change.absent_columns:  # Their means predict too few clicks, which would excuse missing ones.
        return {}
    return {site: min(1.0, _predict_click_rate(item, review, settings)) for site, item in scores.items()}


def _predict_click_rate(scores: ScoreSums, review: Review, settings: TrainingSettings) -> float:
    exact_rate, change, traffic = float(scores.get_statistics()[-1, 2]), review.input_change, review.baseline.traffic
    if scores.segments is None or not (change.adds_offset or change.omitted_columns):
        return exact_rate
    weight, click_weight, _, residual = scores.segments.get_values()[0].tolist()
    if weight <= 0:
        return exact_rate
    # Without `ServedModel.corrections`: the training means replace the omitted columns, and a new offset applies.
    uncorrected_rate: float = max(0.0, (click_weight + residual) / weight)
    explains_rise = exact_rate < settings.gate_min_click_ratio * uncorrected_rate < click_weight / weight
    if change.adds_offset and explains_rise:
        return uncorrected_rate
    if not (change.omitted_columns and traffic):
        return exact_rate
    # No check examines an omitted column, so a change is excused only as far as both rates predict it.
    low, high = sorted([exact_rate, uncorrected_rate])
    is_fall = remove_sampling(click_weight / weight, settings.negative_sampling_rate) < fmean(traffic[-1].click_rate)
    return high if is_fall else low
