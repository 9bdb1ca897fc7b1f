"""Snapshots on a real S3 server on loopback, behind a proxy that records the requests."""

import gzip
import io
import json
import math
import os
import socket
import sys
import urllib.request

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from pyarrow import feather, fs

from detnewton.datasets import snapshots
from detnewton.datasets.fingerprint import hash_file
from detnewton.datasets.fingerprint_cache import FingerprintCache
from detnewton.datasets.listing import DataLocation, find_staging_path, list_snapshot_files, measure_row_group
from detnewton.datasets.manifest import build_manifest, read_manifest_file, write_manifest
from detnewton.datasets.snapshots import describe_file, find_files, get_snapshot_uri, list_shards, list_snapshots
from detnewton.errors import InputError
from detnewton.formats.block_lists import select_regions
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.chunks import summarize_split
from detnewton.loading.split_reader import SplitReader, SplitSource
from detnewton.nodes.worker.verification import SplitVerification
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.errors import DataUnavailableError, translate_path_errors, translate_read_errors
from detnewton.readers.parquet import byte_ranges as remote_parquet
from detnewton.readers.stores import downloads, request_retries, s3_store
from detnewton.readers.stores import locations as stores
from detnewton.readers.stores.locations import resolve_uri
from detnewton.readers.tables import count_rows, open_table
from testing.loading import summarize_shard
from testing.object_store import BUCKET, HOST, SECRET_KEY, StoreProxy, format_uri
from testing.waiting import wait_until
from tests.readers.buckets import CSV, REQUEST_BYTES, SNAPSHOT, VirtualClock

pytestmark = pytest.mark.usefixtures("isolate_client")

FEATURES = [f"x{index}" for index in range(6)]


def encode_table(name, row_count=160_000, seed=0, row_group_size=40_000):
    values = np.random.default_rng(seed).standard_normal((len(FEATURES), row_count), np.float32)
    table, sink = pa.table(dict(zip(FEATURES, values, strict=True)) | {"label": values[0] > 1}), io.BytesIO()
    if name.endswith(".parquet"):
        pq.write_table(table, sink, row_group_size, use_dictionary=["x1"], compression="none")
    elif name.endswith(".arrow"):
        feather.write_feather(table, sink, "uncompressed")
    else:
        pyarrow.csv.write_csv(table, sink)
    return gzip.compress(sink.getvalue(), 1) if name.endswith(".gz") else sink.getvalue()


def load_split(*files, features=FEATURES, part=0, part_count=1, max_chunk_bytes=10**9):
    first, *packed = (FileEntry(0, "a", os.path.basename(file.path), file.size, file.is_splittable) for file in files)
    source = SplitSource(Split(first, part, part_count, tuple(packed)), files, SNAPSHOT, 0, False)
    reader = SplitReader(source, DataSettings(features=tuple(features)), features)
    chunks = [
        reader.load_chunk(chunk, TileMemory(), 2, lambda _: None) for chunk in reader.read_chunks(max_chunk_bytes)
    ]
    reader.source.check_unchanged()
    return summarize_split([summary for _, summary in chunks])


def test_marker_objects_neither_hide_directories_nor_become_shards(bucket):
    bucket.client.put_object(Bucket=BUCKET, Key=f"hourly/{SNAPSHOT}", Body=b"")
    markers = dict.fromkeys(["", "part-0", "part-1_$folder$", "part-1/", "part-2/"], b"")
    bucket.put_objects(markers | dict.fromkeys(["part-0/a.csv", "part-1/b%3A é+#.csv"], CSV))
    assert list_snapshots(bucket.root_uri) == [SNAPSHOT]
    assert list_shards(bucket.uri) == ["part-0", "part-1"]
    assert [file.open_stream().read() for file in find_files(bucket.uri)] == [CSV, CSV]


def test_object_with_the_name_of_a_directory_is_an_error(bucket):
    bucket.put_objects({"a.csv": CSV, "a.csv/part-0.csv": CSV})
    with pytest.raises(InputError, match=r"a\.csv is both an object and a directory"):
        list_shards(bucket.uri)


