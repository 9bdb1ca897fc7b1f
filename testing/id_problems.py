"""Problems with id fields, and an independent solver for them that uses explicit SciPy matrices."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy import sparse, special
from scipy.sparse.linalg import LinearOperator, cg

from detnewton.formats.settings import TrainingSettings
from detnewton.id_optimizer.in_memory import run_id_rounds
from detnewton.id_optimizer.result import extract_id_coefficients
from detnewton.id_optimizer.start import create_id_state
from detnewton.id_optimizer.update import IdUpdate
from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.ids.dictionary import IdDictionary
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.start import create_state
from detnewton.optimizer.worker_step import WeightedRows


@dataclass
class IdProblem:
    features: np.ndarray
    fields: dict
    """By name: each row's integer key, with -1 for null, or a CSR matrix whose columns are the keys."""
    labels: np.ndarray
    weights: np.ndarray
    offsets: np.ndarray
    decays: list[float] = field(default_factory=lambda: [1.0] * 4)
    """Of each of the equal splits."""

    def list_split_rows(self):
        return np.array_split(np.arange(len(self.labels)), len(self.decays))


class IdFit(NamedTuple):
    point: np.ndarray
    ids: dict
    updates: list[IdUpdate]


def draw_zipf_keys(generator, size, count, exponent=1.1):
    cumulative = np.cumsum(np.arange(3.0, size + 3) ** -exponent)
    return np.searchsorted(cumulative, generator.random(count) * cumulative[-1])


