"""The reports of `evaluate --by` and `--baseline`, from the scored rows."""

import math
from collections.abc import Iterator
from functools import partial

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType

from detnewton.evaluation.scored_rows import ScoredRows
from detnewton.formats.reports import Evaluation, Metrics
from detnewton.numerics.grouped_metrics import MAX_GROUPED_BIN_COUNT, GroupedMetrics, GroupedRows
from detnewton.numerics.margin_histogram import MAX_BIN_COUNT


class MetricDifference(msgspec.Struct, frozen=True):
    """The model's metric minus the baseline's."""

    estimate: float
    interval: tuple[float, float] | None
    """Has the confidence `CONFIDENCE_LEVEL`. None if a class has too few rows, or a segment has no differing row."""


class EvaluationReport(Evaluation, frozen=True, kw_only=True):
    """Of all rows, or of one of their `segments`."""

    values: dict[str, str | None] | UnsetType = UNSET
    """A segment's value of each column."""
    baseline: Metrics | UnsetType = UNSET
    difference: dict[str, MetricDifference | None] | UnsetType = UNSET
    """By field of `Metrics`."""
    segments: "list[EvaluationReport] | UnsetType" = UNSET
    """Those with a positive sample weight, by descending row count."""


def compare_all_rows(rows: ScoredRows) -> dict[str, MetricDifference | None]:
    metrics = GroupedMetrics(partial(_read_groups, rows, None), 1, rows.model_count)
    return next(_build_differences(metrics, is_segment=False))


def evaluate_segments(rows: ScoredRows, values: list[dict[str, str | None]]) -> list[EvaluationReport]:
    """`values` has an item for each segment index."""
    row_counts, reports = np.zeros(len(values), np.int64), []
    for block in rows.read_blocks():
        row_counts += np.bincount(block["segment"], minlength=len(values))
    for batch in _divide_segments(row_counts):
        metrics = GroupedMetrics(partial(_read_groups, rows, batch), len(batch), rows.model_count)
        differences = list(_build_differences(metrics, is_segment=True)) if rows.model_count > 1 else None
        for index, (model, *baseline) in enumerate(metrics.values.transpose(2, 0, 1).tolist()):
            if not math.isnan(click_rate := metrics.click_rates.item(index)):
                report = EvaluationReport(
                    **msgspec.structs.asdict(_build_metrics(model)),
                    row_count=row_counts.item(batch[index]),
                    click_rate=click_rate,
                    values=values[batch[index]],
                    baseline=_build_metrics(baseline[0]) if baseline else UNSET,
                    difference=differences[index] if differences else UNSET,
                )
                reports.append(((-report.row_count, *(text or "" for text in values[batch[index]].values())), report))
    return [report for _, report in sorted(reports, key=lambda item: item[0])]


def _divide_segments(row_counts: np.ndarray) -> Iterator[range]:
    """Yield ranges of segments that have at most `MAX_GROUPED_BIN_COUNT` bins together."""
    bounds, start = np.append(0, np.minimum(row_counts, MAX_BIN_COUNT).cumsum()), 0
    while start < len(row_counts):
        stop = int(bounds.searchsorted(bounds[start] + MAX_GROUPED_BIN_COUNT, "right")) - 1
        yield range(start, stop)
        start = stop


def _read_groups(rows: ScoredRows, segments: range | None) -> Iterator[GroupedRows]:
    """Each of `segments` is a group. With None, all rows are one."""
    for block in rows.read_blocks():
        if segments is None:
            groups = np.zeros(len(block), np.intp)
        else:
            block = block.compress((block["segment"] >= segments.start) & (block["segment"] < segments.stop))
            groups = block["segment"].astype(np.intp) - segments.start
        yield GroupedRows(groups, *(block[name].T.copy() for name in ("label", "weight", "margins", "bins")))


def _build_metrics(values: list[float]) -> Metrics:
    entropy, calibration, auc = (None if math.isnan(value) else value for value in values[1:])
    return Metrics(log_loss=values[0], normalized_entropy=entropy, calibration=calibration, auc=auc)


def _build_differences(metrics: GroupedMetrics, *, is_segment: bool) -> Iterator[dict[str, MetricDifference | None]]:
    estimates, half_widths = metrics.values[0] - metrics.values[1], metrics.compute_half_widths()
    if is_segment:  # It may by chance lack the rare rows on which the models differ, and their effect is unknown.
        half_widths[:, half_widths[0] == 0] = np.nan
    for group in zip(estimates.T.tolist(), half_widths.T.tolist(), strict=True):
        yield dict(zip(Metrics.__struct_fields__, map(_build_difference, *group), strict=True))


def _build_difference(estimate: float, half_width: float) -> MetricDifference | None:
    interval = None if math.isnan(half_width) else (estimate - half_width, estimate + half_width)
    return None if math.isnan(estimate) else MetricDifference(estimate, interval)
