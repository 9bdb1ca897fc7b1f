"""A backtest: a chain of candidates, each of which scores its predecessor while it loads.

See journal/decisions/backtest.md.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
import numpy as np

from detnewton.api import RetrainStatus
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.metrics import build_calibration_bins, compute_metrics
from detnewton.formats.reports import CalibrationBin, Evaluation, RetrainState, ServedEvaluation

NO_BASELINE_VERSION = 0


class BacktestStep(msgspec.Struct, frozen=True, kw_only=True):
    """One snapshot. `scored_snapshot` and `evaluation` describe the earlier model, and the rest its own candidate."""

    snapshot: str
    scored_snapshot: str | None = None
    """The newest snapshot that the scored model was trained on."""
    evaluation: ServedEvaluation | None = None
    version: int | None = None
    """None unless the candidate has converged."""
    is_rejected: bool = False
    """By the release gate. The next snapshot is then scored with the earlier model, as after a failure."""
    reason: str
    round_count: int = 0
    coverage: float | None = None
    suspended_sites: list[str] = []
    """Neither `coverage` nor `evaluation` counts their rows."""


class BacktestReport(msgspec.Struct, frozen=True):
    steps: list[BacktestStep]
    overall: Evaluation
    """Of all scored rows. `auc` is the snapshots' mean, by sample weight."""
    calibration_bins: list[CalibrationBin]


def train_chain(snapshots: Iterable[str], run_candidate: Callable[[str, int], RetrainStatus]) -> Iterator[BacktestStep]:
    """`run_candidate` takes a snapshot and a `baseline_version`. Only the first candidate's failure is raised."""
    baseline_version, baseline_snapshot = NO_BASELINE_VERSION, None
    for snapshot in snapshots:
        try:
            status = run_candidate(snapshot, baseline_version)
        except InputError as error:
            if baseline_snapshot is None:
                raise
            yield BacktestStep(snapshot=snapshot, reason=str(error))
            continue
        version = status.version if status.state is not RetrainState.FAILED else None
        if version is None and baseline_snapshot is None:
            raise (InputError if status.is_input_error else DetnewtonError)(f"{snapshot}: {status.reason}")
        is_rejected = bool(status.gate and status.gate.violations)
        yield BacktestStep(
            snapshot=snapshot,
            scored_snapshot=baseline_snapshot if status.served_evaluation else None,
            evaluation=status.served_evaluation,
            version=version,
            is_rejected=is_rejected,
            reason=status.reason,
            round_count=status.round_count,
            coverage=status.rounds[-1].coverage if status.rounds else None,
            suspended_sites=status.suspended_sites,
        )
        if version is not None and not is_rejected:
            baseline_version, baseline_snapshot = version, snapshot


def build_report(steps: Sequence[BacktestStep]) -> BacktestReport:
    evaluations = [step.evaluation for step in steps if step.evaluation]
    if not evaluations:
        raise DetnewtonError(f"no snapshot was scored; {steps[-1].snapshot}: {steps[-1].reason}")
    weights, row_count = np.array([item.weight_sum for item in evaluations]), sum(e.row_count for e in evaluations)
    items = sorted((item for e in evaluations for item in e.calibration_bins), key=lambda item: item.predicted_rate)
    bin_sums = np.transpose([item.weight_sum * np.array([1, item.predicted_rate, item.click_rate]) for item in items])
    loss, non_clicks, clicks = weights @ [(e.log_loss, 1 - e.click_rate, e.click_rate) for e in evaluations]
    metrics = compute_metrics(np.array([row_count, loss, bin_sums[1].sum(), non_clicks, clicks]))
    aucs = np.array([(item.auc, item.weight_sum) for item in evaluations if item.auc is not None])
    auc = float(np.average(aucs[:, 0], weights=aucs[:, 1])) if len(aucs) else None
    overall = Evaluation.from_metrics(
        msgspec.structs.replace(metrics, auc=auc), row_count, float(clicks / weights.sum())
    )
    return BacktestReport(list(steps), overall, build_calibration_bins(*bin_sums))
