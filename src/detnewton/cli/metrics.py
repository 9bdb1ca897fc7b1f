"""Metrics as text."""

from detnewton.formats.reports import Evaluation, Metrics

METRIC_NAMES = ("log-loss", "normalized entropy", "calibration", "AUC")
EVALUATION_HEADER = ("rows", "click rate", *METRIC_NAMES)


def format_metrics(metrics: Metrics | None) -> list[str]:
    """Return the values of `METRIC_NAMES`. An undefined one is `-`."""
    if metrics is None:
        return ["-"] * len(METRIC_NAMES)
    values = (metrics.log_loss, "#.7g"), (metrics.normalized_entropy, ".6f"), (metrics.calibration, ".4f")
    return ["-" if value is None else format(value, spec) for value, spec in (*values, (metrics.auc, ".4f"))]


def describe_evaluation(evaluation: Evaluation, row_description: str = "rows") -> str:
    metrics = ", ".join(map(" ".join, zip(METRIC_NAMES, format_metrics(evaluation), strict=True)))
    return f"{evaluation.row_count} {row_description}, click rate {evaluation.click_rate:.4g}: {metrics}"


def format_evaluation(evaluation: Evaluation | None) -> list[str]:
    """Return the values of `EVALUATION_HEADER`."""
    sizes = [str(evaluation.row_count), f"{evaluation.click_rate:.4g}"] if evaluation else ["-", "-"]
    return [*sizes, *format_metrics(evaluation)]
