"""The summary of one chunk: which rows its two samples keep, and what the other rows can contribute at most."""

import copy
import itertools
import math
from typing import NamedTuple

import numpy as np

from detnewton.numerics.hessian import compute_curvatures
from detnewton.numerics.metrics import split_by_class
from detnewton.numerics.split_rows import RowSlice, Section, SplitRows
from detnewton.numerics.whitening import MAX_LEVERAGE
from detnewton.optimizer.statistics.snapshot_sums import sample_columns
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.sample import SampleSlice, expand_held_out_weights, sum_uncertain_hessian
from detnewton.optimizer.task import ClassField

MAX_SHARE = 0.5
"""Of a chunk's rows, in both samples together."""
_CURVATURE_FLOOR = 0.25
"""Over the mean curvature. It is added to each row's, which can grow by any factor when the point moves."""
_CLASS_SHARE = 1 / 8
"""Of a sample, drawn from each label regardless of leverage. The release gate's evidence is the rarer one's rows."""
_BUCKETS_PER_OCTAVE = 2
_ROW_OVERHEAD_BYTES = 40
"""A sampled row's weight, offset and rate, and its margins at the anchor and at four more points."""
_MAX_SECOND_ORDER_DIMENSION = 128
"""Beyond it, the Hessian of every row would take longer than reading the rows."""
_MAX_MATRIX_SHARE = 0.25
"""Of a summary's memory, for the two matrices of a second-order one."""
_serial_numbers = itertools.count()


class RowLimits(NamedTuple):
    """Upper bounds over the rows of which the sample is uncertain, with weights divided by their probabilities."""

    slope: float
    """Of the part of a row's gradient that is sampled, along a step of length 1."""
    curvature: float
    """Along such a step."""
    leverage: float


class _Envelope(NamedTuple):
    """The extremes of all training rows, sampled or not, by bucket of leverage. They are for a share of 1."""

    leverages: np.ndarray
    min_rates: np.ndarray
    influences: np.ndarray
    """Weight times leverage, over the rate."""
    curved_influences: np.ndarray
    """The same times the curvature at the anchor."""


