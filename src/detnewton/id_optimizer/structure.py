"""Detects which fields predict other fields and dense columns, by comparing sampled rows that share an id.

The results only shape the preconditioner, so a mistake costs rounds and never accuracy.
"""

import numpy as np

from detnewton.id_optimizer.key_sample import NULL_KEY, KeySample
from detnewton.id_optimizer.state import FieldNode, Regression
from detnewton.numerics.ids.signatures import SHARE_BITS
from detnewton.numerics.parallel import map_in_threads

_MIN_PAIR_COUNT = 20
_MIN_LINK_GAIN = 0.3
_MIN_NESTING_GAIN = 0.8
"""A weaker link gets a secondary node, so that the heads of its field also keep their plain columns."""
_TIE_TOLERANCE = 0.05
"""Among predictors whose scores are this close, the field with the fewest ids is chosen."""
_MAX_CHILD_COUNT = 3
_MIN_EXPLAINED_VARIANCE = 0.5
_MAX_REGRESSION_COUNT = 32
_ENTRIES_PER_ID, _FREE_ENTRY_COUNT = 3, 2**22
"""The links, and the regressions, may each have this many entries in all. It bounds the messages of round 1."""


def detect_structure(
    sample: KeySample, field_sizes: list[int], list_fields: list[int], thread_count: int
) -> tuple[list[FieldNode], list[Regression]]:
    keys = sample.get_keys()
    # A field that is a list in only some files has sampled keys, but a link requires one id in every row.
    scalar_fields = [field for field, size in enumerate(field_sizes) if size > 1 and field not in list_fields]
    field_pairs = map_in_threads(_pair_rows, (keys[:, field] for field in scalar_fields), thread_count)
    pairs = dict(zip(scalar_fields, field_pairs, strict=True))
    order = sorted((f for f in pairs if pairs[f].shape[1] >= _MIN_PAIR_COUNT), key=field_sizes.__getitem__)
    pairs = {field: pairs[field] for field in order}
    children: list[list[int | None]] = [[] for _ in field_sizes]
    for gain, child, parent in _limit_entries(_find_links(keys, pairs, field_sizes, thread_count), field_sizes):
        children[parent] += [child] if children[parent] or gain >= _MIN_NESTING_GAIN else [None, child]
    nodes = [FieldNode(field, items[0] if items else None) for field, items in enumerate(children)]
    nodes += [FieldNode(field, child) for field, items in enumerate(children) for child in items[1:]]
    derived = _limit_entries(_find_derived_columns(sample.get_features(), pairs), field_sizes)
    regressions = [(field, sample.feature_count) for field in list_fields]
    regressions += [(field, feature) for _, field, feature in derived]
    # With broken nesting, the other coarse columns cannot reproduce the intercept within such a field.
    regressions += [
        (field, sample.feature_count) for field in range(len(field_sizes)) if nodes[field].child is not None
    ]
    return nodes, [Regression(*item) for item in regressions[:_MAX_REGRESSION_COUNT]]


def _pair_rows(keys: np.ndarray) -> np.ndarray:
    """Return (2, pair_count) rows: each row with the next one that has the same key."""
    order = np.argsort(keys, kind="stable")
    is_paired = (keys[order[1:]] == keys[order[:-1]]) & (keys[order[1:]] != NULL_KEY)
    return np.array([order[:-1][is_paired], order[1:][is_paired]])


def _choose_predictor(scores: dict[int, float]) -> int:
    """`scores` is ordered by field size."""
    return next(field for field, score in scores.items() if score >= max(scores.values()) - _TIE_TOLERANCE)


def _find_links(
    keys: np.ndarray, pairs: dict[int, np.ndarray], sizes: list[int], thread_count: int
) -> list[tuple[float, int, int]]:
    """Return (gain, child, parent). A further child counts only in the pairs that differ in the earlier children."""
    masks = map_in_threads(lambda rows: (keys[rows[0]] == keys[rows[1]]).T.copy(), pairs.values(), thread_count)
    agreements = dict(zip(pairs, masks, strict=True))
    links, fields = [], list(pairs)
    for position, parent in enumerate(fields):
        if sizes[parent] > 2 ** (32 - SHARE_BITS):
            continue
        chance = float(np.square(np.unique(keys[:, parent], return_counts=True)[1] / len(keys)).sum())
        excesses = {
            child: (agreements[child][parent] - chance) / max(1 - chance, 1e-3) for child in fields[position + 1 :]
        }
        for _ in range(min(_MAX_CHILD_COUNT, len(excesses))):
            gains = {f: float(item.mean() - 2 * item.std() / np.sqrt(len(item))) for f, item in excesses.items()}
            if gains[child := _choose_predictor(gains)] < _MIN_LINK_GAIN:
                break
            links.append((gains[child], child, parent))
            excesses = {field: item * ~agreements[field][child] for field, item in excesses.items()}
    return links


def _find_derived_columns(features: np.ndarray, pairs: dict[int, np.ndarray]) -> list[tuple[float, int, int]]:
    """Return (explained share of the variance, field, feature)."""
    if not pairs:
        return []
    features = features - features.mean(axis=0)
    features /= np.maximum(np.abs(features).max(axis=0), 1e-300)
    variances, derived = features.var(axis=0), []
    residuals = {f: np.square(features[rows[0]] - features[rows[1]]).mean(axis=0) / 2 for f, rows in pairs.items()}
    for feature in np.flatnonzero(variances > 1e-12).tolist():
        shares = {field: float(1 - residual[feature] / variances[feature]) for field, residual in residuals.items()}
        if shares[field := _choose_predictor(shares)] > _MIN_EXPLAINED_VARIANCE:
            derived.append((shares[field], field, feature))
    return sorted(derived, reverse=True)


def _limit_entries(candidates: list[tuple[float, int, int]], field_sizes: list[int]) -> list[tuple[float, int, int]]:
    """Keep the (score, field, target) of the highest scores that fit, in their order. Each costs its field's size."""
    remaining, kept = _ENTRIES_PER_ID * sum(field_sizes) + _FREE_ENTRY_COUNT, set()
    for candidate in sorted(candidates, reverse=True):
        if field_sizes[candidate[1]] <= remaining:
            remaining -= field_sizes[candidate[1]]
            kept.add(candidate)
    return [candidate for candidate in candidates if candidate in kept]
