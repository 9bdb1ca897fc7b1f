"""The snapshots of light workers: sparse Parquet files, or only a manifest if the files are on the workers' disks."""

import hashlib
import itertools
import math
import os
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.light_workers import ROW_BYTES
from detnewton.datasets.manifest import BlockManifestEntry, write_manifest
from detnewton.formats.settings import DataSettings


def hash_file(file):
    """Return the fingerprint and the block list of a file with three row groups. No light worker compares them."""
    byte_count = file.byte_count
    digest, page_count = hashlib.sha256(file.path.encode()).hexdigest()[:16], math.ceil(byte_count / 16384)
    fingerprint, bounds = f"paged:{byte_count}:{digest}", [page_count * index // 3 for index in range(4)]
    regions = [
        f"{byte_count // ROW_BYTES // 3}:{start}:{stop}:{digest * math.ceil((stop - start) / 256)}"
        for start, stop in itertools.pairwise(bounds)
    ]
    return fingerprint, " ".join([*regions, f"0:{page_count - 1}:{page_count}:{digest}"])


def build_manifest_entry(shard, files):
    row_count, hashes = sum(file.byte_count // ROW_BYTES for file in files), list(map(hash_file, files))
    fingerprints = {file.path: fingerprint for file, (fingerprint, _) in zip(files, hashes, strict=True)}
    return BlockManifestEntry(
        shard=shard, row_count=row_count, weight_sum=row_count, files=fingerprints, blocks=dict(hashes)
    )


def write_snapshot(directory, workload):
    directory.mkdir(parents=True)
    entries, shard_files = map(workload.build_entry, range(workload.file_count)), defaultdict(list)
    table = pa.table({name: np.zeros(1, np.float32) for name in [*workload.feature_names, "label"]})
    for index, entry in enumerate(entries):
        if workload.layout != "shared":
            shard_files[entry.shard].append(entry)
        elif index % 50_000 == 0:  # A file system limits the links to one file.
            pq.write_table(table, sink := pa.BufferOutputStream())
            with open(source := directory / entry.path, "wb") as file:
                file.seek(entry.byte_count - len(content := sink.getvalue()))
                file.write(content)
        else:
            os.link(source, directory / entry.path)
    if shard_files:
        manifest = list(itertools.starmap(build_manifest_entry, shard_files.items()))
        write_manifest(str(directory), DataSettings(), manifest)
    (directory / "_SUCCESS").touch()
