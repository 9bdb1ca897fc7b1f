"""A category that is spelled with other digits than its cell's usual text matches that text, and no other number."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.data.profiling import profile_split
from detnewton.data.snapshots import find_files
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.objective.encoder import CategoryEncoder
from detnewton.objective.encoding import InputColumn
from detnewton.objective.profile import ProfileSum, SplitProfile, merge_profiles
from tests.encoding.test_float32_categories import predict_file
from tests.support.exports import load_onnx, load_skops
from tests.support.models import build_encoded_model

FLOAT16 = np.array([0.1, -19.99, 0.5, 7, 4112, 6e-8, 65504], np.float16)


def train_model(directory, name, *columns):
    """Write each column to a file as `x`. `name` is the categorical column, `x` or an element of it."""
    profiles = []
    for index, column in enumerate(columns):
        values, path = pa.concat_arrays([pa.array(column)] * 5), directory / f"{index}.parquet"
        pq.write_table(pa.table({"x": values, "label": np.arange(len(values)) % 2}), path)
        (file,) = find_files(str(path))
        split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable))
        profile = profile_split(file, split, DataSettings(categorical=(name,)), [name])
        profiles.append(decode_value(encode_value(profile), SplitProfile))
    merged, total = ProfileSum(), ProfileSum()
    merged.add_profile(merge_profiles(profiles))
    for profile in reversed(profiles):
        (part := ProfileSum()).add_profile(profile)
        total.add_sum(part)
    encoding = total.build_encoding([name], allows_missing=False)
    assert encoding == merged.build_encoding([name], allows_missing=False)
    return build_encoded_model(encoding)


def check_scores(model, directory, cases):
    """`cases` has pairs of a column and its expected scores, for `Model` and both exports."""
    (term,) = model.scorer.category_terms
    for predict_frame in model.predict_proba, load_onnx(model, directory), load_skops(model, directory):
        for column, expected in cases:
            np.testing.assert_allclose(predict_frame(pd.DataFrame({term.name: column})), expected, rtol=1e-12)


@pytest.mark.parametrize(
    "values", [FLOAT16, FLOAT16[3:5], np.float16([0.1, np.inf])], ids=["mixed", "integers", "infinity"]
)
def test_float16_category_matches_its_shortest_text(tmp_path, values):
    model = train_model(tmp_path, "x", values, pa.nulls(1, pa.float64()))
    expected = predict_file(model, tmp_path / "0.parquet")[: len(values)]
    (unseen,) = model.predict_proba({"x": ["unseen"]})
    assert len({*expected, unseen}) == len(values) + 1
    pd.DataFrame({"x": values}).to_csv(tmp_path / "rows.csv", index=False)
    texts = [np.format_float_scientific(value, trim="-") if value > 2048 else str(value) for value in values]
    is_small = np.abs(values) <= 2048
    np.testing.assert_array_equal(predict_file(model, tmp_path / "rows.csv")[is_small], expected[is_small])
    numbers = np.array(texts, float)[is_small]
    cases = [(column, expected) for column in (values, texts, [f"  {text}\t" for text in texts])]
    cases += [(pd.Series(list(values[is_small]), dtype=object), expected[is_small])]
    cases += [(column, expected[is_small]) for column in (numbers, numbers.astype(np.float32))]
    cases += [(column, unseen) for column in ([4110, 65500], [4110.0, 0.09998, -19.99], ["4110", "0.10001"])]
    cases += [([Decimal("4110"), Decimal("-19.99")], unseen)]
    check_scores(model, tmp_path, cases)


def test_float16_element_matches_its_shortest_text(tmp_path):
    model = train_model(tmp_path, "x[0]", pa.FixedSizeListArray.from_arrays(pa.array(FLOAT16[:2]), 1))
    check_scores(model, tmp_path, [(["0.1", "-19.98"], predict_file(model, tmp_path / "0.parquet")[:2])])


@pytest.mark.parametrize("columns", [[FLOAT16.astype(np.float32)], [FLOAT16.astype(float)], [FLOAT16, [-19.99]]])
def test_column_with_a_wider_type_has_no_float16_alias(tmp_path, columns):
    encoder = train_model(tmp_path, "x", *columns).scorer.category_terms[0].encoder
    assert set(encoder.encode_cells([0.1, "-19.98", "4.11e+03"])) == {encoder.other_offset}


def test_alias_of_a_stored_model_keeps_its_category():
    column = InputColumn("x", ("0.099975586", "0.10", "4110", "4112"), aliases=("0.1", "4.11e+03"))
    assert CategoryEncoder(column, matches_values=True).encode_cells(column.aliases).tolist() == [1, 2]
