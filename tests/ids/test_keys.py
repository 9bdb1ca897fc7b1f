"""An id has one key, whatever its container and whichever of the two loops hashes it."""

import itertools
from decimal import Decimal
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from detnewton.errors import CellError
from detnewton.model.categories import canonicalize_category
from detnewton.model.cell_text import AMBIGUOUS_MARKERS, NULL_MARKERS
from detnewton.model.encoding import CategoryType
from detnewton.model.ids.cells import NUMPY_HASHER, compute_item_keys, convert_cells
from detnewton.model.ids.fields import expand_items
from detnewton.model.ids.keys import cross_keys
from detnewton.model.ids.table import IdTable, encode_table
from detnewton.numerics.ids.hashing import COMPILED_HASHER
from detnewton.numerics.native import call_kernel

INTEGERS = [
    0,
    1,
    -1,
    7,
    10**8,
    10**16 + 1,
    -(2**63),
    2**63,
    10**19 - 1,
    10**19,
    2**64 - 1,
    2**64,
    2**64 + 1,
    10**19 + 2**64,
    10**20,
]
TEXTS = [
    *NULL_MARKERS,
    *AMBIGUOUS_MARKERS,
    *map(str, INTEGERS),
    *"07|-07|-0|+7|7.0|-7.00|-7|7.5|1.10|1.1| 7|7\0|a\nb|a\0b|tRuE|true|FALSE|é|e\u0301|\u3000a|a|--1".split("|"),  # noqa: SIM905
    *("x" * length for length in range(1, 35)),
]


def compute_keys(values, hasher=NUMPY_HASHER):
    cells = convert_cells(values)
    return expand_items(cells, compute_item_keys([cells], hasher)[0]).tolist()


def check_identities(texts):
    keys = compute_keys(texts)
    identities = [canonicalize_category(text, CategoryType.TEXT) for text in texts]
    assert len(set(keys)) == len(set(identities)) == len(set(zip(keys, identities, strict=True)))
    assert [key == 0 for key in keys] == [identity == "" for identity in identities]
    assert keys == compute_keys(identities) == compute_keys(pa.array(texts, pa.string()), COMPILED_HASHER)


def test_keys_are_equal_exactly_for_equal_text_categories():
    check_identities(TEXTS)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.text() | st.text("-+.0019 ", max_size=23) | st.text("nNuUlLaA/#", max_size=5), max_size=30))
def test_random_texts_have_the_keys_of_their_identities(texts):
    check_identities(texts)


@pytest.mark.parametrize("hasher", [NUMPY_HASHER, COMPILED_HASHER], ids=["numpy", "compiled"])
@pytest.mark.parametrize("type_code", "bhiqBHIQ")
def test_integers_have_the_keys_of_their_text(type_code, hasher):
    limits = np.iinfo(type_code)
    values = [limits.min, limits.max, *(value for value in INTEGERS if limits.min <= value <= limits.max)]
    assert compute_keys(np.array(values, type_code), hasher) == compute_keys(list(map(str, values)))


def test_every_container_gives_the_same_keys():
    numbers, texts = [7, None, -3, 7], ["7", None, "-3", "7"]
    arrays = [pa.array(texts, item) for item in (pa.string(), pa.large_string(), pa.string_view(), pa.binary())]
    arrays += [pa.array(numbers, item) for item in (pa.int8(), pa.float32(), pa.decimal128(9, 0), pa.decimal128(9, 2))]
    columns = [
        numbers,
        tuple(texts),
        [np.int32(7), pd.NA, Decimal("-3.0"), b"7"],
        np.array(numbers, float),
        np.array(["7", "", "-3", "7.0"]),
        np.ma.array([7, 1, -3, 7], mask=[0, 1, 0, 0]),
        *arrays,
        *(array.dictionary_encode() for array in arrays),
        *(pa.concat_arrays([array] * 4)[8:12] for array in arrays),
        *(pa.chunked_array([array[:1].dictionary_encode(), array[1:].dictionary_encode()]) for array in arrays),
        *(pd.Series(numbers, dtype=item) for item in (float, object, "Int64", "category", "int64[pyarrow]")),
        *(pd.Series(texts, dtype=item) for item in (None, object, "string[python]", "string[pyarrow]", "category")),
    ]
    for column in columns:
        assert compute_keys(column) == compute_keys(texts), column
    assert compute_keys([True, False]) == compute_keys(pa.array([True, False])) == compute_keys(["True", "FALSE"])
    assert compute_keys(INTEGERS) == compute_keys(list(map(str, INTEGERS)))
    assert compute_keys(pa.array([0, 10], pa.decimal128(38, 18))) == compute_keys([0, 10])


def test_binary_ids_keep_all_their_bytes():
    cells = [b"\xff\x01 ", b"\xff\x01\0", b" \xff\x01"]
    assert compute_keys(pa.array(cells, pa.binary(3)), COMPILED_HASHER) == compute_keys(cells)
    assert len(set(compute_keys(cells))) == 3


@pytest.mark.parametrize(
    "column",
    [[1, 2.5], np.array([1, 2.0**53]), pa.array([1, 2**24], pa.float32()), np.array([1, np.inf]), [[1, 2], [0.5]]],
)
def test_a_float_that_may_be_rounded_is_refused(column):
    with pytest.raises(CellError, match="cast the column") as error:
        compute_keys(column)
    assert error.value.row_index == 1


def test_stored_models_keep_their_keys():
    keys = np.array(compute_keys(["7", "-7", "007", "advertiser-12345"]), np.uint64)
    assert [f"{key:016x}" for key in [*keys, *cross_keys(keys[:1], keys[2:3])]] == [
        "63cbe1e459320dd4",
        "35812c172ac4fad8",
        "f8b96ad273f038e9",
        "6d12f58402bdb978",
        "17e33837f38bd1b2",
    ]


def test_regular_ids_and_their_pairs_do_not_collide():
    keys = np.array(compute_keys([*range(300), *(f"{index:016x}" for index in range(300))]), np.uint64)
    pairs = cross_keys(*map(np.array, zip(*itertools.product(keys, keys), strict=True)))
    assert len(np.unique(pairs)) == 600**2


@pytest.mark.parametrize("kernel", [None, partial(call_kernel, "search_keys")], ids=["numpy", "compiled"])
def test_the_table_finds_the_keys_of_each_field_only(kernel):
    generator = np.random.default_rng(0)
    keys = np.append(generator.integers(2**64, size=5000, dtype=np.uint64), np.array([1, 2, 3, 2**64 - 1], np.uint64))
    fields = [
        (np.sort(generator.choice(keys, count, replace=False)), generator.normal(size=count))
        for count in (0, 1, 2, 0, 9, 3000, 5004, 17, 0)
    ]
    table = IdTable(encode_table(fields), [len(item) for item, _ in fields])
    for index, (field_keys, values) in enumerate(fields):
        expected = dict(zip(field_keys, values.astype(np.float32), strict=True))
        assert table.find_coefficients(keys, np.array([index]), kernel).tolist() == [
            expected.get(key, 0) for key in keys
        ]
