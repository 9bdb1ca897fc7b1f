"""`train` refuses ambiguous backslashes and points, until an option settles them."""

import pytest

from tests.cli.training import try_train_model


@pytest.mark.parametrize("name", ["rows.csv", "my rows!.csv"])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_ambiguous_cell_is_refused_only_in_a_column_in_use(tmp_path, name, worker_count):
    hosts = ["web"] * 150 + [r"\\nas"] + ["web"] * 49
    lines = (rf'{index % 7},"a \"b\", c\\\\d",{host},{index % 3 == 0:d}' for index, host in enumerate(hosts))
    (path := tmp_path / name).write_text("\n".join(["x,title,host,label", *lines, ""]))
    model, errors = try_train_model(path, f"--workers={worker_count}", "--categorical=title", "--exclude=host")
    assert model and model.row_count == 200, errors
    assert [column.categories for column in model.encoding.columns] == [None, (r'a "b", c\\d',)]
    model, errors = try_train_model(path, f"--workers={worker_count}", "--categorical=title,host")
    assert model is None and "two backslashes in column 'host' on line 152" in errors
    model, errors = try_train_model(path, f"--workers={worker_count}", "--categorical=title,host", "--escapes=quoted")
    assert model and model.row_count == 200, errors


def test_decimal_comma_in_another_file_makes_a_point_ambiguous(tmp_path):
    (directory := tmp_path / "data").mkdir()
    for name, cells in {"a.tsv": "{}.300\t12", "b.tsv": "54{}\t12,53"}.items():
        lines = (f"{cells.format(1 + index % 7)}\t{index % 3 == 0:d}\n" for index in range(100))
        (directory / name).write_text("income\tprice\tlabel\n" + "".join(lines))
    model, errors = try_train_model(directory, "--workers=2")
    assert model is None and "'price' has a decimal comma, and column 'income'" in errors
    model, errors = try_train_model(directory, "--workers=2", "--decimal=,")
    assert model and model.row_count == 200, errors
