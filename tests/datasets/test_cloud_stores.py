"""Commands and a cluster on emulated GCS and Azure buckets."""

import gzip
import json
import multiprocessing
import socket
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import pyarrow as pa
import pytest
from pyarrow import fs

from detnewton.cluster.ports import HOST
from detnewton.datasets.snapshots import find_files, list_snapshots
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores import locations
from testing.commands import run_command
from testing.emulators import run_azure_emulator, run_gcs_emulator
from testing.known_issues import check_expectation, expect_known_issue
from tests.datasets.rows import assert_optimal, encode_table, generate_table, train_model


@pytest.fixture(scope="module", params=[run_gcs_emulator, run_azure_emulator], ids=["gcs", "azure"])
def bucket(request):
    with request.param() as bucket:
        yield bucket


def upload_snapshot(bucket, path, seed):
    tables = [generate_table((seed, index)) for index in range(3)]
    bucket.put_object(f"{path}/part-0.parquet", encode_table(tables[0]))
    bucket.put_object(f"{path}/region=eu/part-1.csv.gz", gzip.compress(encode_table(tables[1], "csv")))
    bucket.put_object(f"{path}/part-2.arrow", encode_table(tables[2], "arrow"))
    bucket.put_object(f"{path}/_SUCCESS", b"")
    return pa.concat_tables(tables)


def test_manifest_train_and_evaluate(bucket, tmp_path):
    a, b, labels = upload_snapshot(bucket, "single/hour 1", 0).columns
    uri = bucket.format_uri("single/hour 1")
    result = run_command("manifest", uri, "--write")
    assert result.returncode == 0, result.stderr
    assert_optimal(train_model(tmp_path, uri), [a, b], labels)
    assert json.loads(run_command("evaluate", tmp_path / "model.json", uri, "--json").stdout)["row_count"] == len(a)


def test_cluster_retrains_a_window_and_its_correction(bucket, start_cluster, tmp_path):
    older = upload_snapshot(bucket, "root/dt=2027-01-08/hour=23", 1)
    (tmp_path / "unused").mkdir()
    options = "--workers=2", f"--set=snapshots.root={bucket.format_uri('root')}"
    client = start_cluster(tmp_path / "unused", *options, replica_count=1).client
    for seed in 2, 3:
        newest = upload_snapshot(bucket, "root/dt=2027-01-09/hour=00", seed)
        retrain_id = client.submit_retrain("dt=2027-01-09/hour=00", window=2, holdout_fraction=0)
        *_, status = client.follow_retrain(retrain_id, timeout_seconds=60)
        assert status.state == "published", status.reason
        a, b, labels = pa.concat_tables([older, newest]).columns
        assert_optimal(client.get_model(status.version), [a, b], labels)


def test_absent_directory_and_replaced_object_are_unavailable(bucket):
    with pytest.raises(DataUnavailableError, match="absent") as raised:
        find_files(bucket.format_uri("absent"))
    assert isinstance(raised.value.__cause__, FileNotFoundError) and "sig=" not in str(raised.value)
    bucket.put_object("replaced/a.csv", b"a,label\n1,0\n")
    (file,) = find_files(bucket.format_uri("replaced/a.csv"))
    file.check_unchanged()
    bucket.put_object("replaced/a.csv", b"a,label\n1,0\n2,1\n")
    with pytest.raises(DataUnavailableError):
        file.check_unchanged()


@pytest.mark.parametrize("is_federated", [False, True])
def test_gcs_directories_need_no_marker_objects(tmp_path, monkeypatch, is_federated):
    if is_federated:
        (tmp_path / "credentials.json").write_text('{"type": "external_account"}')
        monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", str(tmp_path / "credentials.json"))
    with run_gcs_emulator() as bucket:
        for name in (names := ["hour 1", "time=05%3A00"]):
            bucket.put_object(f"root/{name}/a.csv", b"a,label\n")
        assert list_snapshots(bucket.format_uri("root")) == names
        assert list_snapshots(bucket.format_uri("")) == ["root"]


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "a.parquet", "a.arrow"])
def test_gcs_object_that_the_server_would_decompress_is_refused(tmp_path, name):
    with run_gcs_emulator() as bucket:
        filesystem, path = fs.FileSystem.from_uri(uri := bucket.format_uri(f"hour/{name}"))
        with filesystem.open_output_stream(path, None, metadata={"Content-Encoding": "gzip"}) as sink:
            sink.write(gzip.compress(encode_table(generate_table(0), name.split(".")[1])))
        result = run_command("train", uri, "--output", tmp_path / "model.json")
    assert result.returncode == 2
    assert "has Content-Encoding: gzip" in result.stderr