def test_snapshot_takes_one_listing_and_its_files_are_described_without_a_request(bucket):
    names = [f"site={site}/hour={hour}/a.csv" for site in range(3) for hour in range(3)]
    bucket.put_objects(dict.fromkeys(names, CSV))
    files = find_files(bucket.uri)
    assert [describe_file(bucket.uri, name, len(CSV), files[0].version) for name in names] == [
        msgspec.structs.replace(file, modification_time_ns=None) for file in files
    ]
    assert [request.operation for request in bucket.proxy.requests] == ["LIST"]
    assert resolve_uri(bucket.root_uri)[0] is files[0].store


def test_staging_entry_is_found_in_a_partition_without_files(bucket):
    location = DataLocation(bucket.root_uri)
    bucket.put_objects({"k=1/a.csv": CSV, "_impala_insert_staging/": b""})
    entries = list_snapshot_files(location, SNAPSHOT)
    assert find_staging_path(location, SNAPSHOT, entries) is None
    bucket.put_objects({"k=2/_temporary/0/a.csv": CSV})
    assert find_staging_path(location, SNAPSHOT, entries).endswith("/k=2/_temporary")


def test_commit_markers_apply_in_every_partition(bucket):
    commit = json.dumps({"added": ["a-tid-2-0.csv"], "removed": []}).encode()
    contents = {"a-tid-1-0.csv": CSV, "a-tid-2-0.csv": CSV, "_started_1": b"", "_committed_2": commit}
    bucket.put_objects({f"k={index}/{name}": content for name, content in contents.items() for index in range(3)})
    assert [os.path.basename(file.path) for file in find_files(bucket.uri)] == ["a-tid-2-0.csv"] * 3


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("a.parquet", {}),
        ("a.parquet", {"row_count": 100}),
        ("a.parquet", {"row_count": 10_000}),
        ("a.parquet", {"row_group_size": 3000}),
        ("a.parquet", {"row_group_size": 160_000}),
        ("a.arrow", {}),
        ("a.csv", {}),
        ("a.csv.gz", {}),
    ],
)
def test_each_byte_is_received_once_in_few_requests(bucket, name, options):
    local, remote = bucket.write_copies(name, encode_table(name, **options))
    assert load_split(remote) == load_split(local)
    assert sum(request.byte_count for request in bucket.proxy.requests) <= remote.size
    assert len(bucket.proxy.requests) <= 2 + remote.size // REQUEST_BYTES


def test_unselected_columns_are_not_received(bucket):
    local, remote = bucket.write_copies("a.parquet", encode_table("a.parquet"))
    assert load_split(remote, features=["x0", "x3"]) == load_split(local, features=["x0", "x3"])
    assert sum(request.byte_count for request in bucket.proxy.requests) <= 1.15 * 160_000 * (2 * 4 + 1 / 8)


def test_splits_of_a_file_share_its_footer_and_receive_only_their_row_groups(bucket):
    local, remote = bucket.write_copies("a.parquet", encode_table("a.parquet"))
    for part in range(2):
        assert load_split(remote, part=part, part_count=2) == load_split(local, part=part, part_count=2)
    assert sum(request.byte_count for request in bucket.proxy.requests) <= remote.size
    assert len(bucket.proxy.requests) <= 1 + 2 * math.ceil(remote.size / 2 / REQUEST_BYTES)


def test_row_group_can_be_read_again_for_each_chunk(bucket):
    local, remote = bucket.write_copies("a.parquet", encode_table("a.parquet", row_group_size=160_000))
    options = {"part": 1, "part_count": 3, "max_chunk_bytes": 2**20}
    assert load_split(remote, **options) == load_split(local, **options)


def test_packed_files_keep_their_order(bucket):
    names = [f"{index}.parquet" for index in range(10)]
    copies = [
        bucket.write_copies(name, encode_table(name, 9001 - 1000 * seed, seed)) for seed, name in enumerate(names)
    ]
    local_files, remote_files = zip(*copies, strict=True)
    assert load_split(*remote_files) == load_split(*local_files)


def test_large_footer_takes_a_second_request_only_in_the_first_file(bucket):
    content, request_counts = encode_table("a.parquet", 4000, row_group_size=10), []
    for name in "a.parquet", "b.parquet":
        assert count_rows(bucket.write_copies(name, content)[1], DETECTED_DIALECT) == 4000
        request_counts.append(len(bucket.proxy.requests))
    assert request_counts == [2, 1]


