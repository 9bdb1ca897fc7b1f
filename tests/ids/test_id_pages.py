"""The page decoder of id columns, against the keys of the cells that were written."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DataSettings
from detnewton.loading import id_blocks
from detnewton.model.ids.cells import compute_item_keys, convert_cells
from testing.id_rows import load_chunks, write_table

SETTINGS = DataSettings(ids=("id*",), cross=("id_text:id_long",))
TEXTS = [
    "",
    "007",
    "-12",
    "-",
    "0",
    "9" * 20,
    "9" * 21,
    *(f"site-{index}.example" * (1 + index % 3) for index in range(700)),
]


def build_table(row_count, texts=TEXTS):
    generator = np.random.default_rng(0)

    def draw_cells(values, data_type, null_share=0.2):
        cells = [values[index] for index in generator.integers(len(values), size=row_count)]
        return pa.array(cells, data_type, mask=generator.random(row_count) < null_share)

    table = pa.table(
        {
            "label": draw_cells([0, 1], pa.int32(), 0),
            "id_required": draw_cells(texts, pa.large_binary(), 0),
            "id_text": draw_cells(texts, pa.string()),
            "id_long": draw_cells([-(2**63), 2**63 - 1, *range(-300, 300)], pa.int64()),
            "id_int": draw_cells([-(2**31), 2**31 - 1, -1, 0], pa.int32()),
            "id_constant": draw_cells(["a"], pa.string(), 0).dictionary_encode(),
            "id_null": draw_cells(["a"], pa.string(), 1),
        }
    )
    return table.cast(table.schema.set(1, table.field(1).with_nullable(False)))


def load_keys(path, **options):
    """Return the row keys by field name, and each chunk's column hashes."""
    encoding, chunks = load_chunks(path, SETTINGS, **options)
    slices, keys = [part for rows, _ in chunks for part in rows.slices], {}
    for index, field in enumerate(encoding.id_fields):
        dictionary_keys = slices[0].id_blocks[index].dictionary.get_keys()
        keys[field.name] = dictionary_keys[np.concatenate([part.id_blocks[index].slots for part in slices])].tolist()
    return keys, [summary.column_hashes for _, summary in chunks]


def load_keys_with_arrow(path, **options):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(id_blocks, "decode_id_columns", lambda _, columns: [(column, None) for column in columns])
        return load_keys(path, **options)


@pytest.mark.parametrize("max_byte_count", [2**28, 10**5])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_dictionary": False, "compression": "none"},
        {"compression": "zstd"},
        {"data_page_version": "2.0", "write_page_checksum": True, "row_group_size": 700},
        {"dictionary_pagesize_limit": 2000, "data_page_size": 500, "write_batch_size": 70, "version": "1.0"},
    ],
)
def test_decoder_gives_the_keys_and_hashes_of_arrow(tmp_path, monkeypatch, options, max_byte_count):
    path = write_table(table := build_table(3000), tmp_path / "rows.parquet", **options)
    expected = load_keys_with_arrow(path, max_byte_count=max_byte_count)
    monkeypatch.delattr(id_blocks, "read_id_parts")
    keys, hashes = load_keys(path, max_byte_count=max_byte_count)
    assert (keys, hashes) == expected
    assert (len(hashes) > 1) == (max_byte_count < 2**28)
    for name in table.column_names[1:]:
        assert keys[name] == compute_item_keys([convert_cells(table[name].to_pylist())])[0].tolist()


@pytest.mark.parametrize(
    ("text", "options"),
    [
        *((text, {}) for text in (" 007", "-12.0", "NULL", "Zürich")),
        ("a", {"compression": "gzip"}),
        (
            "a",
            {
                "use_dictionary": False,
                "column_encoding": {"id_text": "DELTA_BYTE_ARRAY", "id_long": "DELTA_BINARY_PACKED"},
            },
        ),
    ],
)
def test_arrow_reads_what_the_decoder_refuses(tmp_path, text, options):
    table = build_table(200, [*TEXTS[:9], text])
    keys, _ = load_keys(write_table(table, tmp_path / "rows.parquet", **options))
    assert keys == load_keys(write_table(table, tmp_path / "rows.arrow"))[0]


@pytest.mark.parametrize("options", [{}, {"use_dictionary": False}, {"data_page_version": "2.0"}])
def test_corrupt_chunk_gives_the_result_of_arrow(tmp_path, options):
    path = write_table(
        build_table(60, TEXTS[:9]), tmp_path / "rows.parquet", compression="none", write_statistics=False, **options
    )
    content, group, generator = path.read_bytes(), pq.read_metadata(path).row_group(0), np.random.default_rng(0)
    start, stop = (
        group.column(index).dictionary_page_offset or group.column(index).data_page_offset for index in (2, 5)
    )
    encoding, error_count = load_chunks(path, SETTINGS)[0], 0
    for offset in generator.integers(start, stop, 60):
        changed, results = bytearray(content), []
        changed[offset] ^= 1 << int(generator.integers(8))
        path.write_bytes(changed)
        for load in load_keys, load_keys_with_arrow:
            try:
                results.append(load(path, encoding=encoding))
            except DetnewtonError:
                results.append(None)
        assert results[0] == results[1], offset
        error_count += results[0] is None
    assert error_count