class SummarizedRows(SplitRows):
    """It stands for a chunk in every round. `slices` is the fit sample; only the check uses `check_slice`."""

    def __init__(self, rows: SplitRows, anchor: Anchor, share: float, generator: np.random.Generator) -> None:
        """The samples together keep about `share` of `rows`."""
        vars(self).update(vars(rows), _moments=rows.moments, stored=None, _blocks=[])
        self.anchor, self.share, self.serial_number = anchor, share, next(_serial_numbers)
        self._row_byte_count = rows.byte_count
        self.column_sample = sample_columns(rows)
        blocks = [part.block for part in rows.slices]
        weights = np.concatenate([block.weights for block in blocks])
        margins = np.concatenate([part.evaluate_points([anchor.point])[0].margins for part in rows.slices])
        curvatures, is_trained = compute_curvatures(margins, np.ones(len(weights))), weights > 0
        leverages = np.concatenate([anchor.get_whitening(b).compute_leverages(b) for b in blocks])[is_trained]
        weights, curvatures = weights[is_trained], curvatures[is_trained]
        scores = (
            weights / weights.max(initial=0.0) * (curvatures + _CURVATURE_FLOOR * anchor.mean_curvature) * leverages
        )
        labels = np.concatenate([block.labels for block in blocks])
        is_held_out = np.concatenate(list(map(expand_held_out_weights, blocks))) > 0
        rates = np.zeros(len(labels))
        # The rows without weight, such as those that `where` omits, leave their memory to the others.
        used_share = share * sum(block.row_count for block in blocks) / max((is_trained | is_held_out).sum(), 1)
        base_share = min(used_share, max(share, MAX_SHARE))  # Beyond it the rates are scaled, which thinning reverses.
        rates[is_held_out] = _choose_rates(np.ones(is_held_out.sum()), labels[is_held_out], base_share / 2)
        rates[is_trained] = _choose_rates(scores, labels[is_trained], base_share / 2)
        rates *= used_share / base_share
        self.class_sums = sum_classes(rows, np.where(is_trained, rates, np.inf))
        self._envelope = _build_envelope(weights, curvatures, leverages, rates[is_trained] / share)
        bounds = np.cumsum([len(block.weights) for block in blocks])
        self._draw_samples([rows.slices] * 2, [np.split(rates.astype(np.float32), bounds[:-1])] * 2, generator)

    def thin_samples(self, share: float, generator: np.random.Generator) -> "SummarizedRows":
        """Return a summary at the same anchor whose rates are lower in proportion to `share`."""
        thinned, parts = copy.copy(self), [self.slices[0], self.check_slice]
        thinned.share, thinned.class_sums = share, self.class_sums.copy()
        thinned.class_sums[ClassField.SAMPLING_VARIANCE] *= self.share / share
        rates = [[np.asarray(part.block.sampling_rates) * np.float32(share / self.share)] for part in parts]
        thinned._draw_samples([[part] for part in parts], rates, generator)
        return thinned

    def bound_rows(self, point: np.ndarray) -> RowLimits:
        """Return the limits at `point`, with lengths measured in the anchor's Hessian."""
        is_uncertain = self._envelope.min_rates * self.share < 1.001  # Rates are rounded to float32.
        leverages, _, influences, curved_influences = (values[is_uncertain] for values in self._envelope)
        distance = float(np.linalg.norm(self.anchor.compute_step(point)))
        # A row's curvature is at most 1/4, and grows by at most the exponential of its margin's change.
        changes = np.clip(np.sqrt(leverages) * distance, 1e-9, 700.0)
        with np.errstate(over="ignore"):
            curvatures = np.minimum(influences / 4, curved_influences * np.exp(changes))
            mean_factors = np.expm1(changes) / changes - (self.check_slice.hessian_offset is not None)
            mean_curvatures = np.minimum(influences / 4, curved_influences * mean_factors)
        return RowLimits(
            slope=float(mean_curvatures.max(initial=0.0)) / self.share * distance,
            curvature=float(curvatures.max(initial=0.0)) / self.share,
            leverage=math.inf if (leverages >= MAX_LEVERAGE).any() else float(leverages.max(initial=0.0)),
        )

    def _draw_samples(
        self, sources: list[list[RowSlice]], rates: list[list[np.ndarray]], generator: np.random.Generator
    ) -> None:
        fit_slice, self.check_slice = (
            SampleSlice(parts, self.anchor, values, generator) for parts, values in zip(sources, rates, strict=True)
        )
        self.slices, block = [fit_slice], fit_slice.block
        self.sections = [Section(range(1), block)]
        # Both samples count at the size of the fit sample, so that no decision depends on the check sample.
        self.byte_count = 2 * (block.tiles.byte_count + _ROW_OVERHEAD_BYTES * len(block.weights))
        self.byte_count += 2 * block.labels.nbytes + self.column_sample.byte_count
        dimension = len(self.anchor.point)
        is_affordable = 16 * dimension**2 <= _MAX_MATRIX_SHARE * self.share * self._row_byte_count
        is_known = all(not isinstance(p, SampleSlice) or p.hessian_offset is not None for p, *_ in sources)
        if is_affordable and is_known and dimension <= _MAX_SECOND_ORDER_DIMENSION:
            fit_slice.correct_hessian(*(exact := sum_uncertain_hessian(sources[0], self.anchor, rates[0])))
            exact = exact if sources[0] is sources[1] else sum_uncertain_hessian(sources[1], self.anchor, rates[1])
            self.check_slice.correct_hessian(*exact)
            self.byte_count += 16 * dimension**2


def sum_classes(rows: SplitRows, rates: np.ndarray | float) -> np.ndarray:
    """Return the `ClassField` values of each label, for a sample with the `rates` of the padded rows."""
    labels = np.concatenate([part.block.labels for part in rows.slices])
    weights = split_by_class(labels, np.concatenate([part.block.weights for part in rows.slices]))
    squares = weights if rows.has_impression_counts else weights**2
    return np.array([values.sum(axis=1) for values in (weights, squares, squares / rates)])


def _choose_rates(scores: np.ndarray, labels: np.ndarray, share: float) -> np.ndarray:
    """Return rates that rise in proportion to `scores`, and whose minima with 1 have a mean of at most `share`."""
    ordered, count = np.sort(scores), share * len(scores)
    classes = (labels > 0).view(np.uint8)
    floors = _CLASS_SHARE * count / np.bincount(classes)[classes]
    count -= np.minimum(floors, 1.0).sum()
    # If the rows above an index are certain, the others share what is left of `count`. The true scale is the largest.
    scales = (count - np.arange(len(scores))[::-1]) / np.maximum(ordered.cumsum(), 1e-200)
    with np.errstate(over="ignore"):
        return np.asarray(np.minimum(scales.max(initial=0.0) * scores, 1e30) + floors)


def _build_envelope(weights: np.ndarray, curvatures: np.ndarray, leverages: np.ndarray, rates: np.ndarray) -> _Envelope:
    buckets = np.ceil(_BUCKETS_PER_OCTAVE * np.log2(np.maximum(leverages, 1.0))).astype(np.intp)
    influences = weights * leverages / rates
    # The kernels give a saturated row no curvature.
    columns = leverages, -rates, influences, influences * np.maximum(curvatures, 1e-100)
    maxima = np.full((len(columns), buckets.max(initial=0) + 1), -np.inf)
    for row, values in zip(maxima, columns, strict=True):
        np.maximum.at(row, buckets, values)
    maxima = maxima[:, maxima[0] >= 0]
    return _Envelope(maxima[0], -maxima[1], maxima[2], maxima[3])
