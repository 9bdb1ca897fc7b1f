"""Hadoop's `.crc` files and the last lines of CSV parts show that a part was changed, cut or lost."""

import io
import math
import random
import zlib
from contextlib import suppress
from itertools import pairwise
from unittest.mock import Mock, patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import FileFormat
from detnewton.readers.stores import s3_credentials
from detnewton.readers.stores.chunk_checksums import ChunkChecksums
from detnewton.readers.stores.hadoop_checksums import attach_checksums
from detnewton.readers.tables import count_rows, open_table
from testing import object_store
from testing.known_issues import check_expectation, expect_known_issue
from testing.tables import create_rows, train_model
from tests.readers.hadoop_files import encode_checksums

pytestmark = pytest.mark.usefixtures("isolate_client")

JOB = "0b21d4a2-7c1e-4f0a-9d55-3e8a6c1f9b70"
LINES = [b"x,label\n", *(b"%05d,1\n" % index for index in range(150))]
"""Each has 8 bytes, so 64 of them share a checksum."""


@pytest.fixture(params=["local", "remote"])
def count_stored_rows(request, tmp_path):
    """Return a function that stores files by name, and counts the rows of their directory."""

    def store_and_count(contents):
        if request.param == "remote":
            (remote := request.getfixturevalue("bucket")).put_objects(contents)
        else:
            for name, content in contents.items():
                (tmp_path / name).write_bytes(content)
        files = find_files(remote.uri if request.param == "remote" else str(tmp_path))
        return sum(count_rows(file, DETECTED_DIALECT) for file in files)

    return store_and_count


@pytest.mark.parametrize(("line_count", "kept_count"), [(151, 150), (151, 128), (151, 10), (128, 127), (128, 0)])
def test_cut_part_is_refused(count_stored_rows, line_count, kept_count):
    content = b"".join(LINES[:line_count])
    contents = {"part-0.csv": content, ".part-0.csv.crc": encode_checksums(content), "part-1.csv": content}
    assert count_stored_rows(contents) == 2 * (line_count - 1)
    with pytest.raises(InputError, match=r"do not match Hadoop's checksums in \.part-0\.csv\.crc"):
        count_stored_rows({"part-0.csv": b"".join(LINES[:kept_count])})


@pytest.mark.parametrize("checksums", [b"", b"part-0.csv 1234ABCD\n"])
def test_other_file_of_that_name_is_ignored(count_stored_rows, checksums):
    assert count_stored_rows({"part-0.csv": b"".join(LINES), ".part-0.csv.crc": checksums}) == 150


def test_part_that_was_written_empty_is_skipped(count_stored_rows):
    contents = {"part-0.csv": b"", ".part-0.csv.crc": encode_checksums(b""), "part-1.csv": b"".join(LINES)}
    assert count_stored_rows(contents) == 150


def test_name_that_leaves_no_room_for_checksums_is_read(tmp_path):
    (tmp_path / f"{'n' * 251}.csv").write_bytes(b"".join(LINES))
    assert count_rows(*find_files(str(tmp_path)), DETECTED_DIALECT) == 150


def test_link_cycle_in_place_of_checksums_is_ignored(tmp_path):
    (path := tmp_path / "rows.csv").write_bytes(b"".join(LINES))
    (tmp_path / ".rows.csv.crc").symlink_to(".rows.csv.crc")
    assert count_rows(*find_files(str(path)), DETECTED_DIALECT) == 150


@pytest.mark.parametrize(("key_length", "is_requested"), [(1019, True), (1020, False)])
def test_key_above_the_limit_of_an_object_store_is_not_requested(key_length, is_requested):
    file = Mock(path="bucket/" + "part-0".ljust(key_length, "0"), is_local=False, format=FileFormat.CSV)
    file.store.find_file.return_value = None
    attach_checksums(file)
    assert file.store.find_file.called == is_requested


def test_transient_lookup_error_does_not_skip_the_check():
    file = Mock(path="bucket/part-0.csv", is_local=False, format=FileFormat.CSV)
    file.store.find_file.side_effect = ConnectionError("status code: 503")
    with pytest.raises(ConnectionError):
        attach_checksums(file)


@pytest.mark.parametrize("line_count", [150, 400_000], ids=["within_the_head", "beyond_the_head"])
def test_changed_digit_in_the_middle_of_a_part_is_refused(count_stored_rows, line_count):
    content = LINES[0] + LINES[1] * line_count
    assert count_stored_rows({"part-0.csv": content, ".part-0.csv.crc": encode_checksums(content)}) == line_count
    offset = len(content) - 600
    with pytest.raises(InputError, match="do not match Hadoop's checksums"):
        count_stored_rows({"part-0.csv": content[:offset] + b"7" + content[offset + 1 :]})


