"""Orders in which a reader may add the terms of a margin in float64."""

import math
from functools import lru_cache
from itertools import combinations, product
from typing import NamedTuple

import numpy as np

from detnewton.numerics.summation import add_with_error

_MAX_ENUMERATED_COUNT = 512
_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 32, 256
_SAMPLE_ADDITION_COUNT = 8192
"""For each row, over all orders of a sample, unless `_MIN_SAMPLE_SIZE` needs more."""


class SummationOrder(NamedTuple):
    additions: list[tuple[int, int]]
    """Each adds the partial sum at its second index to that at its first."""
    fused_indices: tuple[int, ...]
    """The terms that enter their addition unrounded, as in a fused multiply-add."""

    def sum_terms(self, terms: list[np.ndarray], product_errors: list[np.ndarray]) -> np.ndarray:
        sums, errors, target = list(terms), {index: product_errors[index] for index in self.fused_indices}, 0
        for target, source in self.additions:
            if target in errors or source in errors:
                total, error = add_with_error(sums[target], sums[source])
                sums[target] = total + (error + errors.pop(target, 0.0) + errors.pop(source, 0.0))
            else:
                sums[target] = sums[target] + sums[source]
            sums[source] = terms[source]  # Frees the partial sum.
        return sums[target]


def is_enumerable(term_count: int, large_count: int) -> bool:
    """Return whether `list_orders` returns every order. There are (2 * term_count - 3)!! without fused products."""
    return math.prod(range(1, 2 * term_count - 2, 2)) << large_count <= _MAX_ENUMERATED_COUNT


@lru_cache(maxsize=2)
def list_orders(term_count: int, large_count: int) -> list[SummationOrder]:
    """Return all orders, or a sample that is the same in every process. The first `large_count` terms are large."""
    if is_enumerable(term_count, large_count):
        subsets = [subset for size in range(large_count + 1) for subset in combinations(range(large_count), size)]
        return [SummationOrder(*order) for order in product(_list_trees(tuple(range(term_count))), subsets)]
    generator = np.random.RandomState(0)  # Unlike a Generator's, its stream is the same in every NumPy version.
    sample_size = min(max(_SAMPLE_ADDITION_COUNT // term_count, _MIN_SAMPLE_SIZE), _MAX_SAMPLE_SIZE)
    return [_draw_order(generator, term_count, large_count) for _ in range(sample_size)]


@lru_cache(maxsize=2)
def list_column_orders(indices: tuple[int, ...]) -> list[SummationOrder]:
    """Return the orders of loops over `indices`: backwards, and forwards with 1 to 16 interleaved partial sums."""
    layouts = [[indices[::-1]], *([indices[lane::count] for lane in range(count)] for count in (1, 2, 4, 8, 16))]
    orders = []
    for lanes in (list(filter(None, layout)) for layout in layouts):
        additions = [(lane[0], index) for lane in lanes for index in lane[1:]]
        orders.append(SummationOrder([*additions, *((lanes[0][0], lane[0]) for lane in lanes[1:])], ()))
    return orders


def _list_trees(indices: tuple[int, ...]) -> list[list[tuple[int, int]]]:
    """Return the additions of every binary tree with these leaves. The sum ends at `indices[0]`."""
    if len(indices) == 1:
        return [[]]
    return [
        [*left_tree, *right_tree, (indices[0], right[0])]
        for size in range(1, len(indices))
        for right in combinations(indices[1:], size)
        for left_tree in _list_trees(tuple(index for index in indices if index not in right))
        for right_tree in _list_trees(right)
    ]


def _draw_order(generator: np.random.RandomState, term_count: int, large_count: int) -> SummationOrder:
    """Add the small terms, in random groups, before the large ones cancel, so that every group is rounded coarsely."""
    large, small = generator.permutation(large_count).tolist(), generator.permutation(range(large_count, term_count))
    leading_count, cut_probability = generator.randint(1, max(2, large_count)), generator.uniform(0.2, 0.9)
    cuts = np.flatnonzero(generator.random_sample(len(small)) < cut_probability)
    additions = [(large[0], index) for index in large[1:leading_count]]
    for first, *others in (group.tolist() for group in np.split(small, cuts) if len(group)):
        additions += [*((first, index) for index in others), (large[0], first)]
    additions += [(large[0], index) for index in large[leading_count:]]
    return SummationOrder(additions, tuple(index for index in large if generator.random_sample() < 0.5))
