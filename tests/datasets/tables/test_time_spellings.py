"""A Delta timestamp partition is one value, however its writers have spelled it."""

import json
from datetime import UTC, datetime

import pyarrow as pa
from deltalake import write_deltalake

from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from testing.models import build_model

SPELLINGS = "2027-03-01T05:00:00.000000Z", "2027-03-01 05:00:00", "2027-03-01 05:00:00.000000"


def test_each_time_has_the_spelling_of_its_first_file(tmp_path):
    for version, text in enumerate([*SPELLINGS, "2027-03-01 05:00:00.000001", None]):
        times = [datetime(2027, 3, 1, version, tzinfo=UTC)] * 2
        rows = pa.table({"x": [0.0, 1.0], "label": [0, 1], "ts": times})
        write_deltalake(tmp_path, rows, partition_by=["ts"], mode="append")
        path = tmp_path / "_delta_log" / f"{version:020}.json"
        actions = list(map(json.loads, path.read_text().splitlines()))
        for action in filter(None, (action.get("add") for action in actions)):
            action.update(partitionValues={"ts": text}, modificationTime=1000 * (version + 1), stats=None)
        path.write_text("\n".join(map(json.dumps, actions)))
    model = build_model(feature_names=["x"], coefficients=[1.0])
    report = evaluate_files(model, str(tmp_path), DataSettings(), ["ts"])
    row_counts = {segment.values["ts"]: segment.row_count for segment in report.segments}
    assert row_counts == {SPELLINGS[0]: 6, "2027-03-01 05:00:00.000001": 2, None: 2}
