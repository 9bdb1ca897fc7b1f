"""Arrow files of metadata version V4, and remote ones with many dictionaries or texts, are measured correctly."""

import itertools
import struct
import threading

import numpy as np
import pyarrow as pa
import pytest

from detnewton.formats.settings import DataSettings
from detnewton.loading.split_reader import check_batch_bytes
from detnewton.readers import tables
from detnewton.readers.arrow import batches as arrow_batches
from detnewton.readers.arrow import vectors as arrow_vectors
from detnewton.readers.stores.data_file import DataFile
from testing.known_issues import check_expectation, expect_known_issue
from testing.split_sources import build_source, write_batches
from tests.readers.buckets import upload_source
from tests.readers.long_texts import COLUMNS, ROW_COUNT, WRITERS, measure_peak_bytes

pytestmark = pytest.mark.usefixtures("isolate_client")

MEMORY_LIMIT = 10**9
VECTORS = pa.array([None] * 3 + [[1.0] * 7] * (ROW_COUNT - 3))


@pytest.fixture(autouse=True)
def measure_small_remote_files(monkeypatch):
    monkeypatch.setattr("detnewton.loading.split_reader._MEASURED_REMOTE_FILE_BYTES", 0)


def read_vector_lengths(source):
    return tables.open_table(source.files[0], DataSettings()).vector_lengths


def write_v4_stream(path, batch, codec):
    """As in Arrow 0.17, only the custom metadata names the codec."""
    options = pa.ipc.IpcWriteOptions(metadata_version=pa.ipc.MetadataVersion.V4, compression=codec)
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), batch.schema, options=options) as writer:
        writer.write_batch(batch, codec and {"other": "1", "ARROW:experimental_compression": codec.upper()})
    content = sink.getvalue().to_pybytes()
    if codec:
        _, message = pa.ipc.MessageReader.open_stream(content)
        metadata = bytearray(message.metadata)
        root = arrow_batches._follow_offset(metadata, 0)
        header_field = arrow_batches._find_field(metadata, root, arrow_batches._HEADER_SLOT)
        header = arrow_batches._follow_offset(metadata, header_field)
        vtable = header - struct.unpack_from("<i", metadata, header)[0]
        struct.pack_into("<H", metadata, vtable + arrow_batches._COMPRESSION_SLOT, 0)
        content = content.replace(message.metadata.to_pybytes(), metadata)
    assert pa.ipc.open_stream(content).read_next_batch().equals(batch)
    path.write_bytes(content)
    return path


@pytest.mark.parametrize("codec", [None, "lz4", "zstd"])
@pytest.mark.parametrize("name", ["string", "struct", "view", "union", "runs"])
def test_v4_batch_is_measured_and_shows_its_vector_length(tmp_path, monkeypatch, codec, name):
    batch = pa.record_batch({"a": COLUMNS[name], "x": np.zeros(ROW_COUNT), "v": VECTORS, "b": COLUMNS["string"]})
    path = write_v4_stream(tmp_path / "a.arrow", batch, codec)
    monkeypatch.setattr(tables, "validate_batch", lambda *_: pytest.fail("a batch was read"))
    assert read_vector_lengths(build_source(path)) == {"v": 7} | ({"a.b": 125} if name == "struct" else {})
    assert 2_000_000 < measure_peak_bytes(path) < 2_200_000


def test_batch_is_read_if_its_offsets_are_outside_the_elements(tmp_path, monkeypatch):
    """The offsets are those of a file with the other byte order, which only Arrow's reader converts."""
    monkeypatch.setattr(arrow_vectors._StoredArray, "_read_items", lambda *_: [0, 7 << 24])
    path = write_batches(tmp_path / "a.arrow", {"v": VECTORS}, ROW_COUNT)
    assert read_vector_lengths(build_source(path)) == {"v": 7}


@WRITERS
def test_remote_batches_are_read_if_the_examined_ones_have_no_vector(tmp_path, bucket, create_writer):
    path = write_batches(tmp_path / "a.arrow", {"v": pa.array([None] * 20 + [[1.0] * 7])}, 1, create_writer)
    assert read_vector_lengths(upload_source(bucket, path)) == {"v": 7}


@pytest.mark.parametrize("compression", [None, "lz4"])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_remote_stream_is_measured_after_many_dictionaries(tmp_path, bucket, compression, is_replaced):
    """Each of the 20 batches has 230 KB."""

    def build_batch(index):
        column = pa.DictionaryArray.from_arrays(np.zeros(1000, np.int8), [f"value {index * is_replaced}" * 5])
        columns = {f"t{number}": column for number in range(30)}
        return pa.record_batch(columns | {f"x{number}": np.zeros(1000) for number in range(25)})

    path, table = tmp_path / "a.arrow", pa.Table.from_batches(map(build_batch, range(20)))
    write_batches(path, table, 1000, pa.ipc.new_stream, compression)
    assert check_batch_bytes(upload_source(bucket, path), MEMORY_LIMIT, []) >= 460_000
    assert len(bucket.proxy.pop_requests()) <= 20


def write_text_columns(path, column_count, create_writer=pa.ipc.new_file):
    """Each buffer is stored in over 64 KiB, so no two lengths share a request."""
    texts = pa.array(np.random.default_rng(0).integers(0, 10**9, 40_000)).cast(pa.string())
    return write_batches(path, {f"t{index}": texts for index in range(column_count)}, len(texts), create_writer, "lz4")


@WRITERS
def test_lengths_of_remote_buffers_are_requested_concurrently(tmp_path, bucket, monkeypatch, create_writer):
    def await_other_requests(file, start, stop):
        if stop - start == 8 and start > first_buffer_stop and next(counter) < barrier.parties:
            barrier.wait(20)
        return read_blocks(file, start, stop)

    barrier, counter, read_blocks = threading.Barrier(4), itertools.count(), DataFile.read_blocks
    path, first_buffer_stop = write_text_columns(tmp_path / "a.arrow", 10, create_writer), 2**16
    source = upload_source(bucket, path)
    monkeypatch.setattr(DataFile, "read_blocks", await_other_requests)
    assert check_batch_bytes(source, MEMORY_LIMIT, []) == measure_peak_bytes(path)
    assert next(counter) >= barrier.parties and not barrier.broken


@expect_known_issue("the uncompressed length of each large text buffer of a sampled batch takes a request")
def test_request_count_does_not_grow_with_the_text_columns(tmp_path, bucket):
    check_batch_bytes(upload_source(bucket, write_text_columns(tmp_path / "a.arrow", 20)), MEMORY_LIMIT, [])
    request_count = len(bucket.proxy.pop_requests())
    check_expectation(request_count < 20, f"{request_count} requests")


@expect_known_issue("the header of each dictionary before the second batch takes a serial request")
def test_request_count_does_not_grow_with_the_dictionaries(tmp_path, bucket):
    """Each of the 40 dictionaries has over 64 KiB, so no two headers share a request."""
    values = pa.array(range(10**9, 10**9 + 6000)).cast(pa.string())
    column = pa.DictionaryArray.from_arrays(np.zeros(1000, np.int16), values)
    columns = {f"t{index}": column for index in range(40)}
    path = write_batches(tmp_path / "a.arrow", columns, 250, pa.ipc.new_stream, None)
    check_batch_bytes(upload_source(bucket, path), MEMORY_LIMIT, [])
    request_count = len(bucket.proxy.pop_requests())
    check_expectation(request_count < 20, f"{request_count} requests")
