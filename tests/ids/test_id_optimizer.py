import dataclasses
import re

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import sparse

from detnewton.errors import AuditError, InputError, MissingClassError
from detnewton.formats.codec import decode_value, encode_value
from detnewton.id_optimizer import update as update_module
from detnewton.id_optimizer.field_sums import FieldSums
from detnewton.id_optimizer.in_memory import InMemoryIdWorkers, run_id_rounds
from detnewton.id_optimizer.replay import verify_id_step
from detnewton.id_optimizer.start import restart_id_state
from detnewton.id_optimizer.state import StepKind
from detnewton.id_optimizer.task import build_id_task
from detnewton.id_optimizer.update import apply_id_round
from detnewton.numerics.metrics import compute_entropy
from detnewton.optimizer.statistics.column_modes import ColumnModes
from detnewton.validation.default_values import build_id_profiles
from testing.id_problems import (
    ExplicitObjective,
    build_field_matrix,
    build_parts,
    create_problem_state,
    fit_problem,
    generate_problem,
)

ROW_COUNT = 4000
BASE = generate_problem(ROW_COUNT)
GENERATOR = np.random.default_rng(5)
COUNTS = np.floor(GENERATOR.lognormal(4, 2.5, ROW_COUNT))
SECONDS = GENERATOR.integers(0, 3600, ROW_COUNT) + 300.0 * BASE.labels
WEIGHTS = GENERATOR.lognormal(0, 1, ROW_COUNT) * (GENERATOR.random(ROW_COUNT) < 0.9)


def change_problem(**changes):
    return dataclasses.replace(BASE, **changes)


def add_columns(*columns):
    return change_problem(features=np.column_stack([BASE.features, *columns]))


def add_vector(*leading_columns):
    """A valued sparse vector, whose first elements are present in every row."""
    rest = sparse.random_array((ROW_COUNT, 500), density=0.01, random_state=1)
    vector = sparse.hstack([sparse.csr_array(np.column_stack(leading_columns)), 4 * rest], format="csr")
    return change_problem(fields=BASE.fields | {"vector": vector.astype(np.float32).astype(np.float64)})


