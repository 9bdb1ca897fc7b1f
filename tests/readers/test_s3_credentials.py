"""Credentials that expire, rotate or cannot be renewed, and stores that deny absent keys."""

import json
import sys
from datetime import UTC, datetime

import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.readers.stores.locations import resolve_uri
from detnewton.readers.stores.s3_credentials import AccessKey, CredentialCache, CredentialError, find_access_key
from testing import object_store
from testing.object_store import format_uri
from tests.readers.buckets import CSV, SNAPSHOT, VirtualClock

HOUR = 3600


class KeySource:
    def __init__(self, result):
        self.result, self.call_count, self.clock = result, 0, VirtualClock()
        self.cache = CredentialCache(self.find_key, self.clock.get_time)

    def find_key(self):
        self.call_count += 1
        if isinstance(self.result, Exception):
            raise self.result
        return self.result

    def get_key_id(self, now):
        self.clock.time = now
        return self.cache.get_key().key_id


def test_key_is_renewed_only_shortly_before_its_stated_expiry():
    source = KeySource(AccessKey("first", "secret", "token", 6 * HOUR))
    assert source.get_key_id(0) == "first"
    source.result = AccessKey("second", "secret", "token", 12 * HOUR)
    assert (source.get_key_id(5.7 * HOUR), source.call_count) == ("first", 1)
    assert source.get_key_id(5.8 * HOUR) == "second"


@pytest.mark.parametrize("failure", [CredentialError("status 503"), None])
def test_key_is_kept_through_an_outage_until_it_expires(failure):
    source = KeySource(key := AccessKey("first", "secret", "token", HOUR))
    assert source.get_key_id(0) == "first"
    source.result = failure
    for now in range(1, HOUR):
        assert source.get_key_id(now) == "first"
        assert not source.cache.replace_key(key, is_invalid=False)
    assert source.call_count <= 1 + HOUR / 30
    with pytest.raises(CredentialError):
        source.get_key_id(HOUR)
    source.result = AccessKey("second", "secret", "token", 2 * HOUR)
    assert source.get_key_id(HOUR + 1) == "second"


def test_key_without_an_expiry_is_read_again_after_five_minutes():
    source = KeySource(AccessKey("first", "secret", None))
    assert source.get_key_id(0) == "first"
    source.result = AccessKey("second", "secret", None)
    assert [source.get_key_id(now) for now in (299, 300)] == ["first", "second"]


def test_expiry_is_that_of_the_source(isolate_client, tmp_path):
    expiry = datetime(2100, 1, 1, tzinfo=UTC)
    fields = {"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "secret", "Expiration": expiry.isoformat()}
    (tmp_path / "credentials.py").write_text(f"print({json.dumps(fields)!r})")
    (tmp_path / "config").write_text(f"[default]\ncredential_process={sys.executable} {tmp_path}/credentials.py\n")
    assert find_access_key("") == AccessKey("key", "secret", None, expiry.timestamp())


@pytest.mark.parametrize("operation", ["HEAD", "GET", "LIST"])
def test_request_with_an_expired_token_succeeds_with_its_successor(bucket, tmp_path, operation):
    def write_key(key):
        (tmp_path / "credentials").write_text(f"[default]\naws_access_key_id={key}\naws_secret_access_key=secret\n")

    bucket.put_objects({"a.csv": CSV})
    write_key("first")
    [file] = find_files(uri := format_uri(bucket.proxy.server_port, f"hourly/{SNAPSHOT}", ""))
    write_key("second")
    bucket.proxy.failure_share, bucket.proxy.failure, bucket.proxy.failing_key = 1, (400, "ExpiredToken"), "first"
    if operation == "GET":
        assert file.open_stream().read() == CSV
    else:
        assert (file.store.find_file(file.path) if operation == "HEAD" else find_files(uri)[0]).version == file.version
    assert "Credential=second/" in bucket.proxy.requests[-1].authorization


def test_listing_decides_whether_a_denied_key_is_absent(bucket, monkeypatch):
    bucket.put_objects({"_SUCCESS": b"", "_manifest.json.old": b""})
    monkeypatch.setattr(object_store._Handler, "do_HEAD", lambda handler: handler.send_error(403))
    store, path = resolve_uri(bucket.uri)
    assert store.find_file(f"{path}/_SUCCESS").size == 0
    assert store.find_file(f"{path}/_manifest.json") is None
    bucket.proxy.failure_share, bucket.proxy.failure = 1, (403, "AccessDenied")
    with pytest.raises(PermissionError, match="AccessDenied"):
        store.find_file(f"{path}/_manifest.json")


def test_skewed_clock_is_named_and_is_no_denial(bucket):
    bucket.proxy.failure_share, bucket.proxy.failure = 1, (403, "RequestTimeTooSkewed")
    store, path = resolve_uri(bucket.uri)
    with pytest.raises(ConnectionError, match=r"clock differs.*RequestTimeTooSkewed"):
        store.find_file(f"{path}/_SUCCESS")


def test_repeated_failure_has_one_message(virtual_retry_clock, bucket):
    bucket.put_objects({"a.csv": CSV})
    [file], messages = find_files(bucket.uri), set()
    bucket.proxy.failure_share, bucket.proxy.failure = 1, (500, "InternalError")
    for _ in range(3):
        with pytest.raises(ConnectionError, match="InternalError") as raised:
            list(file.read_blocks(0, 1))
        messages.add(str(raised.value))
    assert len(messages) == 1
