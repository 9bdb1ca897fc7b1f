"""The segments of `evaluate --by` and of the gate are the categories that training finds in the same column."""

import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from detnewton.optimizer.statistics.segment_sums import SegmentSums
from detnewton.validation.segments import measure_segments
from testing.models import build_encoded_model, build_model

UUID = uuid.UUID(int=256)


def count_segment_rows(model, columns, directory):
    for index, cells in enumerate(columns):
        table = pa.table({"x": [0.0] * len(cells), "label": np.arange(len(cells)) % 2, "cell": cells})
        pq.write_table(table, directory / f"{index}.parquet")
    report = evaluate_files(model, str(directory), DataSettings(), ["cell"])
    return {segment.values["cell"]: segment.row_count for segment in report.segments}


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ([[True, False, True], [1, 0], ["Yes", "no", "NA"]], {"1": 4, "0": 3, None: 1}),
        ([[True, False, True]], {"true": 2, "false": 1}),
        ([pa.array([b"\0\1", b"\1\0", b"\0 "], pa.binary(2))], {"\\x0001": 1, "\\x0100": 1, "\\x0020": 1}),
        (
            [pa.array([UUID.bytes, None], pa.uuid()), pa.array([UUID.bytes], pa.binary(16)), [str(UUID)]],
            {str(UUID): 3, None: 1},
        ),
        ([[7, 8], ["007", "+8", "8"]], {"7": 2, "8": 3}),
        ([[7, 1], ["007", "true", "NA", "news"]], dict.fromkeys(["7", "1", "007", "true", "NA", "news"], 1)),
    ],
)
def test_evaluation_has_one_segment_for_each_category(tmp_path, columns, expected):
    assert count_segment_rows(build_model(feature_names=["x"], coefficients=[1.0]), columns, tmp_path) == expected


def test_evaluation_uses_the_type_that_the_model_stores(tmp_path):
    encoding = Encoding(columns=(InputColumn("cell", ("news",), category_type=CategoryType.TEXT),))
    model = build_encoded_model(encoding)
    assert count_segment_rows(model, [["7", "007"]], tmp_path) == {"7": 1, "007": 1}


def test_gate_has_one_segment_for_each_category():
    names = ['flag="true"', 'flag="1"', 'flag="0"', 'site="true"', 'site="1"', r'site="a=\"b\""']
    values = np.outer([7, 1, 2, 4, 1, 2, 4], [1.0, 0.5, 0.0, 0.0]).ravel()
    segments = measure_segments(SegmentSums(1.0, 1.0, np.empty(0), names, values), [], 1.0)
    assert list(zip(segments.names, segments.weights, strict=True))[:5] == list(
        zip(names[1:], [3, 4, 1, 2, 4], strict=True)
    )
