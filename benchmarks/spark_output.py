"""Trains on PySpark's output through `init`, TLS and MinIO, and compares the loaded cells with pyarrow's.

Run from the repository root, with `minio` on PATH, after `python -P benchmarks/spark_job.py DIRECTORY`:
python -m benchmarks.spark_output DIRECTORY
"""

import argparse
import os
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.testing import assert_allclose, assert_array_equal

from benchmarks.object_store import SERVERS
from benchmarks.pool_runs import SourceFile, run_retrain
from detnewton.formats.settings import DataSettings
from detnewton.readers.parquet.kernels.fields import Job
from testing.deployment import run_deployment
from testing.loading import load_shard
from testing.object_store import BUCKET, create_client, format_uri
from testing.parquet_pages import decode_column, list_spans
from testing.waiting import wait_until


def read_with_arrow(path, feature_names):
    table = pq.ParquetFile(path).read()
    vectors = np.zeros((len(table), 6))
    for row, vector in zip(vectors, table["vector"].to_pylist(), strict=True):
        row[slice(None) if vector["type"] else vector["indices"]] = vector["values"]
    matrices = {"vector": vectors, "list": np.array(table["list"].to_pylist())}
    columns = {f"{name}[{index}]": column for name, rows in matrices.items() for index, column in enumerate(rows.T)}
    features = [columns[name] if name in columns else table[name].to_numpy().astype(float) for name in feature_names]
    return SourceFile(path, np.array(features).T, table["label"].to_numpy())


def compare_cells(path):
    table, content, decoded_count = pq.read_table(path), np.fromfile(path, np.uint8), 0
    names = [field.name for field in table.schema if pa.types.is_primitive(field.type)]
    for span in list_spans(path, names):
        for start in span.first_row, span.first_row + span.row_count // 3:
            rows = range(start, span.first_row + span.row_count)
            for name, jobs in zip(names, span.pages.plan_jobs(names, rows).transpose(1, 0, 2), strict=True):
                if jobs[:, Job.IS_SUPPORTED].all() and (values := decode_column(content, jobs)) is not None:
                    assert_array_equal(values, table[name].to_numpy()[rows], name)
                    decoded_count += len(jobs)
    loaded = load_shard(path.parents[1], path.parent.name, DataSettings(exclude=("null_*",)), part_count=3)
    assert_allclose(loaded.features, read_with_arrow(path, loaded.feature_names).features, rtol=1e-12, atol=1e-13)
    print(f"{path.parent.name}: {loaded.features.size} cells are equal; the decoder took {decoded_count} chunks")


def train_hours(root, directory, port):
    store = create_client(port)
    options = ["--data", format_uri(port, "clicks"), "--site-partition=region", "--site=east", "--site=west"]
    workers = [["--name", f"pool-{site}", "--threads=1"] for site in ("east", "west") * 2]
    with run_deployment(directory / "deployment", options, workers) as client:
        wait_until(lambda: len(client.get_status().workers) == len(workers))
        for hour in sorted(root.glob("clicks/dt=*/hour=*")):
            for path in sorted(filter(Path.is_file, hour.rglob("*")), key=lambda path: path.name == "_SUCCESS"):
                store.put_object(Bucket=BUCKET, Key=str(path.relative_to(root)), Body=path.read_bytes())
            paths = sorted(hour.rglob("*.parquet"))
            names = load_shard(hour, "region=east").feature_names
            files = [read_with_arrow(path, names) for path in paths]
            retrain = run_retrain(client, str(hour.relative_to(root / "clicks")), files)
            print(f"{hour.name}, {len(files)} files: {retrain.describe()}", flush=True)


if __name__ == "__main__":
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--server", choices=SERVERS, default="minio")
    arguments = parser.parse_args()
    for file_path in sorted(arguments.directory.glob("types/*/*.parquet")):
        compare_cells(file_path)
    with tempfile.TemporaryDirectory() as name, SERVERS[arguments.server](Path(name)) as server_port:
        train_hours(arguments.directory, Path(name), server_port)
