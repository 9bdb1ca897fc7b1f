"""Snapshots on a real S3 server on loopback.

The client runs in a spawned process, because the AWS SDK's threads would make later forks of this one unsafe.
"""

import contextlib
import json
import multiprocessing
import socket
import sys
from concurrent.futures import ProcessPoolExecutor

import boto3
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from moto.core.base_backend import BackendDict
from moto.server import ThreadedMotoServer
from pyarrow import fs

from detnewton.data import snapshots
from detnewton.data.errors import DataUnavailableError
from detnewton.data.manifest import build_manifest, read_manifest, write_manifest
from detnewton.data.snapshots import (
    find_files,
    get_snapshot_uri,
    list_shard_files,
    list_shards,
    list_snapshots,
    resolve_uri,
)
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from tests.support.loading import summarize_shard

SNAPSHOT = "2027-01-07T03:00"


@pytest.fixture
def root_uri(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    endpoint = f"endpoint_override=127.0.0.1:{server.get_host_and_port()[1]}"
    yield f"s3://key:secret@clicks/hourly?{endpoint}&scheme=http&region=us-east-1&allow_bucket_creation=true"
    server.stop()
    BackendDict.reset()


@pytest.fixture
def executor():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        yield executor


def put_objects(root_uri, objects):
    endpoint = "http://" + root_uri.partition("endpoint_override=")[2].partition("&")[0]
    client = boto3.client(
        "s3", "us-east-1", endpoint_url=endpoint, aws_access_key_id="key", aws_secret_access_key="secret"
    )
    client.create_bucket(Bucket="clicks")
    for key, content in objects.items():
        client.put_object(Bucket="clicks", Key=f"hourly/{key}", Body=content)


def list_paths(uri):
    return [file.path for file in find_files(uri)]


def test_marker_objects_neither_hide_directories_nor_become_shards(root_uri, executor):
    markers = dict.fromkeys(["h1", "h1/part-0", "h1/part-1_$folder$", "h1/part-1/"], b"")
    put_objects(root_uri, markers | dict.fromkeys(["h1/part-0/a.csv", "h1/part-1/b.csv"], b"x,label\n1,0\n"))
    uri = get_snapshot_uri(root_uri, "h1")
    assert executor.submit(list_snapshots, root_uri).result() == ["h1"]
    assert executor.submit(list_shards, uri).result() == ["part-0", "part-1"]
    assert executor.submit(list_paths, uri).result() == [
        "clicks/hourly/h1/part-0/a.csv",
        "clicks/hourly/h1/part-1/b.csv",
    ]


def are_listings_equal(uri):
    return list_shard_files(uri) == list_shard_files(uri)


def test_files_are_equal_when_each_client_has_other_credentials(tmp_path, monkeypatch, root_uri, executor):
    put_objects(root_uri, {"h1/a.csv": b"x,label\n1,0\n"})
    template = json.dumps({"Version": 1, "AccessKeyId": "dummy%d", "SecretAccessKey": "dummy"})
    (tmp_path / "credentials.py").write_text(f"import os; print({template!r} % os.getpid())")
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {sys.executable} {tmp_path}/credentials.py\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "absent"))
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_PROFILE":
        monkeypatch.delenv(name, raising=False)
    assert executor.submit(are_listings_equal, get_snapshot_uri(root_uri.replace("key:secret@", ""), "h1")).result()


def count_connections_to_stalled_server():
    snapshots._S3_TIMEOUT_SECONDS, snapshots._S3_ATTEMPT_COUNT = 1, 2
    with socket.create_server(("127.0.0.1", 0)) as server:
        query = f"endpoint_override=127.0.0.1:{server.getsockname()[1]}&scheme=http&region=us-east-1"
        with pytest.raises(DataUnavailableError, match="Timeout"):
            list_snapshots(f"s3://key:secret@clicks/hourly?{query}")
        server.setblocking(False)
        connection_count = 0
        with contextlib.suppress(BlockingIOError):
            while True:
                server.accept()[0].close()
                connection_count += 1
        return connection_count


def test_stalled_request_times_out_and_is_repeated(monkeypatch, executor):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    assert executor.submit(count_connections_to_stalled_server).result() == 2


def upload_directory(directory, root_uri):
    filesystem, path = resolve_uri(root_uri)
    filesystem.create_dir(path)
    fs.copy_files(str(directory), path, destination_filesystem=filesystem)


def test_object_store_gives_the_same_results_as_a_local_copy(tmp_path, root_uri):
    local, remote, settings = tmp_path / SNAPSHOT, get_snapshot_uri(root_uri, SNAPSHOT), DataSettings(weight="w")
    (local / "site=eu").mkdir(parents=True)
    table = pa.table({"x": np.sin(np.arange(80_000)), "w": np.arange(80_000), "label": np.arange(80_000) % 2})
    pq.write_table(table, local / "a.parquet", row_group_size=40_000)
    with pa.output_stream(str(local / "site=eu" / "0.csv.gz")) as sink:
        pyarrow.csv.write_csv(table[:100], sink)
    with pa.ipc.new_file(str(local / "site=eu" / "1.arrow"), table.schema) as writer:
        writer.write_table(table[:50])

    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:

        def call_in_client(function, *arguments):
            return executor.submit(function, *arguments).result()

        call_in_client(upload_directory, tmp_path, root_uri)
        assert call_in_client(list_snapshots, root_uri) == [SNAPSHOT]
        entries = call_in_client(build_manifest, remote, settings)
        assert entries == build_manifest(str(local), settings)
        assert call_in_client(read_manifest, remote, settings) is None
        call_in_client(write_manifest, remote, settings, entries)
        assert call_in_client(read_manifest, remote, settings) == entries
        for shard in "a", "site=eu":
            summaries = call_in_client(summarize_shard, remote, shard, settings)
            assert summaries == summarize_shard(local, shard, settings)
        (local / "truncated.parquet").write_bytes(b"PAR1")
        call_in_client(upload_directory, tmp_path, root_uri)
        with pytest.raises(InputError, match=r"truncated\.parquet: the content is truncated"):
            call_in_client(summarize_shard, remote, "truncated", settings)
        with pytest.raises(DataUnavailableError, match="shard 'absent' has no data file"):
            call_in_client(summarize_shard, remote, "absent", settings)
        with pytest.raises(DataUnavailableError, match="cannot list clicks/hourly/absent"):
            call_in_client(summarize_shard, get_snapshot_uri(root_uri, "absent"), "a", settings)
