"""Every pair of training options and kinds of input gives the independent optimum, or its documented refusal.

A hang fails by the suite's timeout. The captured output of a failed case has its commands.
"""

import numpy as np
import pytest

from tests.differential.covering_array import list_all_pairs, list_case_pairs, matches_condition
from tests.differential.option_cases import (
    FACTORS,
    HOUR_CHANGES,
    INEXPRESSIBLE_CONDITIONS,
    REFUSALS,
    generate_option_cases,
    has_id_fields,
    list_refusal_causes,
    may_reuse_encoding,
)
from tests.differential.option_inputs import (
    apply_hour_change,
    build_table,
    divide_file,
    generate_files,
    get_snapshot_name,
    write_input,
)
from tests.differential.option_oracle import CaseObjective, list_window_hours, select_training_rows
from tests.differential.option_runs import CommandError, train_case

CASES = generate_option_cases()
TRAINED_CASES = [case for case in CASES if not list_refusal_causes(case)]


def list_parameters(is_refused):
    """The index of a case is the seed of its rows."""
    return [
        pytest.param(case, seed, id="-".join([str(seed), case["runner"], case["format"], case["dense"], *causes]))
        for seed, case in enumerate(CASES)
        if bool(causes := list_refusal_causes(case)) == is_refused
    ]


def collect_pairs(cases):
    return {pair for case in cases for pair in list_case_pairs(case)}


@pytest.fixture(autouse=True)
def reject_logged_tracebacks(tmp_path, capfd):
    """A retrain repeats an attempt that raised an internal error, so its result alone may not show one."""
    yield
    assert "Traceback" not in capfd.readouterr().err
    assert [path for path in tmp_path.rglob("*.log") if b"Traceback" in path.read_bytes()] == []


def test_every_expressible_pair_has_a_case():
    expected_pairs = {
        pair
        for pair in list_all_pairs(FACTORS)
        if not any(matches_condition(dict(pair), condition) for condition in INEXPRESSIBLE_CONDITIONS)
    }
    assert collect_pairs(CASES) == expected_pairs


def test_every_pair_is_trained_unless_the_pair_itself_is_refused():
    untrained_pairs = collect_pairs(CASES) - collect_pairs(TRAINED_CASES)
    # Without dense features, a model has either ids, which exclude these options, or no features.
    assert {pair for pair in untrained_pairs if not list_refusal_causes(dict(pair))} == {
        (("dense", "none"), ("l1", 0.004)),
        (("dense", "none"), ("standard_errors", True)),
    }


def test_every_refusal_has_a_case_without_another_cause():
    assert {tuple(list_refusal_causes(case)) for case in CASES} == {(), *((cause,) for cause in REFUSALS)}


@pytest.mark.parametrize(("case", "seed"), list_parameters(is_refused=False))
def test_training_gives_the_independent_optimum(case, seed, tmp_path):
    check_training(case, seed, generate_files(case, seed), tmp_path)


@pytest.mark.parametrize(
    ("case", "seed"),
    [item for item in list_parameters(is_refused=False) if item.values[0]["format"] in ("parquet", "keys", "delta")],
)
def test_training_on_many_small_files_gives_the_independent_optimum(case, seed, tmp_path):
    """They are packed into splits, and each split's files are read as one."""
    check_training(case, seed, [item for file in generate_files(case, seed) for item in divide_file(file)], tmp_path)


@pytest.mark.parametrize("change", HOUR_CHANGES)
@pytest.mark.parametrize(
    ("case", "seed"), [item for item in list_parameters(is_refused=False) if may_reuse_encoding(item.values[0])]
)
def test_training_after_a_changed_hour_gives_the_independent_optimum(case, seed, change, tmp_path):
    """The previous model's encoding and cell types do not fit the newest hour."""
    if case["runner"] != "train" or case["window"] > 1:
        # The gate would reject the change or skip the older hours, and only a cluster can disable it.
        case = case | {"gate": False, "runner": "shards" if case["runner"] == "shards" else "pool"}
    check_training(case, seed, apply_hour_change(case, generate_files(case, seed), change), tmp_path)


def check_training(case, seed, files, tmp_path):
    write_input(case, files, tmp_path / "data")
    model = train_case(case, seed, tmp_path / "data", tmp_path)

    assert model.converged and model.coverage == 1
    assert list(model.older_snapshots) == [get_snapshot_name(case, hour) for hour in list_window_hours(case)[1:]]
    rows = select_training_rows(case, files)
    objective = CaseObjective(case, rows, model)
    optimum = objective.find_optimum()
    gap = objective.compute_value(objective.model_point) / objective.compute_value(optimum) - 1
    assert -1e-11 < gap <= (1e-6 if has_id_fields(case) else 1e-8)

    expected_margins = objective.compute_margins(objective.model_point) - objective.sampling_offset
    np.testing.assert_allclose(model.compute_margins(build_table(case, rows)), expected_margins, atol=1e-6)
    if case["standard_errors"]:
        expected_errors = objective.compute_standard_errors(optimum)
        for name, error in zip(model.feature_names, model.standard_errors, strict=True):
            if not name.startswith(("city=", "country=")):
                assert error == pytest.approx(expected_errors[name], rel=0.01), name


@pytest.mark.parametrize(("case", "seed"), list_parameters(is_refused=True))
def test_refusal_names_its_cause(case, seed, tmp_path):
    (cause,) = list_refusal_causes(case)
    write_input(case, generate_files(case, seed), tmp_path / "data")
    with pytest.raises(CommandError, match=REFUSALS[cause].message_pattern):
        train_case(case, seed, tmp_path / "data", tmp_path)
