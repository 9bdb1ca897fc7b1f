"""Tables in each Parquet page layout, and direct calls of the page decoder."""

import ctypes
import itertools
import mmap

import numpy as np
import pyarrow as pa

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.numerics.layout import ValueType
from detnewton.numerics.native import call_kernel
from detnewton.readers.parquet.kernels.fields import PADDING_BYTES, REFUSED, Job
from detnewton.readers.parquet.workspace import allocate_workspace
from detnewton.readers.tables import open_table

LAYOUTS = [
    {"use_dictionary": dictionary, "compression": codec, "data_page_version": version, "write_page_checksum": checksum}
    for dictionary, codec, (version, checksum) in itertools.product(
        (True, False), ("snappy", "zstd", "none"), (("1.0", True), ("1.0", False), ("2.0", True), ("2.0", False))
    )
]
SENTINEL = 0xA5


def build_table(generator, row_count, *, has_nulls=False):
    """With `has_nulls`, each nullable feature has its own share of nulls, from none to all, scattered or in runs."""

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
        "uint32": generator.integers(0, 2**31, row_count, np.uint32),
        "count": np.exp(2 * normal).astype(np.int64),
        "growing": np.arange(row_count) ** 2 // 64 * np.where(np.arange(row_count) > 0.9 * row_count, 0.1, 1),
        "signed_zero": np.where(normal > 2, -0.0, normal > 0),
        "boolean": np.repeat(normal > 0, 11)[:row_count],
        "label": normal > 1,
    }
    fields = [pa.field(name, pa.array(values).type, generator.random() < 0.7) for name, values in columns.items()]
    for field in fields[:-1] if has_nulls else ():
        if field.nullable:
            is_null = generator.random(row_count) < generator.choice([0, 0.002, 0.1, 0.5, 0.99, 1])
            is_null = np.repeat(is_null, generator.choice([1, 1, 37, 3000]))[:row_count]
            columns[field.name] = pa.array(columns[field.name], mask=is_null)
    return pa.table(columns, pa.schema(fields))


def convert_to_doubles(column):
    """Return the values of an Arrow column as float64, with NaN for a null."""
    return column.cast(pa.float64(), safe=False).to_numpy()


def list_spans(path, names):
    return list(open_table(find_files(str(path))[0], DETECTED_DIALECT).read_spans(names))


def plan_jobs(path, names, rows):
    (span,) = list_spans(path, names)
    return span.pages.plan_jobs(names, rows)


def decode_column(content, jobs):
    """Return the values as float64, with NaN for a null, or None if the kernel refuses a chunk.

    The kernel must write nothing around its target, and must read nothing after the last chunk.
    """
    jobs, row_count = jobs.copy(), (jobs[:, Job.STOP_ROW] - jobs[:, Job.START_ROW]).sum()
    content = copy_before_guard_page(content[: jobs[-1, Job.SOURCE_ADDRESS] + jobs[-1, Job.BYTE_COUNT]])
    target, is_null = (np.full(size + 512, SENTINEL, np.uint8) for size in (8 * row_count + PADDING_BYTES, row_count))
    jobs[:, Job.SOURCE_ADDRESS] += content.ctypes.data
    targets, value_types = np.array([target.ctypes.data + 256]), np.array([ValueType.UINT8.value])
    call_kernel("decode_columns", jobs[None], allocate_workspace(jobs), targets, value_types, is_null[256:-256])
    assert all((array[:256] == SENTINEL).all() and (array[-256:] == SENTINEL).all() for array in (target, is_null))
    if value_types[0] == REFUSED:
        return None
    with np.errstate(invalid="ignore"):
        values = np.frombuffer(target, ValueType(value_types[0]).name.lower(), row_count, 256).astype(np.float64)
    assert np.isnan(values[is_null[256:-256] > 0]).all()
    return values


def copy_before_guard_page(content):
    """Return a copy of the bytes `content` that is followed by an inaccessible page."""
    size = len(content) + -len(content) % mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, size + mmap.PAGESIZE), np.uint8)
    assert not ctypes.CDLL(None).mprotect(ctypes.c_void_p(memory.ctypes.data + size), mmap.PAGESIZE, 0)
    memory[size - len(content) : size] = content
    return memory[size - len(content) : size]