@pytest.mark.parametrize(("name", "row_count"), [("a.parquet", 100), ("a.parquet", 50_000), ("a.arrow", 100)])
def test_file_that_is_no_longer_the_listed_one_is_unavailable(bucket, name, row_count):
    content = encode_table(name, row_count)
    copies = bucket.write_copies(name, content)
    assert [load_split(file).row_count for file in copies] == [row_count] * 2
    first_value = np.random.default_rng(0).standard_normal(1, np.float32).tobytes()
    bucket.write_copies(name, content.replace(first_value, bytes(4)))
    for file in copies:
        with pytest.raises(DataUnavailableError, match=f"{name}: it changed"):
            load_split(file)
    bucket.client.delete_object(Bucket=BUCKET, Key=f"hourly/{SNAPSHOT}/{name}")
    with pytest.raises(DataUnavailableError, match="NoSuchKey"):
        load_split(copies[1])


@pytest.mark.parametrize("name", ["a.parquet", "a.arrow", "a.csv", "a.csv.gz"])
def test_outage_after_the_schema_was_read_is_not_reported_as_invalid_content(virtual_retry_clock, bucket, name):
    table = open_table(bucket.write_copies(name, encode_table(name))[1], DETECTED_DIALECT)
    bucket.proxy.failure_share = 1
    with pytest.raises(DataUnavailableError, match="SlowDown"), translate_read_errors("file"):
        for span in table.read_spans(FEATURES):
            list(span.read_columns(FEATURES))


def test_retries_do_not_run_out(virtual_retry_clock, bucket):
    bucket.put_objects({"a.csv": CSV})
    bucket.proxy.failure_share = 1
    for _ in range(20):
        start_time = virtual_retry_clock.time
        with pytest.raises(DataUnavailableError, match=r"503.*SlowDown"):
            list_shards(bucket.uri)
        assert 60 <= virtual_retry_clock.time - start_time < 65
        assert len(bucket.proxy.pop_requests()) > 15
    bucket.proxy.failure_share = 0.3
    assert [list_shards(bucket.uri) for _ in range(30)] == [["a"]] * 30


def test_interrupted_response_is_resumed(bucket):
    local, remote = bucket.write_copies("a.parquet", encode_table("a.parquet"))
    bucket.proxy.truncation_count = 3
    assert load_split(remote) == load_split(local)
    assert bucket.proxy.truncation_count == 0


@pytest.mark.parametrize("send_request", [list_snapshots, lambda uri: resolve_uri(uri)[0].find_file("clicks/a")])
def test_stalled_request_times_out_and_is_repeated_with_a_longer_timeout(monkeypatch, send_request):
    clock, timeouts = VirtualClock(), []

    class CountingSender(request_retries.RequestSender):
        def send_request(self, attempt, _check_needed):
            def make_attempt(timeout_seconds):
                timeouts.append(timeout_seconds)
                clock.sleep(6)
                return attempt(timeout_seconds)

            return super().send_request(make_attempt)

    monkeypatch.setattr(request_retries, "FIRST_TIMEOUT_SECONDS", 0.125)
    monkeypatch.setattr(s3_store, "RequestSender", lambda: CountingSender(clock.get_time, clock.sleep))
    expects_timeout = pytest.raises((DataUnavailableError, ConnectionError), match=r"(?i)timed ?out")
    with socket.create_server((HOST, 0)) as server, expects_timeout:
        send_request(format_uri(server.getsockname()[1], "hourly"))
    assert timeouts == [0.125, 0.25, 0.5]


def test_refused_key_is_named_as_the_cause_and_not_retried(bucket):
    bucket.proxy.failure_share, bucket.proxy.failure = 1, (403, "InvalidAccessKeyId")
    with pytest.raises(DataUnavailableError, match=r"access to bucket clicks is denied.*InvalidAccessKeyId") as raised:
        find_files(bucket.uri)
    assert SECRET_KEY not in str(raised.value)
    assert [request.operation for request in bucket.proxy.requests] == ["LIST", "HEAD", "LIST"]


