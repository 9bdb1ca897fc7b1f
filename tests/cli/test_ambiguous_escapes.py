"""Two backslashes that may be one matter only in a column that is read."""

import pytest

from tests.cli.test_partitioning import train_model


@pytest.mark.parametrize("name", ["rows.csv", "my rows!.csv"])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_ambiguous_cell_is_refused_only_in_a_column_in_use(tmp_path, name, worker_count):
    hosts = ["web"] * 150 + [r"\\nas"] + ["web"] * 49
    lines = (rf'{index % 7},"a \"b\", c\\\\d",{host},{index % 3 == 0:d}' for index, host in enumerate(hosts))
    (path := tmp_path / name).write_text("\n".join(["x,title,host,label", *lines, ""]))
    model, errors = train_model(path, f"--workers={worker_count}", "--categorical=title", "--exclude=host")
    assert model and model.row_count == 200, errors
    assert [column.categories for column in model.encoding.columns] == [None, (r'a "b", c\\d',)]
    model, errors = train_model(path, f"--workers={worker_count}", "--categorical=title,host")
    assert model is None and "two backslashes in column 'host' on line 152" in errors
