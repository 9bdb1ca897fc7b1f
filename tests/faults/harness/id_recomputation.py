"""P5 for id models: a round's step from explicit matrices, in extended precision. It uses none of the product's code.

Stored vectors are float32, so an entry's error is its distance from the recomputed value beyond that rounding.
"""

from itertools import pairwise

import numpy as np

from tests.faults.harness.decoding import decode_plain

_RATIO_BITS, _SHARE_BITS = 20, 8
_PAIR_DAMPING = 1e-3
_FACTOR_TOLERANCE = 1e-5
"""The penalty's part of the coarse Hessian is summed from float32 entries."""


def convert_array(values):
    return np.array(values, np.longdouble)


def decode_sparse(items):
    """Return the concatenated vectors of some [length, bitmap, values, error]."""
    vectors = [np.zeros(length) for length, *_ in items]
    for vector, (_, bitmap, values, _) in zip(vectors, items, strict=True):
        vector[np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little"))] = values
    return np.concatenate([np.zeros(0), *vectors])


def decode_vocabulary(blob):
    """Return the (field, key) of each id."""
    length, *words = np.frombuffer(blob, "<u8").tolist()
    ranges = enumerate(pairwise(words[:length]))
    return [(field, key) for field, (start, stop) in ranges for key in words[length + start : length + stop]]


def compute_id_errors(stored):
    """Return the relative errors of the step and, if the round's point was accepted, of its gradient."""
    replay = _IdReplay(stored)
    return {"step": replay.compute_step_error(), "gradient": replay.compute_gradient_error()}


class _IdReplay:
    """A vector is the dense coefficients, the intercept, then the ids. A point's intercept is that at the origins."""

    def __init__(self, stored):
        self._read_blob, self._record = stored.read_bytes, stored.record
        self._parent, self._result = stored.parent["ids"], stored.result["ids"]
        self._decision, self._layout = stored.record["id_step"]["decision"], self._result["layout"]
        self._sums = decode_plain(stored.read_bytes(stored.record["id_sums_digest"]))
        frame = self._result["dense"]["frame"]
        self._origins, centers, self._scales = (
            convert_array(frame["basis"][name]) for name in ("origins", "centers", "scales")
        )
        self._l2, self._dense_count = convert_array(frame["penalty"]["l2"]), len(centers) + 1
        self._transform = np.diag(np.append(1 / self._scales, 1))
        self._transform[:-1, -1] = (self._origins - centers) / self._scales
        self._heads = self._dense_count + np.array(self._layout["heads"], int)

    def compute_gradient_error(self):
        if not self._decision["is_accepted"]:
            return 0.0
        point, gradient, *_ = self._result["history"][-1]
        assert point == self._parent["point"], "the accepted point is not the evaluated one"
        terms = sum(convert_array(contribution[2]) for _, _, contribution in self._record["inputs"]["responses"])
        expected = np.append(terms[3 : 3 + self._dense_count] / terms[0], decode_sparse(self._sums["gradients"]))
        expected[self._heads] = self._sums["head_gradient"]
        scale = np.linalg.norm(expected)
        penalties = np.append(self._l2, np.full(len(expected) - self._dense_count, self._result["id_l2"]))
        expected += penalties * self._read_vector(point)
        return self._measure_error(gradient, self._read_vector(gradient) - expected, scale)

    def compute_step_error(self):
        decision, history = self._decision, self._result["history"]
        if decision["kind"] == "start":
            self._check_start()
            return 0.0
        known = self._parent["history"] + history[-1:] * decision["is_accepted"]
        assert history == known[-1 - decision["pair_count"] :], "the history is not the parent's"
        origin = self._read_point(history[-1][0])
        move = 0 * origin if decision["kind"] == "none" else -decision["length"] * self._compute_direction(history)
        move[self._dense_count :] = move[self._dense_count :].clip(-decision["max_change"], decision["max_change"])
        move[self._dense_count - 1] += decision["intercept_shift"]
        point = self._result["point"]
        return self._measure_error(point, self._read_point(point) - origin - move, np.linalg.norm(move))

    def _check_start(self):
        """Each id starts at its coefficient in the warm start, or at 0."""
        parent, coefficients = self._parent, {}
        source = parent["initial"]
        if parent["layout"]:
            point = parent["history"][-1][0] if parent["history"] else parent["point"]
            source = self._sums["key_counts"] and (parent["layout"]["vocabulary_digest"], point[1])
        if source:
            ids, values = decode_vocabulary(self._read_blob(source[0])), self._read_array(source[1])
            coefficients = dict(zip(ids, values.tolist(), strict=True))
        ids = decode_vocabulary(self._read_blob(self._layout["vocabulary_digest"]))
        expected = [coefficients.get(item, 0.0) for item in ids]
        assert self._read_array(self._result["point"][1]).tolist() == expected, "the start is not the warm start"

    def _compute_direction(self, history):
        points = [self._read_point(point) for point, *_ in history]
        gradients = [self._read_vector(gradient) for _, gradient, *_ in history]
        if self._decision["kind"] == "backtrack":
            return points[-1] - self._read_point(self._parent["point"])
        apply_coarse, apply_fine = self._build_preconditioner()
        moves, changes = np.diff(points, axis=0)[::-1], np.diff(gradients, axis=0)[::-1]
        factor = _factorize_products(changes @ moves.T)
        weights = _solve_factored(factor, moves @ gradients[-1])
        gradient = gradients[-1] - weights @ changes
        vector = apply_coarse(gradient)
        if self._decision["kind"] == "full":
            vector[self._dense_count :] += apply_fine(gradient[self._dense_count :])
            weights -= _solve_factored(factor, changes @ vector)
        return vector + weights @ moves

    def _build_preconditioner(self):
        """Return the function that solves within the coarse basis, and the one for the ids outside it."""
        hierarchy, pivots_digest, factor_digest, *_ = self._result["preconditioner"]
        transforms, weights, basis = self._build_basis(*hierarchy)
        inverse_pivots = convert_array(self._read_array(pivots_digest))
        overlaps = weights**2 @ (1 / inverse_pivots)
        inverse_overlaps = 1 / np.where(overlaps > 0, overlaps, np.inf)

        def apply_fine(vector):
            return (inverse_pivots * (transforms @ vector)) @ transforms - (inverse_overlaps * (basis @ vector)) @ basis

        restriction = np.zeros(np.add(basis.shape, self._dense_count), np.longdouble)
        restriction[: self._dense_count, : self._dense_count] = self._transform
        restriction[self._dense_count :, self._dense_count :] = basis
        factor = _unpack_upper(self._read_array(factor_digest, "<f8"), len(restriction))
        if self._result["preconditioner"] != self._parent["preconditioner"]:
            self._check_factor(factor, restriction)
        return lambda vector: restriction.T @ _solve_factored(factor, restriction @ vector), apply_fine

    def _check_factor(self, factor, restriction):
        penalties = np.append(self._l2, np.full(restriction.shape[1] - self._dense_count, self._result["id_l2"]))
        upper = _unpack_upper(self._sums["coarse_hessian"], len(factor))
        hessian = upper + np.triu(upper, 1).T + (restriction * penalties) @ restriction.T
        limits = _FACTOR_TOLERANCE * np.sqrt(np.outer(np.diag(hessian), np.diag(hessian)))
        assert (abs(factor.T @ factor - hessian) <= limits).all(), "the factor is not that of the round's Hessian"

    def _build_basis(self, nodes, regressions, column_count, arrays_digest):
        """Return the nodes' stacked changes of variables, their weights in each coarse column, and those columns."""
        sizes, words = self._layout["field_sizes"], iter(self._read_array(arrays_digest, "<u4"))
        selectors = np.split(np.eye(sum(sizes), dtype=np.longdouble), np.cumsum(sizes))
        records = [np.fromiter(words, "<u4", sizes[field]) for field, _ in nodes]
        links = [np.fromiter(words, "<u4", 0 if child is None else sizes[nodes[child][0]]) for _, child in nodes]
        ratios = [convert_array(values % 2**_RATIO_BITS) / (2**_RATIO_BITS - 1) for values in records]

        def build_transform(index):
            field, child = nodes[index]
            if child is None:
                return selectors[field]
            parents, codes = np.divmod(links[index], 2**_SHARE_BITS)
            shares = np.eye(sizes[field])[:, parents] * (1 - (convert_array(codes) / (2**_SHARE_BITS - 1)) ** 2)
            explained = selectors[nodes[child][0]] - (1 - ratios[child])[:, None] * build_transform(child)
            return selectors[field] - shares @ explained

        transforms = np.vstack(list(map(build_transform, range(len(nodes)))))
        weights = np.eye(column_count)[:, np.concatenate(records) >> _RATIO_BITS] * np.concatenate(ratios)
        basis = weights @ transforms
        for column, (field, _) in enumerate(regressions, column_count - len(regressions)):
            basis[column] = np.fromiter(words, "<u4", sizes[field]).view("<f4") @ selectors[field]
        return transforms, weights, basis

    def _measure_error(self, stored_vector, difference, scale):
        roundings = np.append(np.spacing(stored_vector[0]), np.spacing(self._read_array(stored_vector[1])) / 2)
        roundings[self._heads] *= 2.0**-28
        error = np.linalg.norm(np.maximum(abs(difference) - abs(roundings), 0))
        return float(error / scale) if scale else float(error > 0)

    def _read_array(self, digest, dtype="<f4"):
        return np.frombuffer(self._read_blob(digest), dtype)

    def _read_vector(self, stored_vector):
        dense, digest, head_remainders = stored_vector
        vector = convert_array([*dense, *self._read_array(digest)])
        vector[self._heads] += head_remainders
        return vector

    def _read_point(self, stored_vector):
        point, index = self._read_vector(stored_vector), self._dense_count - 1
        point[index] += self._origins @ point[:index]
        return point


def _unpack_upper(values, dimension):
    matrix = np.zeros((dimension, dimension), np.longdouble)
    matrix[np.triu_indices(dimension)] = values
    return matrix


def _factorize_products(products):
    """Return the Cholesky factor of the damped upper triangle, with a row of zeros for each dependent pair."""
    factor = np.zeros_like(products)
    for index, damping in enumerate(_PAIR_DAMPING * np.diag(products)):
        row = products[index, index:] - factor[:, index] @ factor[:, index:]
        row[0] += damping
        if row[0] > damping / 4:
            factor[index, index:] = row / np.sqrt(row[0])
    return factor


def _solve_factored(factor, target):
    """A row of zeros stands for a dependent column, whose solution is 0."""
    indices, (intermediate, solution) = np.flatnonzero(np.diag(factor)), np.zeros((2, len(target)), np.longdouble)
    for index in indices:
        intermediate[index] = (target[index] - factor[:, index] @ intermediate) / factor[index, index]
    for index in reversed(indices):
        solution[index] = (intermediate[index] - factor[index] @ solution) / factor[index, index]
    return solution
