"""The held-out rows of a table."""

import numpy as np
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from detnewton.cluster.training import open_trainer
from detnewton.formats.settings import TrainingSettings
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import L2, create_rows


def train_with_holdout(path, worker_count):
    settings = TrainingSettings(l2=L2, features=("x", "y"), holdout_fraction=0.1)
    with open_trainer(path, settings, worker_count=worker_count) as trainer:
        return trainer.run_retrain()


@pytest.fixture(params=[False, True], ids=["numeric", "text key"])
def table_path(request, tmp_path):
    for seed in range(3):
        rows = create_rows(1, seed).to_pydict()
        if request.param:
            rows |= {"x": np.sign(rows["x"]), "y": np.sign(rows["y"]), "id": [f"{seed}-{row}" for row in range(3000)]}
        if seed == 2:
            rows["added"] = np.arange(3000.0)
        write_deltalake(tmp_path / "table", pa.table(rows), partition_by=["hour"], mode="append", schema_mode="merge")
    return tmp_path / "table"


def compact_table(path):
    DeltaTable(path).optimize.z_order(["y"])
    assert len(DeltaTable(path).vacuum(0, dry_run=False, enforce_retention_duration=False)) == 3


def assert_same_rows(actual, expected):
    assert actual.held_out.row_count == expected.held_out.row_count
    assert actual.held_out.click_rate == pytest.approx(expected.held_out.click_rate)
    np.testing.assert_allclose(actual.model.coefficients, expected.model.coefficients, atol=2e-4)


def test_held_out_rows_have_their_fraction_and_do_not_depend_on_the_worker_count(table_path):
    before = train_with_holdout(table_path, 2)
    assert 800 < before.held_out.row_count < 1000
    assert_same_rows(train_with_holdout(table_path, 1), before)
    compact_table(table_path)
    assert 800 < train_with_holdout(table_path, 1).held_out.row_count < 1000


@expect_known_issue("rows are held out by their file and index")
def test_reordering_compaction_and_vacuum_keep_the_rows(table_path):
    before = train_with_holdout(table_path, 2)
    compact_table(table_path)
    after = train_with_holdout(table_path, 1)
    counts = [(result.held_out.row_count, result.held_out.click_rate) for result in (before, after)]
    check_expectation(counts[1] == pytest.approx(counts[0]), counts)
    assert_same_rows(after, before)


def test_repeated_rows_are_sampled_independently(tmp_path):
    rows = create_rows(1, 0, 9000).to_pydict()
    write_deltalake(tmp_path / "table", pa.table(rows | {"x": np.sign(rows["x"]), "y": np.sign(rows["y"])}))
    held_out = train_with_holdout(tmp_path / "table", 1).held_out
    assert 800 < held_out.row_count < 1000
    assert held_out.click_rate == pytest.approx(0.5, abs=0.06)


def test_held_out_rows_of_repeated_ids_do_not_depend_on_the_label(tmp_path):
    """The ids are distinct in the first rows. Holding out all clicks or all non-clicks of an id inverts the AUC."""
    generator, ids = np.random.default_rng(0), np.tile(np.arange(5000), 40)
    labels = generator.logistic(size=len(ids)) < generator.normal(size=5000)[ids]
    write_deltalake(tmp_path / "table", pa.table({"label": labels.astype(np.int32), "ad": ids, "position": ids % 4}))
    with open_trainer(
        tmp_path / "table", TrainingSettings(ids=("ad",), holdout_fraction=0.1), worker_count=1
    ) as trainer:
        assert trainer.run_retrain().held_out.auc == pytest.approx(0.72, abs=0.05)