@contextmanager
def serve_gcs_listings(names, inject_fault, has_xml_stub=False):
    """Yield the URI of `hour`. Pages have two entries. `inject_fault(api, start)` returns an error page's status."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            query = dict(parse_qsl((url := urlsplit(self.path)).query))
            api, prefix = "xml" if "list-type" in query else "json", query.get("prefix", "")
            start = int(query.get("pageToken") or query.get("continuation-token") or 0)
            keys = [name for name in names if name.startswith(prefix) and name > query.get("start-after", "")]
            if query.get("delimiter"):
                keys = [prefix + "".join(key[len(prefix) :].partition("/")[:2]) for key in keys]
            keys = [] if has_xml_stub and api == "xml" else sorted(set(keys))
            page, token = keys[start : start + 2], str(start + 2) if start + 2 < len(keys) else ""
            objects, prefixes = [key for key in page if key in names], [key for key in page if key not in names]
            status = inject_fault(api, start) if api == "xml" or url.path.endswith("/o") else 404
            if status:
                content = "<Error></Error>" if api == "xml" else json.dumps({"error": {"code": 503}})
            elif api == "json":
                items = [{"bucket": "clicks", "name": name, "size": "99"} for name in objects]
                content = json.dumps({"items": items, "prefixes": prefixes, "nextPageToken": token})
            else:
                fields = "<Size>99</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"
                items = [f"<Contents><Key>{name}</Key>{fields}</Contents>" for name in objects]
                items += [f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>" for name in prefixes]
                items += [f"<NextContinuationToken>{token}</NextContinuationToken>"] if token else []
                content = f"<ListBucketResult>{''.join(items)}</ListBucketResult>"
            self.send_response(status or 200)
            self.end_headers()
            self.wfile.write(content.encode())

    with ThreadingHTTPServer((HOST, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        query = f"endpoint_override={HOST}:{server.server_port}&scheme=http&retry_limit_seconds=1"
        try:
            yield f"gs://anonymous@clicks/hour?{query}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("status", [200, 404])
def test_gcs_listing_page_with_an_error_document_is_an_outage(status):
    names = [f"hour/{name}.csv" for name in ("a", "b/1", "b/é #%20", "ü")]
    with serve_gcs_listings(names, lambda api, start: None) as uri:
        assert [file.path for file in find_files(uri)] == [f"clicks/{name}" for name in names]
    with (
        serve_gcs_listings(names, lambda api, start: start and status) as uri,
        pytest.raises(DataUnavailableError, match="is incomplete"),
    ):
        find_files(uri)


@pytest.mark.parametrize(
    ("faulty_api", "fault_count", "is_listed"),
    [("json", 1, True), ("json", 2, False), ("xml", 1, True), ("xml", 2, True), ("xml", 4, False)],
)
def test_gcs_directory_is_listed_again_after_an_error_document(faulty_api, fault_count, is_listed):
    """Each attempt has two listings of the XML API with a second page: the directory's, and that of its check."""
    statuses = [200] * fault_count

    def inject_fault(api, start):
        return statuses.pop() if statuses and (api, start) == (faulty_api, 2) else None

    names = ["hour/0.csv", "hour/1/a.csv", "hour/10/a.csv", "hour/2.csv", "hour/3.csv"]
    with serve_gcs_listings(names, inject_fault) as uri:
        store, path = locations.resolve_uri(uri)
        if is_listed:
            assert sorted(store.list_directory(path)) == ["0.csv", "1", "10", "2.csv", "3.csv"]
        else:
            with pytest.raises(ConnectionError, match="is incomplete"):
                store.list_directory(path)
    assert not statuses


def test_gcs_listing_may_end_with_a_hidden_name_that_has_two_slashes():
    with serve_gcs_listings(["hour/a.csv", "hour/z/_logs//a.txt"], lambda api, start: None) as uri:
        assert [file.path for file in find_files(uri)] == ["clicks/hour/a.csv"]


def test_gcs_directory_that_keeps_growing_is_listed():
    names = ["hour/000.csv"]
    with serve_gcs_listings(
        names, lambda api, start: None if start else names.append(f"hour/{len(names):03}.csv")
    ) as uri:
        store, path = locations.resolve_uri(uri)
        assert {"000.csv", "001.csv"} <= store.list_tree(path)(path).keys() & store.list_directory(path).keys()


def test_azure_refusal_is_a_permission_error_and_an_outage_hides_the_token():
    with run_azure_emulator() as bucket:
        bucket.put_object("hour/a.csv", b"a,label\n1,0\n")
        (file,) = find_files(uri := bucket.format_uri("hour"))
        with pytest.raises(DataUnavailableError, match="access is denied") as raised:
            find_files(uri.replace("sig=", "sig=AAAA"))
        assert isinstance(raised.value.__cause__, PermissionError)
    with pytest.raises(ConnectionError, match=r"hour/a\.csv") as raised:
        list(file.read_blocks(0, 4))
    assert "sig=" not in str(raised.value)


def test_immediate_rewrite_to_the_same_size_changes_the_version(bucket):
    versions = set()
    for index in range(3):
        bucket.put_object("rewritten/a.csv", b"a,label\n%d,0\n" % index)
        versions.add(find_files(bucket.format_uri("rewritten"))[0].version)
    assert len(versions) == 3