def generate_problem(row_count=4000, *, hour=0, seed=0, item_count=600, violation_rate=0.03):
    """Items are nested in shops and regions, except in some rows. There is also a hashed cross, a list and a null."""
    population, generator = np.random.default_rng(seed), np.random.default_rng([seed, hour + 1])
    shop_count, region_count = item_count // 12, item_count // 100 + 2

    def draw_parents(children, child_count, parent_count):
        parents = draw_zipf_keys(population, parent_count, child_count, 0.6)[children]
        is_violated = generator.random(row_count) < violation_rate
        return np.where(is_violated, generator.integers(0, parent_count, row_count), parents)

    items, pages = (draw_zipf_keys(generator, count, row_count) for count in (item_count, item_count // 3))
    shops = draw_parents(items, item_count, shop_count)
    tag_offsets = np.append(0, np.cumsum(generator.poisson(2.5, row_count)))
    tags = draw_zipf_keys(generator, item_count, tag_offsets[-1])
    fields = {
        "item": items,
        "shop": shops,
        "region": draw_parents(shops, shop_count, region_count),
        "page": np.where(generator.random(row_count) < 0.1, -1, pages),
        "cross": (shops * 2654435761 + pages * 40503) % (2 * item_count + 1),
        "tags": sparse.csr_array((np.ones(len(tags)), tags, tag_offsets), shape=(row_count, item_count)),
    }
    features = generator.normal(size=(row_count, 4))
    features[:, 0] = population.normal(size=shop_count)[shops]
    margins = features @ population.normal(0, 0.3, 4) - 2
    for matrix in map(build_field_matrix, fields.values()):
        effects = population.normal(0, 0.25, 2 * item_count + 1) + generator.normal(0, 0.04, 2 * item_count + 1)
        margins += matrix @ effects[: matrix.shape[1]]
    labels = (generator.random(row_count) < special.expit(margins)).astype(np.uint8)
    return IdProblem(features, fields, labels, np.ones(row_count), np.zeros(row_count))


def build_field_matrix(cells):
    if sparse.issparse(cells):
        return cells.copy()
    rows = np.flatnonzero(cells >= 0)
    return sparse.csr_array((np.ones(len(rows)), (rows, cells[rows])), shape=(len(cells), max(cells.max() + 1, 1)))


def build_id_block(cells, dictionary):
    if sparse.issparse(cells):
        values = None if (cells.data == 1).all() else cells.data.astype(np.float32)
        slots = dictionary.insert_keys(cells.indices.astype(np.uint64))
        return IdBlock(dictionary, slots, cells.indptr.astype(np.int64), values)
    slots = np.zeros(len(cells), np.uint32)
    slots[cells >= 0] = dictionary.insert_keys(cells[cells >= 0].astype(np.uint64))
    return IdBlock(dictionary, slots)


def build_parts(problem, worker_count=2):
    parts = [[] for _ in range(worker_count)]
    dictionaries = [[IdDictionary() for _ in problem.fields] for _ in parts]
    for index, (rows, decay) in enumerate(zip(problem.list_split_rows(), problem.decays, strict=True)):
        arrays = problem.features, problem.labels, problem.weights, problem.offsets
        split = build_split_rows(*(array[rows] for array in arrays))
        for cells, dictionary in zip(problem.fields.values(), dictionaries[index % worker_count], strict=True):
            split.add_id_block(build_id_block(cells[rows], dictionary))
        parts[index % worker_count].append(WeightedRows(index, split, decay))
    return parts


def create_problem_state(problem, *, id_l2=None, max_ids=2**24, initial=None, published=None, **settings):
    names = [f"x{index:02}" for index in range(problem.features.shape[1])]
    dense = create_state(TrainingSettings(**settings), names, initial_model=None, published_model=None, previous=None)
    if initial:
        dense = replace(dense, is_warm=True, plan=replace(dense.plan, candidates=[initial.point]))
    return create_id_state(
        replace(dense, current_point=published and published.point.copy()),
        list(problem.fields),
        id_l2=id_l2,
        max_ids=max_ids,
        initial_ids=initial and initial.ids,
        published_ids=published and published.ids,
    )


def fit_problem(problem, *, worker_count=2, thread_count=1, **options):
    parts, updates = build_parts(problem, worker_count), []
    for update, vectors in run_id_rounds(*create_problem_state(problem, **options), parts, thread_count):
        updates.append(replace(update, vectors={}))
        ids = extract_id_coefficients(update.state, vectors)
    return IdFit(np.append(update.dense.coefficients, update.dense.intercept), ids, updates)


class ExplicitObjective:
    """In centred and scaled columns, over all ids, or over those of `kept_ids`."""

    def __init__(self, problem, id_l2, *, l2=1e-6, standardize=False, kept_ids=None):
        decays = np.repeat(problem.decays, list(map(len, problem.list_split_rows())))
        self.problem, self.weights = problem, problem.weights * decays / (problem.weights @ decays)
        self.centers = self.weights @ problem.features
        deviations = np.sqrt(self.weights @ (problem.features - self.centers) ** 2)
        self.scales = np.where(deviations > 0, deviations, 1.0)
        self.dense = np.column_stack([(problem.features - self.centers) / self.scales, np.ones(len(decays))])
        self.matrices = {name: build_field_matrix(cells) for name, cells in problem.fields.items()}
        for name, (keys, _) in (kept_ids or {}).items():
            self.matrices[name].data *= np.isin(self.matrices[name].indices, keys.astype(int))
        self.matrix = sparse.hstack([sparse.csr_array(self.dense), *self.matrices.values()], format="csr")
        self.penalties = np.full(self.matrix.shape[1], id_l2)
        self.penalties[: self.dense.shape[1]] = np.append(l2 / self.scales ** (0 if standardize else 2), 0.0)

    def convert_fit(self, fit):
        intercept = float(np.longdouble(fit.point[-1]) + fit.point[:-1].astype(np.longdouble) @ self.centers)
        blocks = [fit.point[:-1] * self.scales, [intercept]]
        for name, matrix in self.matrices.items():
            keys, coefficients = fit.ids[name]
            blocks.append(np.bincount(keys.astype(int), coefficients, matrix.shape[1])[: matrix.shape[1]])
        return np.concatenate(blocks)

    def compute_loss(self, point):
        margins = self.matrix @ point + self.problem.offsets
        return self.weights @ np.logaddexp(0, np.where(self.problem.labels, -margins, margins))

    def compute_value(self, point):
        return self.compute_loss(point) + self.penalties @ point**2 / 2

    def find_optimum(self, start=0.0):
        """Newton's method from `start`, with conjugate gradients and step halving."""
        point = np.zeros(len(self.penalties)) + start
        for _ in range(200):
            (step, decrement), value = self._solve_newton_step(point), self.compute_value(point)
            if decrement < 1e-13 * value:
                return value
            while self.compute_value(point - step) > value:
                step /= 2
            point -= step
        raise AssertionError(f"the independent solver did not converge: decrement {decrement}")

    def _solve_newton_step(self, point):
        matrix, probabilities = self.matrix, special.expit(self.matrix @ point + self.problem.offsets)
        gradient = matrix.T @ (self.weights * (probabilities - self.problem.labels)) + self.penalties * point
        curvatures = self.weights * probabilities * (1 - probabilities)
        diagonal = matrix.power(2).T @ curvatures + self.penalties + 1e-300
        ridges = self.penalties + 1e-14 * diagonal
        hessian = LinearOperator((len(point),) * 2, lambda v: matrix.T @ (curvatures * (matrix @ v)) + ridges * v)
        step = cg(hessian, gradient, rtol=1e-6, maxiter=3000, M=sparse.diags_array(1 / diagonal))[0]
        return step, gradient @ step

    def measure_gap(self, fit):
        return self.compute_value(self.convert_fit(fit)) / self.find_optimum() - 1
