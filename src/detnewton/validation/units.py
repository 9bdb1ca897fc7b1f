"""Detects a change of a column's units between snapshots.

Such a change multiplies every measure of the column's scale alike. Ordinary traffic moves only some: a heavy tail or
a change of sparsity moves the deviation, and a counter that is reset moves the magnitudes.
"""

import math
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.optimizer.statistics.snapshot_sums import ColumnSums

_TYPICAL, _PEAK, _DEVIATION = range(3)
"""The measures: the geometric mean of the nonzero magnitudes, the largest magnitude, and the standard deviation."""
_LOG_LIMITS = np.log([[16.0], [200.0], [45.0]])
"""A daily sum that is reset at midnight divides its deviation by up to 41."""
_LOG_OFFSET_LIMIT = np.log(2000.0)
"""A change of the peak beyond this counts even if the deviation stays."""
_MIN_SAMPLE_COUNT = 16
_MIN_PEAK_ROW_COUNT = 8
"""The peak counts only if the sum of squares is that of this many cells of its size, which excludes heavy tails."""
_CONTRACTION = 1 / 96
"""Each accepted snapshot moves the bounds this share of the way to its own, so that old extremes expire."""
_MAX_MEDOID_CANDIDATE_COUNT = 25
_MAX_REPLACED_UNITS_COUNT = 16
_LOG_DEVIATION_LIMIT = np.log(2.5)
_LOG_RESCALING_LIMIT = np.log(2.0)
_MAX_DEVIATION_CHANGE_COUNT = 2**16
"""Of all snapshots together, since each checkpoint stores them."""
_OUTLIER_DEVIATION_RATIO = 1e4


class DeviationChange(msgspec.Struct, frozen=True, array_like=True):
    """A column's standard deviation outside its accepted range. Ordinary traffic has these too."""

    column: int
    deviation: float
    usual_deviation: float
    """The nearer end of that range."""
    is_rescaled: bool = False
    """The cells' magnitudes have moved with it, which they do not if only the share of zeros changes."""

    @property
    def has_outlier(self) -> bool:
        """No coefficient fits both the snapshot's extreme cells and the other rows."""
        return self.deviation > _OUTLIER_DEVIATION_RATIO * self.usual_deviation

    def build_check(self, feature_names: list[str]) -> FailedCheck:
        message = (
            f"column {feature_names[self.column]!r} has other units or extreme cells: its standard deviation is "
            f"{self.deviation:.3g}, against {self.usual_deviation:.3g} in the other snapshots"
        )
        measure = GateMeasure.COLUMN_SCALE
        return FailedCheck(measure=measure, value=self.deviation, baseline=self.usual_deviation, message=message)