CASES = {
    "default": (BASE, {}),
    "weak id penalty": (BASE, {"id_l2": 1e-4}),
    "tiny id penalty": (generate_problem(item_count=60), {"id_l2": 1e-9}),
    "huge id penalty": (BASE, {"id_l2": 1e6}),
    "no dense penalty": (BASE, {"l2": 0.0}),
    "weights": (change_problem(weights=WEIGHTS), {}),
    "huge weights": (change_problem(weights=WEIGHTS * 1e40), {}),
    "tiny weights": (change_problem(weights=WEIGHTS * 1e-45), {}),
    "offsets": (change_problem(offsets=GENERATOR.normal(3, 3, ROW_COUNT)), {}),
    "offsets that an id cancels": (change_problem(offsets=20.0 * (BASE.fields["region"] == 1)), {"id_l2": 3e-4}),
    "decay": (change_problem(decays=[1.0, 0.5, 0.25, 1e-9]), {}),
    "standardize": (add_columns(COUNTS), {"standardize": True, "l2": 0.01}),
    "no dense features": (change_problem(features=np.zeros((ROW_COUNT, 0))), {}),
    "three ids alone": (change_problem(features=np.zeros((ROW_COUNT, 0)), fields={"a": np.arange(ROW_COUNT) % 3}), {}),
    "an optimal start": (
        change_problem(
            features=np.zeros((ROW_COUNT, 0)),
            fields={"a": np.arange(ROW_COUNT) // 1000},
            labels=np.arange(ROW_COUNT) % 2,
        ),
        {},
    ),
    "only nulls": (change_problem(fields={"a": np.full(ROW_COUNT, -1)}), {}),
    "constant and unique ids": (change_problem(fields={"a": np.zeros(ROW_COUNT, int), "b": np.arange(ROW_COUNT)}), {}),
    "equal fields": (change_problem(fields=dict.fromkeys("abcdef", BASE.fields["item"])), {"id_l2": 1e-4}),
    "an id equals the label": (change_problem(fields={"a": BASE.labels.astype(int)}), {"id_l2": 1e-7}),
    "raw counts": (add_columns(COUNTS, COUNTS[::-1] ** 2), {"l2": 1e-12}),
    "timestamps": (add_columns(1.7e9 + SECONDS, 1.7e12 + 1000 * SECONDS[::-1]), {}),
    "a sentinel": (add_columns(np.where(np.arange(ROW_COUNT) == BASE.labels.argmax(), 1e10, SECONDS)), {}),
    "a constant column": (add_columns(np.full(ROW_COUNT, 7.0)), {"l2": 0.0}),
    "equal large columns": (add_columns(COUNTS, COUNTS), {}),
    "a sum of large columns": (add_columns(1.7e9 + SECONDS, COUNTS, 1.7e9 + SECONDS + COUNTS), {}),
    "one-hot columns of a field": (add_columns(*np.eye(8)[BASE.fields["region"]].T), {"l2": 1e-10}),
    "a rare indicator without clicks": (add_columns((np.arange(ROW_COUNT) < 12) & (BASE.labels == 0)), {"l2": 1e-9}),
    "standardized one-hot columns and a rare indicator": (
        add_columns(*np.eye(4)[BASE.fields["shop"] % 4].T, (np.arange(ROW_COUNT) < 3) & (BASE.labels == 0)),
        {"standardize": True},
    ),
    "a column separates the labels": (add_columns(BASE.labels), {}),
    "a valued vector": (add_vector(GENERATOR.normal(size=ROW_COUNT)), {}),
    "a vector with raw counts": (add_vector(COUNTS, SECONDS), {}),
    "a vector with tiny values": (add_vector(1e-6 * SECONDS), {"id_l2": 1e-3}),
}


@pytest.mark.parametrize("name", CASES)
def test_the_certified_gap_bounds_the_gap_of_an_independent_solver(name):
    problem, options = CASES[name]
    fit = fit_problem(problem, **options)
    result, losses = fit.updates[-1], [update.dense.loss for update in fit.updates[1:]]
    assert result.dense.failure is None
    objective = ExplicitObjective(problem, **options | {"id_l2": result.state.id_l2})
    assert -1e-9 < objective.measure_gap(fit) <= result.dense.gap_bound + 1e-12
    assert result.dense.gap_bound <= 1e-6
    assert losses == sorted(losses, reverse=True)
    assert losses[-1] == pytest.approx(objective.compute_value(objective.convert_fit(fit)), rel=1e-9)


@pytest.mark.parametrize("name", ["default", "huge id penalty", "timestamps", "raw counts", "a valued vector"])
def test_the_bound_also_holds_far_from_the_optimum(name, monkeypatch):
    monkeypatch.setattr(update_module, "ID_GAP_TOLERANCE", 0.03)
    problem, options = CASES[name]
    fit = fit_problem(problem, **options)
    gap = ExplicitObjective(problem, **options | {"id_l2": fit.updates[-1].state.id_l2}).measure_gap(fit)
    assert gap <= fit.updates[-1].dense.gap_bound + 1e-12


@pytest.mark.parametrize(
    ("problem", "options", "expected"),
    [
        (add_columns(COUNTS, COUNTS), {"l2": 0.0}, "column 'x0[45]'.*raise l2"),
        (add_columns(BASE.labels), {"l2": 0.0}, "separa"),
        (add_columns(1e15 + SECONDS), {}, "column 'x04'.*subtract its offset"),
        (add_vector(1.7e9 + SECONDS), {}, "column 'vector' are too large"),
        (BASE, {"max_rounds": 3}, "max_rounds = 3"),
        (BASE, {"max_rounds": 1}, "max_rounds = 1"),
    ],
)
def test_a_gap_that_cannot_be_certified_ends_with_its_cause(problem, options, expected):
    result = fit_problem(problem, **options).updates[-1].dense
    assert result.gap_bound is None
    assert re.search(expected, result.failure), result.failure


@pytest.mark.parametrize("magnitude", [1, 30, 1000])
def test_offsets_of_both_signs_converge(magnitude):
    generator = np.random.default_rng(0)
    offsets = magnitude * generator.choice([-1.0, 1.0], ROW_COUNT) + generator.normal(size=ROW_COUNT)
    fit = fit_problem(problem := change_problem(offsets=offsets))
    assert fit.updates[-1].dense.failure is None
    objective = ExplicitObjective(problem, fit.updates[-1].state.id_l2)
    assert objective.compute_value(point := objective.convert_fit(fit)) <= objective.find_optimum(point) * (1 + 1e-6)


def test_bad_input_is_refused():
    with pytest.raises(MissingClassError, match="no clicks"):
        fit_problem(change_problem(labels=np.zeros(ROW_COUNT)))
    with pytest.raises(InputError, match="id_l2 must be between"):
        fit_problem(BASE, id_l2=0.0)


def test_nesting_is_detected_and_the_round_targets_are_met():
    hours = [generate_problem(60_000, hour=hour, item_count=6000, seed=3) for hour in range(2)]
    cold = fit_problem(hours[0], id_l2=1e-4)
    warm = fit_problem(hours[1], id_l2=1e-4, initial=cold)
    layout, names = cold.updates[-1].state.layout, list(hours[0].fields)
    links = {(names[node.child], names[node.field]) for node in layout.nodes if node.child is not None}
    assert links >= {("item", "shop"), ("shop", "region"), ("cross", "page")}
    assert ("item", "page") not in links
    assert {(names[item.field], item.feature) for item in layout.regressions if item.feature < 4} == {("shop", 0)}
    assert cold.updates[-1].dense.gap_bound and len(cold.updates) <= 30
    assert warm.updates[-1].dense.gap_bound and len(warm.updates) <= 20


def test_a_warm_start_matches_ids_by_field_name_and_key():
    initial, problem = fit_problem(BASE), generate_problem(hour=1)
    problem.fields = dict(reversed(problem.fields.items()))
    first_update = fit_problem(problem, initial=initial, max_rounds=2).updates[1]
    objective = ExplicitObjective(problem, first_update.state.id_l2)
    start = objective.convert_fit(initial) * (abs(objective.matrix).sum(axis=0) > 0)
    assert first_update.dense.loss == pytest.approx(objective.compute_value(start), rel=1e-12)


@pytest.mark.parametrize("factor", [-1.0, 3.0, 1e4, 1e37])
def test_a_bad_warm_start_still_converges(factor):
    fit = fit_problem(BASE)
    ids = {name: item._replace(coefficients=factor * item.coefficients) for name, item in fit.ids.items()}
    result = fit_problem(BASE, initial=fit._replace(point=factor * fit.point, ids=ids)).updates[-1].dense
    assert result.gap_bound is not None
    assert result.loss == pytest.approx(fit.updates[-1].dense.loss, rel=1e-6)


def test_max_ids_drops_the_rarest_ids_and_counts_their_rows():
    fit = fit_problem(BASE, max_ids=900)
    state, kept_counts, dropped_counts, is_affected = fit.updates[-1].state, [], [], np.zeros(ROW_COUNT, bool)
    for name, cells in BASE.fields.items():
        matrix = build_field_matrix(cells)
        counts, is_kept = matrix.sum(axis=0), np.isin(np.arange(matrix.shape[1]), fit.ids[name].keys.astype(int))
        kept_counts.extend(counts[is_kept])
        dropped_counts.extend(counts[~is_kept & (counts > 0)])
        is_affected |= matrix @ ~is_kept > 0
    assert len(kept_counts) == 900 and min(kept_counts) >= max(dropped_counts)
    assert (state.dropped_id_count, state.dropped_row_count) == (len(dropped_counts), is_affected.sum())
    assert ExplicitObjective(BASE, state.id_l2, kept_ids=fit.ids).measure_gap(fit) < 1e-6


def test_the_thread_count_changes_no_bit():
    states = [fit_problem(BASE, thread_count=count).updates[-1].state for count in (1, 3)]
    assert encode_value(states[0]) == encode_value(states[1])


def run_stored_rounds(state, vectors, parts):
    """Yield the arguments of `verify_id_step` and the update. Every value is decoded, and every worker is new."""
    while True:
        inputs, sums = InMemoryIdWorkers(parts, 1).collect_inputs(state, vectors)
        update = apply_id_round(state, vectors, inputs, sums)
        values = inputs, sums, update.step, update.state
        stored = [decode_value(encode_value(value), type(value)) for value in values]
        yield (state, vectors := vectors | update.vectors, *stored), update
        if update.dense.gap_bound is not None or update.dense.failure:
            return
        state = stored[-1]
        vectors = {digest: vectors[digest] for digest in state.list_vector_digests()}


def test_every_step_replays_and_a_changed_record_does_not():
    kinds = set()
    for record, _ in run_stored_rounds(*create_problem_state(BASE, id_l2=1e-3), build_parts(BASE)):
        parent, vectors, inputs, sums, step, result = record
        verify_id_step(*record, thread_count=2)
        kinds.add(step.decision.kind)
        if step.decision.is_accepted:
            changed = replace(sums, head_gradient=sums.head_gradient * (1 + 1e-9))
            with pytest.raises(AuditError, match="P5"):
                verify_id_step(parent, vectors, inputs, changed, step, result)
    assert kinds >= {StepKind.START, StepKind.FULL, StepKind.COARSE, StepKind.NONE}


def test_a_restart_on_other_splits_converges_to_their_optimum():
    rounds = run_stored_rounds(*create_problem_state(BASE), build_parts(BASE)[:1])
    record, update = [next(rounds) for _ in range(4)][-1]
    *_, (_, result) = run_stored_rounds(restart_id_state(update.state, "a late file"), record[1], build_parts(BASE))
    assert result.dense.gap_bound is not None
    assert result.dense.loss == pytest.approx(fit_problem(BASE).updates[-1].dense.loss, rel=1e-6)


def test_sums_that_would_take_a_kernel_out_of_bounds_are_malformed():
    rounds = run_stored_rounds(*create_problem_state(BASE), build_parts(BASE))
    (_, _, _, key_sums, *_), (state, _, _, sums, *_) = (next(rounds)[0] for _ in range(2))
    task, (gradient, *gradients), (votes, *other_votes) = build_id_task(state), sums.gradients, sums.votes
    changed_gradients = [
        replace(gradient, values=gradient.values[1:]),
        replace(gradient, values=gradient.values * np.nan),
        replace(gradient, bitmap=bytes(len(gradient.bitmap) - 1) + b"\x80", values=gradient.values[:1]),
    ]
    assert sums.is_well_formed(task) and not key_sums.is_well_formed(task)
    assert not any(replace(sums, gradients=[item, *gradients]).is_well_formed(task) for item in changed_gradients)
    changed_votes = replace(votes, parents=(votes.get_parents() + 10**6).tobytes())
    assert not replace(sums, votes=[changed_votes, *other_votes]).is_well_formed(task)


@pytest.mark.parametrize("id_l2", [None, 3e-4, 1e6])
def test_the_parameter_count_approximates_the_trace_of_the_hat_matrix(id_l2):
    problem = generate_problem(item_count=300)
    fit = fit_problem(problem, id_l2=id_l2)
    objective = ExplicitObjective(problem, fit.updates[-1].state.id_l2)
    curvatures = objective.weights / (2 + 2 * np.cosh(objective.matrix @ objective.convert_fit(fit)))
    hessian = (objective.matrix.T @ sparse.diags_array(curvatures) @ objective.matrix).toarray()
    expected = np.trace(np.linalg.solve(hessian + np.diag(objective.penalties), hessian))
    assert 0.9 * expected < fit.updates[-1].dense.parameter_count < 1.3 * expected


def test_a_nested_field_may_be_a_list_in_only_some_splits():
    parts = build_parts(BASE)
    parts[1] = build_parts(change_problem(fields=BASE.fields | {"shop": build_field_matrix(BASE.fields["shop"])}))[1]
    *_, (update, _) = run_id_rounds(*create_problem_state(BASE), parts, 1)
    assert update.dense.failure is None
    assert update.dense.loss == pytest.approx(fit_problem(BASE).updates[-1].dense.loss, rel=1e-6)


def test_the_parameter_count_includes_the_shrinkage_of_dense_columns():
    assert fit_problem(BASE, l2=1e3, id_l2=1e3).updates[-1].dense.parameter_count == pytest.approx(1, abs=0.01)


def test_the_gain_of_a_field_is_the_rise_of_the_loss_without_it():
    fit = fit_problem(BASE)
    id_l2, (keys, coefficients) = fit.updates[-1].state.id_l2, fit.ids["item"]
    objective, reduced = ExplicitObjective(BASE, id_l2), fit._replace(ids=fit.ids | {"item": (keys, 0 * coefficients)})
    loss, reduced_loss = (objective.compute_loss(objective.convert_fit(item)) for item in (fit, reduced))
    terms = np.bincount(keys.astype(int), coefficients)[BASE.fields["item"]]
    sums = FieldSums(
        ColumnModes(1.0, ROW_COUNT, np.array([0, 1, 0.1])),
        np.array([terms.mean(), (terms**2).mean()]),
        *np.zeros((2, 0)),
    )
    profiles = build_id_profiles(sums, {"item": id_l2 / 2 * coefficients @ coefficients}, BASE.labels.mean())
    assert profiles.gains[0] * compute_entropy(BASE.labels.mean()) == pytest.approx(reduced_loss - loss, rel=0.1)