@pytest.mark.parametrize("name", ["part-0.parquet", "part-0.arrow"])
def test_flipped_bit_in_a_file_without_page_checksums_is_refused(tmp_path, name):
    rows, sink = create_rows(0, 0), io.BytesIO()
    if name.endswith("parquet"):
        pq.write_table(rows, sink, compression="none", use_dictionary=False)
    else:
        with pa.ipc.new_file(sink, rows.schema) as writer:
            writer.write_table(rows)
    (tmp_path / name).write_bytes(content := bytearray(sink.getvalue()))
    (tmp_path / f".{name}.crc").write_bytes(encode_checksums(content))
    assert train_model(tmp_path).row_count == len(rows)
    content[content.index(np.asarray(rows["x"][:2]).tobytes()) + 7] ^= 0x80
    (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match="do not match Hadoop's checksums"):
        train_model(tmp_path)


@pytest.mark.parametrize("row_count", [100, 400_000], ids=["one_request", "beyond_the_buffered_ends"])
@pytest.mark.parametrize("suffix", ["parquet", "arrow"])
def test_flipped_bit_in_a_remote_part_is_refused(bucket, suffix, row_count):
    generator, sink = np.random.default_rng(0), io.BytesIO()
    rows = pa.table({"label": generator.random(row_count) < 0.5, "x": generator.normal(size=row_count)})
    if suffix == "parquet":
        pq.write_table(rows, sink, compression="none", use_dictionary=False)
    else:
        with pa.ipc.new_file(sink, rows.schema) as writer:
            writer.write_table(rows)
    content, name = sink.getvalue(), f"part-1.{suffix}"
    bucket.put_objects({f"part-0.{suffix}": content, name: content, f".{name}.crc": encode_checksums(content)})
    assert train_model(bucket.uri).row_count == 2 * row_count
    offsets = [content.rindex(np.asarray(rows["x"][index : index + 2]).tobytes()) for index in (0, row_count - 2)]
    for offset in *offsets, *[content.rfind(b"parquet-cpp")] * (suffix == "parquet"):
        bucket.put_objects({name: content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]})
        with pytest.raises(InputError, match="do not match Hadoop's checksums"):
            train_model(bucket.uri)


@pytest.mark.parametrize("status_code", [404, 403])
def test_corrupt_remote_part_is_refused_after_the_lookup_of_an_absent_checksum_file(bucket, monkeypatch, status_code):
    def answer_head_request(handler):
        return handler.send_error(status_code) if ".part-0.parquet.crc" in handler.path else do_head(handler)

    pq.write_table(pa.table({"label": [0, 1]}), sink := io.BytesIO())
    content, do_head = sink.getvalue(), object_store._Handler.do_HEAD
    corrupt = content.replace(b"parquet-cpp", b"parquet-cpq")
    bucket.put_objects(
        {"part-0.parquet": content, "part-1.parquet": corrupt, ".part-1.parquet.crc": encode_checksums(content)}
    )
    monkeypatch.setattr(object_store._Handler, "do_HEAD", answer_head_request)
    intact_file, corrupt_file = (file.store.find_file(file.path) for file in find_files(bucket.uri))
    assert open_table(intact_file, DataSettings()).schema.names == ["label"]
    with pytest.raises(InputError, match="do not match Hadoop's checksums"):
        open_table(corrupt_file, DataSettings())


def test_denied_lookups_do_not_renew_the_credentials(bucket, monkeypatch):
    def answer_head_request(handler):
        return handler.send_error(403) if ".crc" in handler.path else do_head(handler)

    do_head = object_store._Handler.do_HEAD
    bucket.put_objects({f"part-{index}.{suffix}": b"content" for index in range(3) for suffix in ("parquet", "csv")})
    files = [file.store.find_file(file.path) for file in find_files(bucket.uri)]
    monkeypatch.setattr(object_store._Handler, "do_HEAD", answer_head_request)
    monkeypatch.setattr(s3_credentials, "_MIN_LOOKUP_INTERVAL_SECONDS", math.inf)
    with patch.object(files[0].store._credentials, "_find_key") as find_key:
        assert list(map(attach_checksums, files)) == list(files)
        assert not find_key.called


@pytest.mark.parametrize("seed", range(100))
def test_any_range_in_any_blocks_is_returned_exactly_unless_it_is_corrupt(seed):
    generator = random.Random(seed)
    content = generator.randbytes(generator.choice([1, 512, 2048, 3000]))
    stored = encode_checksums(content)[8:]
    checksums = ChunkChecksums(len(content), 512, lambda start, stop: stored[start:stop], "mismatch")
    start, stop = sorted(generator.sample(range(len(content) + 1), 2))
    first, last = checksums.expand_range(start, stop)
    bounds = sorted({first, last, *generator.choices(range(first, last), k=generator.randrange(6))})

    def read_range(source):
        blocks = (memoryview(source)[left:right] for left, right in pairwise(bounds))
        return b"".join(checksums.verify_blocks(blocks, start, stop))

    assert read_range(content) == content[start:stop]
    (corrupt := bytearray(content))[generator.randrange(start, stop)] ^= 1
    with pytest.raises(InputError, match="mismatch"):
        read_range(corrupt)


