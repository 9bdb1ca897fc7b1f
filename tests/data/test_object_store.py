"""Snapshots on a real S3 server on loopback.

The client runs in a spawned process, because the AWS SDK's threads would make later forks of this one unsafe.
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from moto.server import ThreadedMotoServer
from pyarrow import fs

from detnewton.data.errors import DataUnavailableError
from detnewton.data.loading import load_shard
from detnewton.data.manifest import build_manifest, read_manifest, write_manifest
from detnewton.data.snapshots import get_snapshot_uri, list_snapshots, resolve_uri
from detnewton.errors import InputError
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import DataSettings

SNAPSHOT = "2027-01-07T03:00"


@pytest.fixture
def root_uri(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    endpoint = f"endpoint_override=127.0.0.1:{server.get_host_and_port()[1]}"
    yield f"s3://key:secret@clicks/hourly?{endpoint}&scheme=http&region=us-east-1&allow_bucket_creation=true"
    server.stop()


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
    (local / "truncated.parquet").write_bytes(b"PAR1")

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
            _, summary = call_in_client(load_shard, remote, shard, settings, 2)
            assert encode_value(summary) == encode_value(load_shard(str(local), shard, settings)[1])
        with pytest.raises(InputError, match=r"truncated\.parquet: the content is truncated"):
            call_in_client(load_shard, remote, "truncated", settings)
        with pytest.raises(DataUnavailableError, match="shard 'absent' has no data file"):
            call_in_client(load_shard, remote, "absent", settings)
        with pytest.raises(DataUnavailableError, match="cannot list clicks/hourly/absent"):
            call_in_client(load_shard, get_snapshot_uri(root_uri, "absent"), "a", settings)
