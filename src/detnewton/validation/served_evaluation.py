"""The report on the model in service, from its sums over the newest snapshot."""

import msgspec
import numpy as np

from detnewton.formats.metrics import build_calibration_bins, compute_metrics
from detnewton.formats.reports import ServedEvaluation
from detnewton.validation.review import Review


def evaluate_served_model(review: Review, is_in_sample: bool) -> ServedEvaluation | None:
    """Return None if no round has scored a model in service, or if a part of its margin is unknown."""
    if review.input_change.has_unknown_mean or review.input_change.lacks_coefficients:
        return None
    if (sums := review.served_sums) is None or review.served_version is None:
        return None
    histograms = sums.histograms.reshape(3, -1).astype(np.float64)
    non_clicks, clicks, predicted_clicks = histograms / histograms[:2].sum()
    metrics = compute_metrics(np.hstack([sums.row_count, sums.log_loss, sums.predicted_rate, non_clicks, clicks]))
    return ServedEvaluation(
        **msgspec.structs.asdict(metrics),
        row_count=sums.row_count,
        click_rate=float(clicks.sum()),
        version=review.served_version,
        snapshot=review.snapshots[0],
        weight_sum=sums.weight_sum,
        is_in_sample=is_in_sample,
        is_estimate=sums.is_estimate,
        calibration_bins=build_calibration_bins(
            *sums.weight_sum * np.array([non_clicks + clicks, predicted_clicks, clicks])
        ),
    )
