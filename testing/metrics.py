"""Independent metrics, from scikit-learn."""

import numpy as np
from sklearn.metrics import log_loss, roc_auc_score


def compute_expected_metrics(labels, probabilities, weights=None):
    """Return the fields of `evaluate --json`."""
    click_rate, loss = np.average(labels, weights=weights), log_loss(labels, probabilities, sample_weight=weights)
    return {
        "row_count": len(labels),
        "click_rate": click_rate,
        "log_loss": loss,
        "normalized_entropy": loss / log_loss(labels, np.full(len(labels), click_rate), sample_weight=weights),
        "calibration": np.average(probabilities, weights=weights) / click_rate,
        "auc": roc_auc_score(labels, probabilities, sample_weight=weights),
    }
