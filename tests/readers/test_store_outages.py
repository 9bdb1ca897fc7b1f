"""Object stores that refuse requests or corrupt a response."""

import io
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cluster import stalls
from detnewton.datasets.manifest import build_manifest, write_manifest
from detnewton.datasets.table_logs.roots import detect_table_format
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DataSettings
from detnewton.nodes.coordinator.inputs.series import is_persistent_error
from detnewton.readers.errors import DataUnavailableError
from testing import object_store
from testing.object_store import BUCKET, format_uri
from testing.tables import append_hours, assert_optimum, create_rows, train_model


def test_expired_token_does_not_hide_a_delta_log(virtual_retry_clock, bucket, tmp_path):
    for path in filter(Path.is_file, append_hours(tmp_path / "table", [1]).rglob("*")):
        bucket.client.upload_file(str(path), BUCKET, str(path.relative_to(tmp_path)))
    uri = format_uri(bucket.proxy.server_port, "table")
    assert detect_table_format(uri) == "delta"
    bucket.proxy.failure_share, bucket.proxy.failure = 1.0, (403, "ExpiredToken")
    with pytest.raises(DataUnavailableError, match="ExpiredToken") as raised:
        detect_table_format(uri)
    assert not is_persistent_error(raised.value), "a window would skip the snapshot"


@pytest.mark.parametrize(
    ("key", "table_format"), [("_delta_log/_last_checkpoint", "delta"), ("metadata/version-hint.text", "iceberg")]
)
def test_one_denied_request_does_not_hide_a_log(bucket, monkeypatch, key, table_format):
    bucket.put_objects({key: b"1"})
    denied_paths = []

    def deny_first_request(handler):
        if denied_paths:
            handler.forward_request()
        else:
            denied_paths.append(handler.path)
            handler.send_error(403)

    monkeypatch.setattr(object_store._Handler, "do_HEAD", deny_first_request)
    assert detect_table_format(bucket.uri) == table_format and denied_paths


def test_train_ends_if_every_download_is_denied(bucket, tmp_path, monkeypatch):
    monkeypatch.setattr(stalls, "STALL_TIMEOUT_SECONDS", 3.0)
    bucket.put_objects({"a.csv": b"x,label\n1,0\n2,1\n"})
    forward_request = object_store._Handler.forward_request

    def deny_download(handler):
        if "list-type" in handler.path:
            forward_request(handler)
        else:
            denial_times.append(time.monotonic())
            handler.send_error(403)

    def check_status(detector, status, now):
        original_check(detector, status, now)
        if denial_times:
            assert time.monotonic() < denial_times[0] + 3 * stalls.STALL_TIMEOUT_SECONDS, status.reason

    denial_times, original_check = [], stalls.StallDetector.check_status
    monkeypatch.setattr(object_store._Handler, "do_GET", deny_download)
    monkeypatch.setattr(stalls.StallDetector, "check_status", check_status)
    with pytest.raises(DetnewtonError, match="unavailable"):
        train_model(bucket.uri)


def test_corrupt_response_for_a_later_file_of_a_shard_with_a_manifest_is_read_again(bucket, monkeypatch):
    parts, contents = [create_rows(0, seed, 200_000).drop_columns("hour") for seed in range(4)], {}
    for index, rows in enumerate(parts):
        pq.write_table(rows, sink := io.BytesIO(), compression="none", use_dictionary=False)
        contents[f"shard/{index}.parquet"] = sink.getvalue()
    bucket.put_objects(contents)
    write_manifest(bucket.uri, DataSettings(), build_manifest(bucket.uri, DataSettings(), hashes_files=True))
    content = bytearray(contents["shard/3.parquet"])
    content[1000:9000], corrupt_ranges = b"\x40" * 8000, []

    def corrupt_first_column(handler):
        """Only a load requests the start of a file this large."""
        first, _, last = handler.headers.get("Range", "").removeprefix("bytes=").partition("-")
        if corrupt_ranges or not (handler.path.endswith("3.parquet") and first in ("0", "4")):
            handler.forward_request()
            return
        corrupt_ranges.append(body := content[int(first) : int(last) + 1])
        content_range = f"bytes {first}-{last}/{len(content)}"
        handler._send_headers(206, [("Content-Length", len(body)), ("Content-Range", content_range)])
        handler.wfile.write(body)

    monkeypatch.setattr(object_store._Handler, "do_GET", corrupt_first_column)
    assert_optimum(train_model(bucket.uri), pa.concat_tables(parts))
    assert b"\x40" * 8000 in corrupt_ranges[0]
