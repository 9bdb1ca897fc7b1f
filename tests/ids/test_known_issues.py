"""Open bugs of id models."""

import dataclasses

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy import sparse
from scipy.special import expit

from testing.id_problems import ExplicitObjective, fit_problem, generate_problem
from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import retrain_hour
from testing.tables import train_model
from tests.validation.campaign_hours import write_hour

ROW_COUNT = 4000


def generate_columns(seed, row_count=20_000):
    generator = np.random.default_rng(seed)
    x, ads = generator.normal(size=row_count), generator.integers(0, 100, row_count)
    return {"x": x, "ad": ads, "label": (generator.random(row_count) < expit(x + np.cos(ads) - 2)) * 1}


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    return start_cluster(tmp_path / "data", "--workers=1", "--ids=ad", replica_count=1)


@expect_known_issue("the check of shuffled ids needs a model in service")
def test_first_window_skips_an_hour_with_shuffled_ids(cluster):
    for hour in range(3):
        columns = generate_columns(hour)
        if hour == 1:
            np.random.default_rng(0).shuffle(columns["ad"])
        write_hour(cluster, hour, columns)
    status = retrain_hour(cluster, 2, window=3)
    assert status.state == "published", status.reason
    check_expectation("hour-1" in status.skipped_snapshots, status.skipped_snapshots)


@expect_known_issue("the certificate divides the gradient's rounding error by id_l2")
def test_sparse_vector_with_timestamps_converges():
    problem = generate_problem(ROW_COUNT)
    times = np.float32(1.7e9 + np.random.default_rng(0).integers(0, 3600, (ROW_COUNT, 1)))
    problem = dataclasses.replace(problem, fields=problem.fields | {"vector": sparse.csr_array(np.float64(times))})
    result = fit_problem(problem).updates[-1].dense
    check_expectation(result.failure is None, result.failure)


@expect_known_issue("the check of shuffled ids needs a model in service")
def test_first_window_skips_an_hour_with_shuffled_ids_that_rarely_repeat(cluster):
    for hour in range(3):
        generator = np.random.default_rng(hour)
        x, ads = generator.normal(size=20_000), generator.integers(0, 4000, 20_000)
        labels = generator.random(20_000) < expit(x + 2 * np.cos(ads) - 2)
        write_hour(cluster, hour, {"x": x, "ad": generator.permutation(ads) if hour == 1 else ads, "label": 1 * labels})
    status = retrain_hour(cluster, 2, window=3)
    assert status.state == "published", status.reason
    check_expectation("hour-1" in status.skipped_snapshots, status.skipped_snapshots)


@expect_known_issue("rounded weights without a common factor equal impression counts")
def test_default_id_l2_ignores_a_fractional_factor_of_the_impression_counts(tmp_path):
    generator, penalties = np.random.default_rng(0), []
    ads, counts = generator.integers(100, size=3000), generator.integers(2, 20, 3000)
    columns = {"ad": ads, "label": generator.binomial(counts, expit(np.cos(ads) - 2)) / counts}
    for factor in (1, 37.3):
        pq.write_table(
            pa.table(columns | {"weight": np.round(factor * counts)}), path := tmp_path / f"{factor}.parquet"
        )
        penalties.append(train_model(path, ids=("ad",), weight="weight").ids.l2)
    check_expectation(penalties[1] > penalties[0] / 2, penalties)


@pytest.mark.parametrize("decimal", [".", ","])
def test_served_evaluation_scores_the_float_spelling_of_an_integer_id(start_cluster, tmp_path, decimal):
    rows = pa.table(generate_columns(0, ROW_COUNT))
    for hour in range(2):
        (tmp_path / f"data/hour-{hour}").mkdir(parents=True)
    pq.write_table(rows, tmp_path / "data/hour-0/0.parquet")
    rows.to_pandas().astype({"ad": float}).to_csv(tmp_path / "data/hour-1/0.csv", index=False, sep=";", decimal=decimal)
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    assert retrain_hour(cluster, 0, ids=["ad"]).state == "published"
    margins = cluster.client.get_model().compute_margins(rows)
    expected_loss = np.logaddexp(0, np.where(rows["label"], -margins, margins)).mean()
    loss = retrain_hour(cluster, 1, ids=["ad"]).served_evaluation.log_loss
    check_expectation(loss == pytest.approx(expected_loss, rel=1e-6), (loss, expected_loss))


@pytest.mark.parametrize("text_type", [pa.string(), pa.binary()], ids=["shared field", "other keys"])
def test_gate_scores_a_model_of_integer_ids_on_a_column_that_has_become_text(start_cluster, tmp_path, text_type):
    rows = pa.table(generate_columns(0, ROW_COUNT))
    ids = [None if index % 5 == 0 else value for index, value in enumerate(rows["ad"].to_pylist())]
    texts = pa.array(["house" if value is None else str(value) for value in ids]).cast(text_type)
    index = rows.schema.get_field_index("ad")
    for hour, table in enumerate([rows, rows.set_column(index, "ad", texts)]):
        (tmp_path / f"data/hour-{hour}").mkdir(parents=True)
        pq.write_table(table, tmp_path / f"data/hour-{hour}/0.parquet")
    cluster = start_cluster(tmp_path / "data", "--workers=1", replica_count=1)
    assert retrain_hour(cluster, 0, ids=["ad"]).state == "published"
    margins = cluster.client.get_model().compute_margins(rows.set_column(index, "ad", pa.array(ids)))
    expected_loss = np.logaddexp(0, np.where(rows["label"], -margins, margins)).mean()
    assert retrain_hour(cluster, 1, ids=["ad"]).served_evaluation.log_loss == pytest.approx(expected_loss, rel=1e-5)


@pytest.mark.parametrize(
    ("seed", "noise_scale", "max_offset", "weight_sigma"),
    [
        pytest.param(3, 0.3, 30, 3, marks=expect_known_issue("it needs about 70 rounds"), id="slow"),
        pytest.param(
            0, 0.01, 3, 1, marks=expect_known_issue("the optimum is reached, but not certified"), id="stalled"
        ),
    ],
)
def test_nearly_separable_rows_converge_with_a_tiny_l2(seed, noise_scale, max_offset, weight_sigma):
    """A dense column leaks the label, the offsets have the wrong sign, and the weights are lognormal."""
    problem, generator = generate_problem(2000, seed=seed, item_count=200), np.random.default_rng(seed)
    signs = 2.0 * problem.labels - 1
    problem.features[:, 1] = signs + noise_scale * generator.normal(size=len(signs))
    problem.offsets = -max_offset * signs * generator.random(len(signs))
    problem.weights = generator.lognormal(0, weight_sigma, len(signs))
    fit = fit_problem(problem, l2=1e-9)
    check_expectation(fit.updates[-1].dense.failure is None, fit.updates[-1].dense.failure)
    objective = ExplicitObjective(problem, fit.updates[-1].state.id_l2, l2=1e-9)
    assert objective.compute_value(point := objective.convert_fit(fit)) <= objective.find_optimum(point) * (1 + 1e-6)