@pytest.mark.parametrize("directory", ["", "site=b/"])
def test_part_whose_checksums_remain_is_missing(tmp_path, directory):
    (tmp_path / "site=b").mkdir()
    (tmp_path / f"part-00000-{JOB}-c000.csv").write_bytes(content := b"".join(LINES))
    (tmp_path / f".part-00001-{JOB[::-1]}-c000.csv.crc").write_bytes(encode_checksums(content))
    assert len(find_files(str(tmp_path))) == 1, "`rm *` leaves the checksums of an earlier job"
    (tmp_path / f"{directory}.part-00001-{JOB}-c000.csv.crc").write_bytes(encode_checksums(content))
    with pytest.raises(DataUnavailableError, match="checksums of the absent part part-00001"):
        find_files(str(tmp_path))
    (tmp_path / "_manifest.json").write_text("{}")
    assert len(find_files(str(tmp_path))) == 1, "the manifest counts that part as missing"


@pytest.mark.parametrize(
    ("suffix", "absent_content"), [(f"-{JOB}-c000.csv", b""), (".csv", LINES[0])], ids=["empty", "rerun"]
)
def test_checksums_of_an_empty_part_or_of_an_unidentified_job_are_ignored(tmp_path, suffix, absent_content):
    (tmp_path / f"part-r-00000{suffix}").write_bytes(b"".join(LINES))
    (tmp_path / f".part-r-00001{suffix}.crc").write_bytes(encode_checksums(absent_content))
    assert len(find_files(str(tmp_path))) == 1


@expect_known_issue("the checksums equal those that `rm *` leaves of an earlier job with more parts")
def test_lost_part_without_a_job_id_is_missing(tmp_path):
    (tmp_path / "part-r-00000.csv").write_bytes(content := b"".join(LINES))
    (tmp_path / ".part-r-00001.csv.crc").write_bytes(encode_checksums(content))
    with suppress(DataUnavailableError):
        files = find_files(str(tmp_path))
        check_expectation(len(files) == 2, files)


@pytest.mark.parametrize("trailer", ["", " " * 9, "\x1a"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_part_that_is_cut_within_its_last_cell_is_refused(count_stored_rows, encoding, trailer):
    name, text = f"part-00003-{JOB}-c000.csv", "label,x\n0,1.25\n1,2.75\n"
    assert count_stored_rows({name: (text + trailer).encode(encoding)}) == 2
    with pytest.raises(InputError, match="its last line has no line break"):
        count_stored_rows({name: text[:-2].encode(encoding)})


@expect_known_issue("it equals a complete part that was saved without the last line break")
@pytest.mark.parametrize("name_format", ["part-0000{}.csv", "clicks-0000{}-of-00002.csv"])
def test_cut_part_without_a_job_id_is_refused(count_stored_rows, name_format):
    content = b"label,x\n0,1.25\n1,2.75\n"
    with suppress(InputError):
        row_count = count_stored_rows({name_format.format(0): content, name_format.format(1): content[:-9]})
        check_expectation(row_count == 4, row_count)


@pytest.mark.parametrize(("header", "ending"), [(LINES[0], b""), (LINES[0].rstrip(), b"\n")])
def test_part_with_only_a_header_may_end_unlike_the_others(count_stored_rows, header, ending):
    assert count_stored_rows({"part-0.csv": header, "part-1.csv": b"".join(LINES).rstrip() + ending}) == 150


def test_files_of_a_writer_that_omits_the_last_line_break_are_read(count_stored_rows):
    content = b"".join(LINES)
    contents = dict.fromkeys(["part-0.csv", "part-1.csv", "week-1.csv"], content.rstrip()) | {"week-2.csv": content}
    assert count_stored_rows(contents) == 600


@pytest.mark.parametrize(("chunk_bytes", "byte_count"), [(512, 5 * 2**20 + 77), (3, 900_001), (2**16, 2**20)])
def test_each_flipped_bit_of_a_long_range_is_found(chunk_bytes, byte_count):
    generator = random.Random(chunk_bytes)
    content = bytearray(generator.randbytes(byte_count))
    chunks = (content[start : start + chunk_bytes] for start in range(0, byte_count, chunk_bytes))
    stored = b"".join(zlib.crc32(chunk).to_bytes(4) for chunk in chunks)
    checksums = ChunkChecksums(byte_count, chunk_bytes, lambda start, stop: stored[start:stop], "mismatch")
    assert b"".join(checksums.verify_blocks([memoryview(content)], 0, byte_count)) == content
    for offset in 0, byte_count - 1, *generator.sample(range(byte_count), 20):
        content[offset] ^= (bit := 1 << generator.randrange(8))
        with pytest.raises(InputError, match="mismatch"):
            list(checksums.verify_blocks([memoryview(content)], 0, byte_count))
        content[offset] ^= bit
