"""The least time in which this machine's cores could retrain a warm hour of Parquet files.

It is the sum of one read, decompression, one write of the rows, four passes over them, and the Hessian of 30% of the
rows at the rate of a matrix product. A cell takes 4 bytes if float32 holds its column exactly, and 8 otherwise.
Each rate is the best of several trials, with one thread on each core.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from benchmarks.verification import read_batches

PASS_COUNT = 4
HESSIAN_ROW_SHARE = 0.3
_TRIAL_COUNT = 5
_PAGE_BYTES = 2**17
_MAX_BUFFER_BYTES = 2**29


def measure_rate(function, amount, cores):
    """Return the amount that all `cores` process in a second. `function` takes a core, and processes `amount`."""

    def run_on_core(core):
        os.sched_setaffinity(0, [core])
        function(core)

    times = []
    with threadpool_limits(1), ThreadPoolExecutor(len(cores)) as executor:
        for _ in range(_TRIAL_COUNT):
            start_time = time.perf_counter()
            list(executor.map(run_on_core, cores))
            times.append(time.perf_counter() - start_time)
    return amount * len(cores) / min(times)


def measure_read_rate(path, cores):
    def read_file(_core):
        with path.open("rb", buffering=0) as file:
            buffer = bytearray(2**19)
            while file.readinto(buffer):
                pass

    return measure_rate(read_file, path.stat().st_size, cores)


def measure_decompression_rate(path, cores):
    """Time Arrow's codec on the encoded pages of the first row group."""
    file, stream = pq.ParquetFile(path), pa.BufferOutputStream()
    chunks = list(map(file.metadata.row_group(0).column, range(file.metadata.num_columns)))
    if chunks[0].compression == "UNCOMPRESSED":
        return np.inf
    dictionary_names = [chunk.path_in_schema for chunk in chunks if chunk.has_dictionary_page]
    pq.write_table(file.read_row_group(0), stream, compression="none", use_dictionary=dictionary_names)
    content, codec = stream.getvalue(), pa.Codec(chunks[0].compression)
    pages = (content[start : start + _PAGE_BYTES] for start in range(0, len(content), _PAGE_BYTES))
    compressed_pages = [(codec.compress(page), len(page)) for page in pages]
    return measure_rate(lambda _: sum(len(codec.decompress(*page)) for page in compressed_pages), len(content), cores)


def measure_limit(paths, feature_names, cores):
    """Return the seconds of each kind of work."""
    footers = list(map(pq.read_metadata, paths))
    row_count = sum(footer.num_rows for footer in footers)
    page_bytes = sum(footer.row_group(i).total_byte_size for footer in footers for i in range(footer.num_row_groups))
    features, _ = next(read_batches(paths[0], feature_names))
    tile_bytes = row_count * int(np.where((features.astype(np.float32) == features).all(axis=0), 4, 8).sum())
    buffer_bytes = min(tile_bytes, _MAX_BUFFER_BYTES)
    buffers = {core: np.ones(buffer_bytes // 4, np.uint32) for core in cores}
    write_rate = measure_rate(lambda core: buffers[core].view(np.uint8).fill(1), buffer_bytes, cores)
    pass_rate = measure_rate(lambda core: buffers[core].max(), buffer_bytes, cores)
    matrix = np.ones((1536, 1536), np.float32)
    operation_rate = measure_rate(lambda _: matrix @ matrix, 2 * len(matrix) ** 3, cores)
    return {
        "read": sum(path.stat().st_size for path in paths) / measure_read_rate(paths[0], cores),
        "decompression": page_bytes / measure_decompression_rate(paths[0], cores),
        "write": tile_bytes / write_rate,
        "passes": PASS_COUNT * tile_bytes / pass_rate,
        "Hessian": HESSIAN_ROW_SHARE * row_count * (len(feature_names) + 1) ** 2 / operation_rate,
    }
