"""Columns with long values, and the memory that reading them takes."""

import numpy as np
import pyarrow as pa
import pytest

from detnewton.cache.pipeline import SplitPipeline
from detnewton.formats.settings import DataSettings
from detnewton.loading.profiling import profile_split
from detnewton.readers.arrow.batches import measure_batch_bytes
from testing.split_sources import build_source, scan_sources

MEMORY_LIMIT = 50 * 10**6
DOCUMENTED_OVERHEAD_BYTES = 400 * 10**6
ROW_COUNT = 1000
TEXTS = [f"{index:04}" * 250 for index in range(ROW_COUNT)]
LISTS = np.zeros((ROW_COUNT, 125)).tolist()
COLUMNS = {
    "string": pa.array(TEXTS),
    "large binary": pa.array(TEXTS, pa.large_binary()),
    "view": pa.array(TEXTS, pa.string_view()),
    "dictionary": pa.array(TEXTS).dictionary_encode(),
    "list": pa.array(LISTS),
    "fixed list": pa.array(LISTS, pa.list_(pa.float64(), 125)),
    "fixed list of texts": pa.FixedSizeListArray.from_arrays(pa.array(TEXTS), 1),
    "struct": pa.StructArray.from_arrays([pa.nulls(ROW_COUNT), pa.array(LISTS)], ["a", "b"]),
    "map": pa.array([[(1, text)] for text in TEXTS], pa.map_(pa.int8(), pa.string())),
    "union": pa.UnionArray.from_sparse(pa.array([0] * ROW_COUNT, pa.int8()), [pa.array(TEXTS)]),
    "runs": pa.RunEndEncodedArray.from_arrays(np.arange(ROW_COUNT, dtype=np.int32) + 1, TEXTS),
}
WRITERS = pytest.mark.parametrize("create_writer", [pa.ipc.new_file, pa.ipc.new_stream])


def measure_peak_bytes(path):
    with pa.OSFile(str(path)) as source:
        return measure_batch_bytes(source).peak_byte_count


def measure_allocated_bytes(path):
    """Return the peak of Arrow's allocations in this process, after it has read or refused the file.

    Loading decodes only the selected columns of a Parquet file, so its texts are profiled, which takes no limit.
    """
    source = build_source(path)
    if path.suffix == ".parquet":
        profile_split(source.files[0], source.split, DataSettings(categorical=("text",)), ["text"])
    else:
        scan_sources(SplitPipeline(MEMORY_LIMIT, 1, lambda: None), [source])
    return pa.default_memory_pool().max_memory()