@pytest.mark.parametrize("path", ["skewed", "skewed/a.csv"])
def test_azure_versions_do_not_depend_on_the_local_clock(monkeypatch, path):
    monkeypatch.setattr(locations, "time", SimpleNamespace(time=lambda: time.time() + 60, sleep=time.sleep))
    versions = set()
    with run_azure_emulator() as bucket:
        for index in range(3):
            bucket.put_object("skewed/a.csv", b"a,label\n%d,0\n" % index)
            versions.add(find_files(bucket.format_uri(path))[0].version)
    assert len(versions) == 3


@pytest.mark.parametrize("status", [404, 501])
def test_gcs_endpoint_without_the_xml_api_is_listed(status):
    with serve_gcs_listings(["hour/a.csv", "hour/b/c.csv"], lambda api, start: status if api == "xml" else None) as uri:
        assert list_snapshots(uri) == ["b"]
        assert [file.path for file in find_files(uri)] == ["clicks/hour/a.csv", "clicks/hour/b/c.csv"]


@expect_known_issue("both results equal that of the shorter directory")
def test_gcs_listing_without_the_xml_api_is_complete_or_fails_if_it_is_always_cut_at_one_page():
    def inject_fault(api, start):
        return 405 if api == "xml" else 200 if start == 2 else None

    with serve_gcs_listings([f"hour/{index}.csv" for index in range(6)], inject_fault) as uri:
        store, path = locations.resolve_uri(uri)
        with suppress(ConnectionError):
            names = list(store._list_entries(path, is_recursive=True)[path])
            check_expectation(len(names) == 6, names)


@pytest.mark.parametrize("case", ["xml", "no_xml", "federation", "two_slashes"])
@pytest.mark.parametrize("cut_starts", [[0], [2], [4], [2, 4], [4, 2], [None, 2]])
def test_gcs_listing_is_complete_or_fails_wherever_error_documents_cut_it(tmp_path, monkeypatch, case, cut_starts):
    """`cut_starts` has, for each of the first listings, the offset of its page that is an error document."""
    names = ["hour/0.csv", "hour/1//a.txt" if case == "two_slashes" else "hour/1.csv"]
    names += [f"hour/{index}.csv" for index in range(2, 6)]
    if case == "federation":
        (tmp_path / "credentials.json").write_text('{"type": "external_account"}')
        monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", str(tmp_path / "credentials.json"))
    cuts, current_cut = iter(cut_starts), None

    def inject_fault(api, start):
        nonlocal current_cut
        if api == "xml":
            return 405 if case == "no_xml" else None
        current_cut = next(cuts, None) if start == 0 else current_cut
        return 200 if start == current_cut else None

    with serve_gcs_listings(names, inject_fault) as uri:
        store, path = locations.resolve_uri(uri)
        try:
            entries = store._list_entries(path, is_recursive=True)[path]
        except ConnectionError:
            assert len(cut_starts) > 1 and None not in cut_starts
        else:
            assert {f"{index}.csv" for index in range(2, 6)} <= entries.keys()


def test_gcs_listing_fails_if_its_check_gets_an_error_document_too():
    names = [f"hour/{index}.csv" for index in range(4)]
    with (
        serve_gcs_listings(names, lambda api, start: 200 if api == "xml" or start else None) as uri,
        pytest.raises(DataUnavailableError, match="is incomplete"),
    ):
        find_files(uri)


def test_gcs_endpoint_whose_xml_api_lists_nothing_is_listed():
    names = [f"hour/{index}.csv" for index in range(4)]
    with serve_gcs_listings(names, lambda *_: None, has_xml_stub=True) as uri:
        assert len(find_files(uri)) == len(names)


def test_gcs_outage_ends_after_the_default_retry_limit(monkeypatch):
    monkeypatch.setattr(locations, "_GCS_RETRY_LIMIT_SECONDS", 1)
    with serve_gcs_listings([], lambda api, start: 503) as uri, pytest.raises(DataUnavailableError):
        find_files(uri.removesuffix("&retry_limit_seconds=1"))


@expect_known_issue("the retry limit does not end a request that gets no answer")
def test_silent_gcs_endpoint_fails_soon_after_the_retry_limit():
    """The listing runs in a process, because a stalled thread cannot be ended."""
    with socket.create_server((HOST, 0)) as server, multiprocessing.get_context("spawn").Pool(1) as pool:
        query = f"endpoint_override={HOST}:{server.getsockname()[1]}&scheme=http&retry_limit_seconds=1"
        result = pool.apply_async(find_files, (f"gs://anonymous@clicks/hour?{query}",))
        server.settimeout(60)
        with server.accept()[0]:
            result.wait(timeout_seconds := 15)
            check_expectation(result.ready(), f"no result after {timeout_seconds} s")
        with pytest.raises(DataUnavailableError):
            result.get()