@pytest.mark.parametrize("source", ["environment", "profile", "process", "none"])
def test_credential_sources(bucket, tmp_path, monkeypatch, source):
    if source == "environment":
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", source)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    elif source == "profile":
        monkeypatch.setenv("AWS_PROFILE", "other")
        (tmp_path / "credentials").write_text(f"[other]\naws_access_key_id={source}\naws_secret_access_key=secret\n")
    elif source == "process":
        output = json.dumps({"Version": 1, "AccessKeyId": source, "SecretAccessKey": SECRET_KEY})
        (tmp_path / "credentials.py").write_text(f"print({output!r})")
        (tmp_path / "config").write_text(f"[default]\ncredential_process={sys.executable} {tmp_path}/credentials.py\n")
    bucket.put_objects({"a.csv": CSV})
    assert list_snapshots(format_uri(bucket.proxy.server_port, "hourly", "")) == [SNAPSHOT]
    [request] = bucket.proxy.requests
    assert request.authorization == "" if source == "none" else f"Credential={source}/" in request.authorization


def test_rotated_key_is_read_after_a_refusal(bucket, tmp_path):
    bucket.proxy.failure_share, bucket.proxy.failure = 1, (403, "InvalidAccessKeyId")
    for key in "old", "new":
        (tmp_path / "credentials").write_text(f"[default]\naws_access_key_id={key}\naws_secret_access_key=secret\n")
        with pytest.raises(DataUnavailableError):
            list_snapshots(format_uri(bucket.proxy.server_port, "hourly", ""))
        assert f"Credential={key}/" in bucket.proxy.requests[-1].authorization


def test_uri_accepts_the_options_of_arrow_and_no_others(bucket):
    bucket.put_objects({"a.csv": CSV})
    uri = f"{bucket.root_uri}&allow_bucket_creation=true"
    assert list_snapshots(uri) == [SNAPSHOT]
    with pytest.raises(InputError, match=r"unknown query parameters \['regoin'\]"):
        list_snapshots(f"{uri}&regoin=x")


def test_object_store_gives_the_same_results_as_a_local_copy(bucket):
    local, remote, settings = bucket.directory, bucket.uri, DataSettings()
    for name in "a.parquet", "site=eu/0.csv.gz", "site=eu/1.arrow":
        bucket.write_copies(name, encode_table(name, 10_000))
    vectors = np.random.default_rng(0).random((50_000, 4))
    pq.write_table(pa.table({"v": list(vectors), "label": vectors[:, 0] > 0.5}), sink := io.BytesIO())
    bucket.write_copies("vectors.parquet", sink.getvalue())
    entries = build_manifest(remote, settings)
    assert entries == build_manifest(str(local), settings)
    assert read_manifest_file(remote) is None
    write_manifest(remote, settings, entries)
    assert msgspec.to_builtins(read_manifest_file(remote).decode_entries(settings).entries) == msgspec.to_builtins(
        entries
    )
    for shard in "a", "site=eu", "vectors":
        assert summarize_shard(remote, shard, settings) == summarize_shard(local, shard, settings)
    for content in b"", b"PAR1", encode_table("a.parquet")[:-1]:
        bucket.put_objects({"truncated.parquet": content})
        with pytest.raises(InputError, match=r"truncated\.parquet: the content is truncated"):
            summarize_shard(remote, "truncated", settings)
    with pytest.raises(DataUnavailableError, match="shard 'absent' has no data file"):
        summarize_shard(remote, "absent", settings)
    with pytest.raises(DataUnavailableError, match="cannot list clicks/hourly/absent"):
        summarize_shard(get_snapshot_uri(bucket.root_uri, "absent"), "a", settings)


def test_other_file_system_of_arrow_gives_the_same_rows(tmp_path, monkeypatch):
    (tmp_path / "hour/k=1").mkdir(parents=True)
    for name in "hour/a.parquet", "hour/k=1/b.csv":
        (tmp_path / name).write_bytes(encode_table(name, 50_000))
    expected = list(map(load_split, find_files(str(tmp_path / "hour"))))
    store = stores._ArrowStore(fs.SubTreeFileSystem(str(tmp_path), fs.LocalFileSystem()))
    monkeypatch.setattr(snapshots, "resolve_uri", lambda path: (store, path))
    assert list(map(load_split, find_files("hour"))) == expected
    assert list(map(load_split, find_files("hour/a.parquet"))) == expected[:1]
    assert list_snapshots("hour") == ["k=1"]


