"""Open bugs of object stores that refuse requests."""

import time
from contextlib import suppress
from pathlib import Path

import pytest

from detnewton.cluster import stalls
from detnewton.datasets.table_logs.roots import detect_table_format
from detnewton.errors import DetnewtonError
from detnewton.readers.errors import DataUnavailableError
from testing import object_store
from testing.known_issues import check_expectation, expect_known_issue
from testing.object_store import BUCKET, format_uri
from testing.tables import append_hours, train_model


@expect_known_issue("a denied request counts as an absent log")
def test_expired_token_does_not_hide_a_delta_log(bucket, tmp_path):
    for path in filter(Path.is_file, append_hours(tmp_path / "table", [1]).rglob("*")):
        bucket.client.upload_file(str(path), BUCKET, str(path.relative_to(tmp_path)))
    uri = format_uri(bucket.proxy.server_port, "table")
    assert detect_table_format(uri) == "delta"
    bucket.proxy.failure_share, bucket.proxy.failure = 1.0, (403, "ExpiredToken")
    with suppress(DataUnavailableError):
        table_format = detect_table_format(uri)
        check_expectation(table_format == "delta", table_format)


@expect_known_issue("the failures of schema reads are not in `shard_errors`")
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
            check_expectation(time.monotonic() < denial_times[0] + 3 * stalls.STALL_TIMEOUT_SECONDS, status.reason)

    denial_times, original_check = [], stalls.StallDetector.check_status
    monkeypatch.setattr(object_store._Handler, "do_GET", deny_download)
    monkeypatch.setattr(stalls.StallDetector, "check_status", check_status)
    with pytest.raises(DetnewtonError, match="unavailable"):
        train_model(bucket.uri)
