"""The plot of `detnewton backtest`. It needs the `plot` extra."""

import io
import math

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

from detnewton.cli.output import escape_line
from detnewton.cluster.backtest import BacktestReport

_TITLES = {
    "log_loss": "Log-loss",
    "normalized_entropy": "Normalized entropy",
    "calibration": "Calibration (predicted / actual clicks)",
    "auc": "AUC",
}
_MAX_LABEL_COUNT = 12
_MAX_LABEL_LENGTH = 40


def render_plot(report: BacktestReport, image_format: str) -> bytes:
    """Return an image with each metric by snapshot, and the calibration curve."""
    with rc_context({"text.parse_math": False, "axes.grid": True, "grid.alpha": 0.3, "axes.titlelocation": "left"}):
        figure = Figure(figsize=(14, 8), layout="constrained")
        panels = figure.subplot_mosaic([[name, "curve"] for name in _TITLES], width_ratios=[4, 3])
        figure.suptitle(f"Each snapshot scored by the preceding model: {report.overall.row_count:,} rows")
        indices = range(0, len(report.steps), math.ceil(len(report.steps) / _MAX_LABEL_COUNT))
        for name in _TITLES:
            _draw_metric(panels[name], report, name)
            panels[name].set_xticks(indices, [""] * len(indices))
        labels = [escape_line(report.steps[index].snapshot)[-_MAX_LABEL_LENGTH:] for index in indices]
        panels["auc"].set_xticks(indices, labels, rotation=30, horizontalalignment="right", fontsize="small")
        _draw_calibration_curve(panels["curve"], report)
        handles, labels = panels["auc"].get_legend_handles_labels()
        entries = dict(zip(labels, handles, strict=True))
        figure.legend(entries.values(), entries.keys(), loc="outside lower left", ncols=len(entries), frameon=False)
        figure.savefig(output := io.BytesIO(), format=image_format)
    return output.getvalue()


def _draw_metric(axes: Axes, report: BacktestReport, name: str) -> None:
    values = [getattr(step.evaluation, name, None) for step in report.steps]
    axes.plot([math.nan if value is None else value for value in values], ".-", label="one snapshot")
    if (overall := getattr(report.overall, name)) is not None:
        axes.axhline(overall, color="C1", linestyle="--", label="all snapshots")
    for index, step in enumerate(report.steps):
        if step.version is None or step.is_rejected:
            axes.axvline(index, color="C3", linestyle=":", label="its own retrain failed or was rejected")
    axes.set(title=_TITLES[name], xlim=(-0.5, len(values) - 0.5))
    axes.ticklabel_format(axis="y", useOffset=False)


def _draw_calibration_curve(axes: Axes, report: BacktestReport) -> None:
    bins = [item for step in report.steps if step.evaluation for item in step.evaluation.calibration_bins]
    predicted, actual = [item.predicted_rate for item in bins], [item.click_rate for item in bins]
    axes.scatter(predicted, actual, 10, alpha=0.35, linewidths=0, label="a tenth of one snapshot")
    curve = [(item.predicted_rate, item.click_rate) for item in report.calibration_bins]
    axes.plot(*zip(*curve, strict=True), "o-", color="C1", label="a tenth of all snapshots")
    rates = [rate for rate in (*predicted, *actual) if rate > 0] or [1.0]
    limits = min(rates) / 1.2, max(rates) * 1.2
    if without_clicks := [item.predicted_rate for item in bins if item.click_rate == 0]:
        lower_edge = [limits[0]] * len(without_clicks)
        axes.scatter(without_clicks, lower_edge, 20, "C0", marker="v", clip_on=False, label="a tenth without clicks")
    axes.plot(limits, limits, color="gray", linewidth=1, zorder=0, label="perfect calibration")
    axes.loglog(nonpositive="mask")
    axes.set(title="Calibration curve", xlabel="predicted click rate", ylabel="actual click rate")
    axes.set(xlim=limits, ylim=limits, aspect="equal")
    for axis in axes.xaxis, axes.yaxis:
        axis.set_major_locator(LogLocator(subs=(1, 2, 5) if limits[1] < 1e4 * limits[0] else (1,)))
        axis.set_major_formatter(StrMethodFormatter("{x:g}"))
        axis.set_minor_formatter(NullFormatter())
    axes.legend(loc="upper left")
