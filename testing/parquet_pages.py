"""Tables in each Parquet page layout, and direct calls of the page decoder."""

import itertools

import numpy as np
import pyarrow as pa

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.numerics.native import call_kernel
from detnewton.readers.parquet.kernels.fields import STACK_SHAPE, Job
from detnewton.readers.tables import open_table

LAYOUTS = [
    {"use_dictionary": dictionary, "compression": codec, "data_page_version": version, "write_page_checksum": checksum}
    for dictionary, codec, (version, checksum) in itertools.product(
        (True, False), ("snappy", "none"), (("1.0", True), ("1.0", False), ("2.0", True), ("2.0", False))
    )
]
SENTINEL = 0xA5


def build_table(generator, row_count):
    def repeat_patterns(dtype):
        """Periods of 1 to 70 bytes give Snappy every kind of overlapping copy."""
        patterns = (generator.integers(0, 64, generator.integers(1, 70), np.uint8) for _ in range(row_count // 25 + 1))
        return np.concatenate([np.resize(pattern, 200) for pattern in patterns]).view(dtype)[:row_count]

    normal = generator.standard_normal(row_count)
    columns = {
        "float": normal.astype(np.float32),
        "double": normal,
        "widened": normal.astype(np.float32).astype(np.float64),
        "constant": np.full(row_count, 2.5, np.float32),
        "rare": (normal > 2).astype(np.float64),
        "pattern": repeat_patterns(np.float32),
        "int8": generator.integers(-128, 128, row_count, np.int8),
        "uint16": generator.integers(0, 2**16, row_count, np.uint16),
        "int32": repeat_patterns(np.int32),
        "int64": generator.integers(-(2**53), 2**53, row_count),
        "boolean": np.repeat(normal > 0, 11)[:row_count],
        "label": normal > 1,
    }
    fields = [pa.field(name, pa.array(values).type, generator.random() < 0.7) for name, values in columns.items()]
    return pa.table(columns, pa.schema(fields))


def list_spans(path, names):
    return list(open_table(find_files(str(path))[0], DETECTED_DIALECT).read_spans(names))


def plan_jobs(path, names, rows):
    (span,) = list_spans(path, names)
    return span.pages.plan_jobs(names, rows)


def decode_column(content, jobs):
    """Return None if the kernel refuses a chunk. It must write nothing around its target and its scratch."""
    jobs, row_counts = jobs.copy(), jobs[:, Job.STOP_ROW] - jobs[:, Job.START_ROW]
    target, scratch = (np.full(size + 512, SENTINEL, np.uint8) for size in (8 * row_counts.sum(), 2**21))
    jobs[:, Job.SOURCE_ADDRESS] += content.ctypes.data
    jobs[:, Job.TARGET_ADDRESS] = target.ctypes.data + 256 + 8 * (row_counts.cumsum() - row_counts)
    jobs[:, Job.ITEM_SIZE] = 8
    call_kernel("decode_chunks", jobs, scratch[256:-256], np.empty(STACK_SHAPE, np.int64))
    assert all((array[:256] == SENTINEL).all() and (array[-256:] == SENTINEL).all() for array in (target, scratch))
    return target[256:-256].view(np.float64) if jobs[:, Job.IS_DECODED].all() else None
