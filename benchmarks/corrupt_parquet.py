"""Changes one byte of a Parquet file, and counts the cases in which the page decoder loads what Arrow would not.

Run from the repository root: python -m benchmarks.corrupt_parquet
"""

import argparse
import faulthandler
import itertools
import os
import signal
import tempfile
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.errors import DetnewtonError
from detnewton.loading.chunk_loader import ChunkLoader
from detnewton.readers import vector_columns
from detnewton.readers.parquet.kernels.fields import Job
from detnewton.readers.stores.downloads import ReadAhead
from testing.loading import load_shard
from testing.parquet_pages import LAYOUTS, build_table, convert_to_doubles, decode_column, list_spans, plan_jobs
from testing.vector_pages import VECTOR_KINDS, build_vectors, decode_matrix, read_matrix_with_arrow

ROW_COUNT = 900
VECTOR_LENGTH = 5
OUTCOMES = ["refused", "intact values", "changed values, as in Arrow", "WRONG", "UNEXPECTED EXCEPTION"]


def classify_values(values, intact_values, read_with_arrow):
    if values is None or np.array_equal(values, intact_values, equal_nan=True):
        return OUTCOMES[values is not None]
    with suppress(OSError, pa.ArrowException, DetnewtonError), np.errstate(invalid="ignore"):
        if np.array_equal(values, read_with_arrow(), equal_nan=True):
            return OUTCOMES[2]
    return OUTCOMES[3]


def corrupt_byte(original, start, byte_count, generator):
    """Half of the changes are near the start of the chunk, which has a header and levels."""
    offset = int(byte_count ** generator.random()) - 1 if generator.random() < 0.5 else generator.integers(byte_count)
    content = original.copy()
    content[start + offset] ^= generator.integers(1, 256, dtype=np.uint8)
    return content


def corrupt_chunks(path, write_table, generator, trial_count):
    """Every other trial decodes only some rows, as a split does."""
    write_table(table := build_table(generator, ROW_COUNT, has_nulls=True))

    def read_with_arrow():
        reader = pq.ParquetFile(pa.BufferReader(content), page_checksum_verification=True)
        values = convert_to_doubles(reader.read([table.column_names[index]], use_threads=False)[0])
        return values[rows] if len(values) == ROW_COUNT else values[:0]

    original = np.fromfile(path, np.uint8)
    plans = [(rows, plan_jobs(path, table.column_names, rows)) for rows in (range(ROW_COUNT), range(350, 550))]
    for index, trial in itertools.product(range(table.num_columns), range(trial_count)):
        rows, jobs = plans[trial % 2]
        content = corrupt_byte(original, *jobs[0, index, [Job.SOURCE_ADDRESS, Job.BYTE_COUNT]], generator)
        values = decode_column(content, jobs[:, index])
        yield classify_values(values, convert_to_doubles(table[index])[rows], read_with_arrow)


def corrupt_vectors(path, write_table, generator, trial_count):
    for kind in VECTOR_KINDS:
        vectors, matrix = build_vectors(generator, kind, ROW_COUNT, VECTOR_LENGTH, has_nulls=generator.random() < 0.5)
        write_table(pa.table({"x": vectors}))
        original, row_group = np.fromfile(path, np.uint8), pq.read_metadata(path).row_group(0)
        for trial in range(trial_count):
            rows = range(350, 550) if trial % 2 else range(ROW_COUNT)
            chunk = row_group.column(generator.integers(row_group.num_columns))
            start = chunk.dictionary_page_offset or chunk.data_page_offset
            corrupt_byte(original, start, chunk.total_compressed_size, generator).tofile(path)
            values = decode_matrix(path, vectors.type, VECTOR_LENGTH, rows)
            yield classify_values(values, matrix[rows], partial(read_matrix_with_arrow, path, VECTOR_LENGTH, rows))


def corrupt_footers(path, write_table, generator, trial_count):
    """Each trial plans a remote read and loads the file, in a child process."""
    vectors, _ = build_vectors(generator, generator.choice(VECTOR_KINDS), ROW_COUNT, VECTOR_LENGTH)
    write_table(build_table(generator, ROW_COUNT).append_column("x", vectors))

    def load_features():
        return load_shard(path.parent, thread_count=1).features

    def read_with_arrow():
        with (
            mock.patch.object(ChunkLoader, "_store_from_pages"),
            mock.patch.object(vector_columns, "decode_vectors", return_value=None),
        ):
            return load_features()

    def run_trial():
        with suppress(OSError, ValueError, KeyError, pa.ArrowException, DetnewtonError):
            for span in list_spans(path, []):
                layout = span.pages.layout
                ReadAhead(layout.file, layout.list_chunk_ranges(span.pages.row_groups, list(layout.leaf_indexes)))
        with suppress(DetnewtonError):
            return classify_values(load_features(), intact_features, read_with_arrow)
        return OUTCOMES[0]

    original, intact_features = np.fromfile(path, np.uint8), load_features()
    footer_size = pq.read_metadata(path).serialized_size
    for _ in range(trial_count):
        content = original.copy()
        content[-9 - generator.integers(footer_size)] ^= 1 << int(generator.integers(8))
        content.tofile(path)
        if (pid := os.fork()) == 0:
            try:
                faulthandler.register(signal.SIGALRM, chain=True)
                signal.alarm(10)
                os._exit(OUTCOMES.index(run_trial()))
            finally:
                os._exit(len(OUTCOMES) - 1)
        exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        yield OUTCOMES[exit_code] if exit_code >= 0 else f"SIGNAL {-exit_code}"


def main():
    cases = {"chunks": corrupt_chunks, "vectors": corrupt_vectors, "footers": corrupt_footers}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    parser.add_argument("--trials", type=int, default=400, help="for each layout's footer, and for each of its chunks")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = np.random.default_rng(arguments.seed)
    for case in arguments.cases:
        counts = Counter()
        for layout in LAYOUTS:
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory, "shard.parquet")
                options = {"write_batch_size": 300, "data_page_size": 1, "write_statistics": case == "footers"}
                write_table = partial(pq.write_table, where=path, store_schema=False, **options, **layout)
                counts.update(cases[case](path, write_table, generator, arguments.trials))
        print(f"{case}: {dict(counts)}", flush=True)


if __name__ == "__main__":
    main()
