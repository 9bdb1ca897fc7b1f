"""Each id field's mode and margin term in one snapshot, from a row sample. Only the release gate reads them."""

from collections.abc import Sequence

import msgspec
import numpy as np

from detnewton.id_optimizer.term_sums import TERM_SUM_COUNT, sum_terms
from detnewton.model.ids.keys import mix_bits
from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.ids.dictionary import NULL_SLOT
from detnewton.numerics.ids.evaluation import EvaluatedSlice
from detnewton.optimizer.statistics.column_modes import ColumnModes, combine_modes

NULL_HASH = 0
"""The cell hash of a null cell or an empty list."""
_SAMPLE_ROW_COUNT = 2048
_HASH_BITS = 24
"""A float32 represents them exactly."""


class FieldSums(msgspec.Struct, frozen=True, eq=False, array_like=True):
    modes: ColumnModes
    """Its columns are the fields, and its values are cell hashes."""
    term_sums: np.ndarray
    """The weighted sums of what each field adds to a margin at the round's point, then those of its square."""
    fitted_terms: np.ndarray
    served_terms: np.ndarray
    """`sum_terms` at the round's point, and under the model in service or else zeros."""

    def is_well_formed(self, field_count: int) -> bool:
        return (
            self.modes.is_well_formed(field_count)
            and (len(self.modes.entries), len(self.term_sums)) == (3 * field_count, 2 * field_count)
            and len(self.fitted_terms) == len(self.served_terms) == TERM_SUM_COUNT * field_count
            and all(np.isfinite(sums).all() for sums in (self.term_sums, self.fitted_terms, self.served_terms))
        )

    def compute_term_variances(self) -> np.ndarray:
        means, mean_squares = self.term_sums.reshape(2, -1) / self.modes.weight_sum
        return np.asarray(np.maximum(mean_squares - means**2, 0.0))


def combine_field_sums(parts: Sequence[FieldSums]) -> FieldSums:
    return FieldSums(
        combine_modes([part.modes for part in parts]),
        np.sum([part.term_sums for part in parts], axis=0),
        np.sum([part.fitted_terms for part in parts], axis=0),
        np.sum([part.served_terms for part in parts], axis=0),
    )


def sample_fields(slices: Sequence[EvaluatedSlice], term_stride: int) -> FieldSums:
    """`slices` belong to one snapshot, and have positive weight sums. Rows are drawn in proportion to their weights."""
    generator, weight_sums = np.random.default_rng(0), np.array([item.weight_sum for item in slices])
    counts, samples = generator.multinomial(_SAMPLE_ROW_COUNT, weight_sums / weight_sums.sum()), []
    for index in np.flatnonzero(counts).tolist():
        item, weights = slices[index], slices[index].block.weights
        rows = generator.choice(len(weights), counts[index], p=weights / weights.sum())
        blocks = (block.take_rows(rows) for block in item.id_blocks)
        samples.append(np.array(list(map(_evaluate_cells, blocks, item.slot_coefficients))))
    (hashes, terms), weight_sum = np.concatenate(samples, axis=2).swapaxes(0, 1), float(weight_sums.sum())
    entries = np.zeros((3, len(hashes)), np.float32)
    for field, cells in enumerate(hashes):
        values, value_counts = np.unique(cells, return_counts=True)
        entries[:, field] = field, values[value_counts.argmax()], value_counts.max() / _SAMPLE_ROW_COUNT
    term_sums = weight_sum * np.append(terms.mean(axis=1), np.square(terms).mean(axis=1))
    fitted_terms = np.sum([sum_terms(item, term_stride) for item in slices], axis=0)
    served_terms = sum((item.current_terms for item in slices), np.zeros_like(fitted_terms))
    return FieldSums(
        ColumnModes(weight_sum, _SAMPLE_ROW_COUNT, entries.ravel()), term_sums, fitted_terms, np.asarray(served_terms)
    )


def _evaluate_cells(block: IdBlock, slot_coefficients: np.ndarray) -> list[np.ndarray]:
    """Return each row's cell hash, which ignores the order of a list, and its margin term."""
    words, terms = block.dictionary.get_keys()[block.slots], slot_coefficients[block.slots]
    if block.values is not None:
        words, terms = words + block.values.view(np.uint32), terms * block.values
    hashes = np.where(block.slots == NULL_SLOT, NULL_HASH, mix_bits(words) >> (64 - _HASH_BITS) | 1)
    rows = np.arange(block.row_count).repeat(1 if block.offsets is None else np.diff(block.offsets))
    return [np.bincount(rows, values, block.row_count) for values in (hashes, terms)]
