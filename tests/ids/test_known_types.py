"""Other files of a window must not change which of the newest hour's texts are equal."""

import numpy as np
import pyarrow as pa
import pytest

from tests.datasets.rows import encode_table, train_model, write_files


@pytest.mark.parametrize(
    ("option", "older", "newest", "cells", "expected"),
    [
        ("--ids", [b"US ", b"DE ", b"GBR"], ["US ", "DE ", "GBR"], ["US ", "US"], True),
        ("--ids", [True, False, True], ["007", "a", "7"], ["007", "7"], False),
        ("--categorical", [b"US ", b"M\x1aX", b"GBR"], [b"US ", b"DE ", b"GBR"], ["US ", "US"], True),
    ],
    ids=["binary", "boolean", "control_byte"],
)
def test_older_hour_does_not_change_which_texts_are_equal(tmp_path, option, older, newest, cells, expected):
    generator = np.random.default_rng(1)
    for hour, values in enumerate([older, newest]):
        indices, x = generator.integers(3, size=6000), generator.normal(size=6000)
        labels = generator.logistic(size=6000) < x + indices - 1
        rows = pa.table({"x": x, "code": pa.array(values).take(indices), "label": labels})
        write_files(tmp_path / f"hour-{hour}", {"0.parquet": encode_table(rows), "_SUCCESS": b""})
    model = train_model(tmp_path, tmp_path / "hour-1", "--window", 2, option, "code")
    margins = model.compute_margins({"x": [0.0, 0.0], "code": cells})
    assert (margins[0] == margins[1]) == expected
