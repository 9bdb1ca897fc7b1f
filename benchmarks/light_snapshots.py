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
from detnewton.formats.settings import DataSettings, ManifestEntry


def add_hashes(entry, byte_count):
    """Return the entry of a file with three row groups. No light worker compares the hashes."""
    digest, page_count = hashlib.sha256(entry.shard.encode()).hexdigest()[:16], math.ceil(byte_count / 16384)
    fingerprint, bounds = f"paged:{byte_count}:{digest}", [page_count * index // 3 for index in range(4)]
    regions = [
        f"{entry.row_count // 3}:{start}:{stop}:{digest * math.ceil((stop - start) / 256)}"
        for start, stop in itertools.pairwise(bounds)
    ]
    blocks = {fingerprint: " ".join([*regions, f"0:{page_count - 1}:{page_count}:{digest}"])}
    sizes = {"shard": entry.shard, "row_count": entry.row_count, "weight_sum": entry.weight_sum}
    return BlockManifestEntry(**sizes, files={f"{entry.shard}.parquet": fingerprint}, blocks=blocks)


def write_snapshot(directory, workload):
    directory.mkdir(parents=True)
    entries, row_counts = map(workload.build_entry, range(workload.file_count)), defaultdict(int)
    table = pa.table({name: np.zeros(1, np.float32) for name in [*workload.feature_names, "label"]})
    for index, entry in enumerate(entries):
        if workload.layout != "shared":
            row_counts[entry.shard] += entry.byte_count // ROW_BYTES
        elif index % 50_000 == 0:  # A file system limits the links to one file.
            pq.write_table(table, sink := pa.BufferOutputStream())
            with open(source := directory / entry.path, "wb") as file:
                file.seek(entry.byte_count - len(content := sink.getvalue()))
                file.write(content)
        else:
            os.link(source, directory / entry.path)
    if row_counts:
        manifest = [ManifestEntry(shard=name, row_count=count, weight_sum=count) for name, count in row_counts.items()]
        if workload.layout == "file-shards":
            manifest = [add_hashes(entry, workload.file_byte_count) for entry in manifest]
        write_manifest(str(directory), DataSettings(), manifest)
    (directory / "_SUCCESS").touch()