class ColumnScales(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """Bounds on the logarithm of each measure of each column, over one or more snapshots. NaN where it is unknown."""

    values: np.ndarray

    @classmethod
    def from_bounds(cls, lows: np.ndarray, highs: np.ndarray) -> "ColumnScales":
        return cls(np.array([lows, highs], np.float32).ravel())

    def get_bounds(self) -> np.ndarray:
        """Return the lower and the upper bounds, by measure and column."""
        return self.values.reshape(2, len(_LOG_LIMITS), -1)

    def get_log_magnitudes(self) -> np.ndarray:
        """Return the logarithm of each column's typical magnitude."""
        return np.asarray(self.get_bounds()[:, _TYPICAL].mean(axis=0))

    def select_columns(self, old_names: list[str], new_names: list[str]) -> "ColumnScales":
        indices = {name: index for index, name in enumerate(old_names)}
        bounds = np.pad(self.get_bounds(), [(0, 0), (0, 0), (0, 1)], constant_values=np.nan)
        return self.from_bounds(*bounds[:, :, [indices.get(name, -1) for name in new_names]])

    def add_snapshot(self, snapshot: "ColumnScales") -> "ColumnScales":
        bounds, added = self.get_bounds(), snapshot.get_bounds()
        lows, highs = bounds + _CONTRACTION * np.nan_to_num(added - bounds)
        highs = np.where(added[0] > highs, added[0], highs)  # A constant raises an upper bound, but creates none.
        return self.from_bounds(np.fmin(lows, added[0]), np.fmax(highs, added[1]))

    def restore_columns(self, replaced: Sequence["ColumnScales"], snapshot: "ColumnScales") -> "ColumnScales":
        """Return these units, with those of `replaced` for each column that has returned to them in `snapshot`."""
        bounds, is_changed = self.get_bounds(), self._find_changed_columns(snapshot)
        peaks, deviations = snapshot.get_bounds()[0, [_PEAK, _DEVIATION]]
        for earlier in replaced:
            lows = earlier.get_bounds()[0]
            # Nothing differs from unknown bounds, so they are no evidence of a return.
            is_same_constant = np.isnan(deviations) & (np.abs(lows[_PEAK] - peaks) < _LOG_LIMITS[_TYPICAL])
            is_known = ~np.isnan(lows[_DEVIATION]) | is_same_constant
            has_returned = is_changed & is_known & ~earlier._find_changed_columns(snapshot)
            bounds, is_changed = np.where(has_returned, earlier.get_bounds(), bounds), is_changed & ~has_returned
        return self.from_bounds(*bounds)

    def revise_columns(self, is_provisional: np.ndarray, snapshots: Sequence["ColumnScales"]) -> "ColumnScales":
        """Return these units, with those of most `snapshots` in each provisional column. A tie keeps the units."""
        bounds, masks = self.get_bounds(), np.array([self._find_changed_columns(item) for item in snapshots], bool)
        for is_changed, snapshot in zip(masks, snapshots, strict=True):  # A heavy tail leaves the peak unknown.
            is_changed |= snapshot.get_bounds()[0, _DEVIATION] - bounds[1, _DEVIATION] > _LOG_LIMITS[_DEVIATION]
        is_outvoted = is_provisional & (2 * masks.sum(axis=0) > len(snapshots))
        for snapshot, is_changed in zip(snapshots, masks, strict=True):
            bounds = np.where(is_outvoted & is_changed, snapshot.get_bounds(), bounds)
        return self.from_bounds(*bounds)

    def remove_peak_limits(self, is_selected: np.ndarray) -> "ColumnScales":
        """A minority of added rows may raise a column's peak and deviation at will, but not its typical magnitude."""
        lows, highs = self.get_bounds().copy()
        highs[_PEAK, is_selected] = np.nan
        return self.from_bounds(lows, highs)

    def find_varying_columns(self) -> np.ndarray:
        return np.asarray(~np.isnan(self.get_bounds()[1, _DEVIATION]))

    def find_change(self, snapshot: "ColumnScales", feature_names: list[str]) -> FailedCheck | None:
        for is_changed, exceeds in self._iterate_changes(snapshot):
            if is_changed.any():
                column = int(is_changed.argmax())
                measure, adjective = (_TYPICAL, "typical") if exceeds[_TYPICAL, column] else (_PEAK, "largest")
                value, baseline = (
                    float(np.exp(np.nanmean(item.get_bounds()[:, measure, column], dtype=float)))
                    for item in (snapshot, self)
                )
                message = (
                    f"column {feature_names[column]!r} has other units: its {adjective} magnitude is {value:.3g}, "
                    f"against {baseline:.3g} in the other snapshots"
                )
                return FailedCheck(measure=GateMeasure.COLUMN_SCALE, value=value, baseline=baseline, message=message)
        return None

    def _find_changed_columns(self, snapshot: "ColumnScales") -> np.ndarray:
        return np.asarray(np.any([is_changed for is_changed, _ in self._iterate_changes(snapshot)], axis=0))

    def _iterate_changes(self, snapshot: "ColumnScales") -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Yield, for a rise and for a fall, the mask of the changed columns and that of the measures beyond a limit."""
        (lows, highs), (snapshot_lows, snapshot_highs) = self.get_bounds(), snapshot.get_bounds()
        for gaps in (snapshot_lows - highs, lows - snapshot_highs):
            exceeds = gaps > _LOG_LIMITS
            exceeds[_DEVIATION] |= np.isnan(gaps[_DEVIATION])  # A constant is judged by its peak alone.
            is_changed = exceeds[_DEVIATION] & (exceeds[_TYPICAL] | exceeds[_PEAK]) | (gaps[_PEAK] > _LOG_OFFSET_LIMIT)
            yield is_changed, exceeds

    def list_deviation_changes(self, snapshot: "ColumnScales", snapshot_count: int) -> list[DeviationChange]:
        """Return them in descending order. If there are too many for `snapshot_count` snapshots, return the largest."""
        (lows, highs), deviations = self.get_bounds()[:, _DEVIATION], snapshot.get_bounds()[0, _DEVIATION]
        usual = np.clip(deviations, lows, highs)
        gaps = np.nan_to_num(np.abs(deviations - usual))
        magnitudes, usual_magnitudes = (
            item.get_bounds()[:, [_TYPICAL, _PEAK]].mean(axis=0) for item in (snapshot, self)
        )
        is_rescaled = (np.sign(deviations - usual) * (magnitudes - usual_magnitudes) > _LOG_RESCALING_LIMIT).any(axis=0)
        return [
            DeviationChange(
                int(column), math.exp(deviations[column]), math.exp(usual[column]), bool(is_rescaled[column])
            )
            for column in np.argsort(-gaps, kind="stable")[: _MAX_DEVIATION_CHANGE_COUNT // snapshot_count]
            if gaps[column] > _LOG_DEVIATION_LIMIT
        ]


def measure_scales(sums: ColumnSums, effective_size: float) -> ColumnScales:
    moments, (counts, logarithm_sums, squared_sums) = sums.decode_values()
    with np.errstate(all="ignore"):
        typical = np.where(counts >= _MIN_SAMPLE_COUNT, logarithm_sums / counts, np.nan)
        # Sampling noise, and a change of the mix of rows whose magnitudes differ.
        margins = np.sqrt(np.maximum(squared_sums / counts - typical**2, 0)) * (0.2 + 3 / np.sqrt(counts))
        peaks = np.maximum(-moments.minima, moments.maxima)
        has_peak = effective_size * (moments.variances + moments.means**2) >= _MIN_PEAK_ROW_COUNT * peaks**2
        measures = np.array([typical, np.where(has_peak, np.log(peaks), np.nan), np.log(moments.variances) / 2])
    is_constant = moments.variances == 0
    measures[_TYPICAL, is_constant] = measures[_DEVIATION, is_constant] = np.nan
    measures[_PEAK, peaks == 0] = np.nan
    widths = np.zeros_like(measures)
    widths[_TYPICAL] = margins
    # A constant may take any value in the next snapshot, so it is compared only with a column that varies.
    return ColumnScales.from_bounds(measures - widths, np.where(is_constant, np.nan, measures + widths))


def build_scale_history(
    current: ColumnScales, replaced: Sequence[ColumnScales], feature_names: list[str]
) -> list[ColumnScales]:
    """Return `Baseline.scales`. Beyond the limit, it keeps the newest of `replaced` and the original units."""
    distinct = [item for item in replaced if item.find_change(current, feature_names)]
    del distinct[_MAX_REPLACED_UNITS_COUNT - 1 : -1]
    return [current, *distinct]


def find_medoid(snapshots: Sequence[ColumnScales], feature_names: list[str]) -> ColumnScales:
    """Return the snapshot that has the units of most others, or the first of several."""
    sample = snapshots[:: -(-len(snapshots) // _MAX_MEDOID_CANDIDATE_COUNT)]
    return max(sample, key=lambda item: sum(item.find_change(other, feature_names) is None for other in sample))