def test_large_responses_take_the_spare_pages_of_tiles_and_return_them(bucket, monkeypatch):
    monkeypatch.setattr(downloads, "_MAX_POOLED_BYTES", 0)
    _, file = bucket.write_copies("a.parquet", encode_table("a.parquet", 20_000))
    [span] = open_table(file, DETECTED_DIALECT).read_spans(["label", *FEATURES])
    assert len(bucket.proxy.pop_requests()) == 1
    memory = TileMemory()
    assert sum(span.receive_bytes(memory)) == 1
    list(span.read_columns(["label", *FEATURES]))
    [request] = bucket.proxy.requests
    del span
    wait_until(lambda: memory._returned)
    assert len(memory._returned[0]) >= request.byte_count


def test_few_columns_of_a_remote_file_are_not_divided_by_row_group(bucket):
    local, remote = bucket.write_copies("a.parquet", encode_table("a.parquet"))
    few_columns = DataSettings(features=("x0", "x1"))
    assert measure_row_group(remote, few_columns) == math.ceil(remote.size / 2)
    assert (
        measure_row_group(remote, DataSettings()) == measure_row_group(local, few_columns) == math.ceil(local.size / 4)
    )


@pytest.mark.parametrize(("name", "part_count"), [("a.parquet", 4), ("a.parquet", 1), ("a.arrow", 1), ("a.csv.gz", 1)])
@pytest.mark.parametrize("features", [FEATURES, ["x0"]])
def test_remote_split_is_verified_without_a_second_download(bucket, name, part_count, features):
    local, remote = bucket.write_copies(name, encode_table(name))
    hashes, byte_counts = hash_file(local), []
    split = Split(FileEntry(0, "a", name, remote.size, remote.is_splittable), part_count // 2, part_count)
    fingerprint = f"{hashes.fingerprint} {select_regions(hashes.block_list, split)}"
    split = msgspec.structs.replace(split, file=msgspec.structs.replace(split.file, fingerprint=fingerprint))
    source, cache = SplitSource(split, (remote,), SNAPSHOT, 0, False), FingerprintCache(count_bytes=byte_counts.append)
    verification = SplitVerification(cache, source, copy_digest=0)
    source = source._replace(verification=verification).count_reads(byte_counts.append).start_reading()

    reader = SplitReader(source, DataSettings(features=tuple(features)), features)
    for chunk in reader.read_chunks(10**9):
        reader.load_chunk(chunk, TileMemory(), 2, lambda _share: None)
    source.verify_reads(lambda: None)

    assert verification.is_passed and sum(byte_counts) <= 1.03 * remote.size / part_count + 2**18


def test_concurrent_readers_share_the_request_for_a_footer(bucket):
    _, file = bucket.write_copies("a.parquet", encode_table("a.parquet", 20_000))
    bucket.proxy.latency_seconds = 0.05
    assert len(set(map_in_threads(remote_parquet.read_tail, [file] * 4, 4))) == len(bucket.proxy.requests) == 1


def encode_page(*names, ending="<IsTruncated>false</IsTruncated>"):
    fields = "<Size>13</Size><LastModified>2027-01-07T03:00:00.000Z</LastModified>"
    contents = "".join(f"<Contents><Key>hourly/{SNAPSHOT}/{name}</Key>{fields}</Contents>" for name in names)
    return f"<ListBucketResult>{contents}{ending}</ListBucketResult>".encode()


NEXT_PAGE = "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"


@pytest.mark.parametrize(
    "invalid_page",
    [
        b"<Error><Code>InternalError</Code></Error>",
        b"<html><body>Maintenance</body></html>",
        b"",
        encode_page("b.parquet")[:-30],
        encode_page(ending=""),
        encode_page(ending="<IsTruncated>true</IsTruncated>"),
    ],
)
def test_invalid_page_with_status_200_is_requested_again_and_never_ends_the_listing(
    virtual_retry_clock, bucket, invalid_page
):
    first_page = encode_page("a.parquet", ending=NEXT_PAGE)
    bucket.proxy.listing_pages = [first_page, invalid_page, encode_page("b.parquet")]
    assert list_shards(bucket.uri) == ["a", "b"]
    bucket.proxy.listing_pages = [first_page, *[invalid_page] * 100]
    with pytest.raises(DataUnavailableError, match="the listing has failed"), translate_path_errors():
        list_shards(bucket.uri)


def test_listing_that_repeats_its_token_ends(bucket):
    bucket.proxy.listing_pages = [encode_page("a.parquet", ending=NEXT_PAGE)] * 2
    with pytest.raises(DataUnavailableError, match="repeats a continuation token"):
        list_shards(bucket.uri)


def test_absent_prefix_or_bucket_is_bad_input(bucket):
    for uri, cause in (bucket.uri, "does not exist"), (bucket.uri.replace(BUCKET, "other"), "NoSuchBucket"):
        with pytest.raises(InputError, match=cause), translate_path_errors():
            find_files(uri)


def test_unreadable_key_is_an_error_only_if_it_may_hold_rows_of_the_snapshot(bucket):
    bucket.put_objects({"a.csv": CSV, "/_SUCCESS": b"", "k=1//README.md": CSV, "_temporary//b.csv": CSV})
    bucket.client.put_object(Bucket=BUCKET, Key="hourly//c.csv", Body=CSV)
    assert (list_snapshots(bucket.root_uri), list_shards(bucket.uri)) == ([SNAPSHOT], ["a"])
    bucket.put_objects({"k=1//b.csv": CSV})
    with pytest.raises(InputError, match=r"k=1//b\.csv' may hold rows"):
        list_shards(bucket.uri)


def test_key_may_end_with_a_line_feed_but_not_contain_one(bucket):
    bucket.put_objects({"a.csv": CSV})
    [file] = find_files(format_uri(bucket.proxy.server_port, "hourly", "key%0A:secret%0A@"))
    assert file.open_stream().read() == CSV
    with pytest.raises(DataUnavailableError, match="the access key has a control character"):
        find_files(format_uri(bucket.proxy.server_port, "hourly", "k%0Aey:secret@"))


def test_panic_of_the_client_is_an_error_of_the_request(bucket):
    store, path = resolve_uri(f"{bucket.uri}%0A")  # The region becomes part of a header.
    with pytest.raises(ConnectionError, match="the client of bucket clicks has failed"):
        store.find_file(path)


def test_forked_child_fails_instead_of_hanging(bucket, monkeypatch):
    bucket.put_objects({"a.csv": CSV})
    [file] = find_files(bucket.uri)
    monkeypatch.setattr(s3_store, "_get_first_process_id", os.getppid)
    with pytest.raises(DataUnavailableError, match="fork"):
        file.open_stream().read()


def test_empty_partition_is_skipped_without_a_checksum_file(bucket):
    bucket.put_objects({"part-00000-0b21-c000.csv": b"", "part-1.csv": CSV})
    assert list_shards(bucket.uri) == ["part-1"]


@pytest.mark.parametrize(("no_proxy", "is_proxied"), [("example.invalid, 127.0.0.0/8", False), ("10.0.0.0/8", True)])
@pytest.mark.parametrize("variable", ["HTTP_PROXY", "ALL_PROXY"])
def test_listing_bypasses_the_proxy_for_an_address_range(bucket, monkeypatch, variable, no_proxy, is_proxied):
    bucket.put_objects({"a.csv": CSV})
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with StoreProxy(bucket.proxy.upstream_port) as http_proxy:
        http_proxy.listing_pages = [encode_page("proxied.parquet")]
        monkeypatch.setenv(variable, f"http://{HOST}:{http_proxy.server_port}")
        monkeypatch.setenv("NO_PROXY", no_proxy)
        assert list_shards(bucket.uri) == ["proxied" if is_proxied else "a"]


@pytest.mark.parametrize(
    ("endpoint", "expected"),
    [("http://LocalHost:80", "localhost"), ("https://localhost:443", "localhost"), ("https://[::1]:80", "[::1]:80")],
)
def test_listing_sends_the_host_that_botocore_signs(monkeypatch, endpoint, expected):
    hosts = []

    def record_host(_opener, request, timeout):
        hosts.append(request.host)
        return io.BytesIO(encode_page("a.parquet"))

    monkeypatch.setattr(urllib.request.OpenerDirector, "open", record_host)
    list_shards(f"s3://key:secret@{BUCKET}/hourly/{SNAPSHOT}?region=us-east-1&endpoint_override={endpoint}")
    assert hosts == [expected]
