"""A column that was added to a table after every file of the scored partition was written."""

import numpy as np
import pytest
from deltalake import write_deltalake

from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import append_hours, create_rows, train_model


@expect_known_issue("an added column is searched for in the input's files, and not in the table's schema")
@pytest.mark.parametrize("arguments", [("predict", "--keep=z"), ("evaluate", "--by=z"), ("evaluate",)])
def test_added_column_is_null_in_an_earlier_partition(tmp_path, arguments):
    table = append_hours(tmp_path / "table", [1])
    rows = create_rows(2, 1).append_column("z", [np.arange(3000) % 3])
    write_deltalake(table, rows, partition_by=["hour"], mode="append", schema_mode="merge")
    command, *options = arguments
    settings = {"features": ("x", "y")} if options else {"features": ("x", "y", "z"), "missing": "indicator"}
    train_model(table, **settings).save(tmp_path / "model.json")
    assert run_command(command, tmp_path / "model.json", table, *options).returncode == 0

    result = run_command(command, tmp_path / "model.json", table / "hour=1", *options)

    assert result.returncode == 0 or "'z'" in result.stderr, result.stderr
    check_expectation(result.returncode == 0, result.stderr)
