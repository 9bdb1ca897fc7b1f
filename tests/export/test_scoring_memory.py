"""`predict` and `evaluate` decode long texts in bounded parts, as training does."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from detnewton.evaluation.evaluator import evaluate_files
from detnewton.evaluation.kept_columns import align_parts
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.numerics.native import load_kernels
from testing.models import build_encoded_model

ROW_COUNT = 200_000
TEXTS = [letter * 200 for letter in "abc"]
MODEL = build_encoded_model(Encoding(columns=(InputColumn("url", categories=tuple(TEXTS)),)))
INDICES = np.random.default_rng(0).integers(0, len(TEXTS), ROW_COUNT, np.int32)
NOTE_BYTES = 1500


def run_command(command, directory):
    """Return the command's result, and the peak of Arrow's allocations in this process."""
    path = str(directory / "rows.parquet")
    if command == "predict":
        result = score_file(MODEL, path, directory / "scores.arrow", ["note", "row"])
    else:
        result = [item.row_count for item in evaluate_files(MODEL, path, DataSettings(), ["note"]).segments]
    return result, pa.default_memory_pool().max_memory()


@pytest.mark.parametrize("command", ["predict", "evaluate"])
def test_row_group_of_repeated_texts_is_not_expanded_at_once(tmp_path, command):
    load_kernels()
    notes = [letter * NOTE_BYTES for letter in "xyz"]
    url, note = (pa.DictionaryArray.from_arrays(INDICES, values) for values in (TEXTS, notes))
    table = pa.table({"url": url, "note": note, "row": np.arange(ROW_COUNT), "label": np.arange(ROW_COUNT) % 2})
    pq.write_table(table, tmp_path / "rows.parquet", ROW_COUNT, store_schema=False)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        result, peak_byte_count = executor.submit(run_command, command, tmp_path).result()
    assert peak_byte_count < ROW_COUNT * NOTE_BYTES / 4
    if command == "evaluate":
        assert sorted(result) == sorted(np.bincount(INDICES))
        return
    with pa.memory_map(str(tmp_path / "scores.arrow")) as source:
        scores = pa.ipc.open_file(source).read_all()
        assert scores["row"].equals(table["row"])
        assert scores["note"].take(np.arange(0, ROW_COUNT, 99)).to_pylist() == [notes[i] for i in INDICES[::99]]
        margins = np.array(MODEL.coefficients)[INDICES]
        assert_allclose(scores["probability"], expit(MODEL.intercept + margins))
    (tmp_path / "scores.arrow").unlink()


def test_parts_with_different_boundaries_are_aligned():
    bounds = [0, 3, 4, 10], [0, 10], [0, 4, 7, 10]
    columns = [iter(pa.chunked_array([part]) for part in np.split(np.arange(10), item[1:-1])) for item in bounds]
    aligned = [[part.to_pylist() for part in parts] for parts in align_parts(columns)]
    assert aligned == [[rows] * 3 for rows in ([0, 1, 2], [3], [4, 5, 6], [7, 8, 9])]
