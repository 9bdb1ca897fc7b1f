"""An object store in memory whose responses can be corrupt, fail or hang, and retrains that read from it."""

import io
import threading
from dataclasses import dataclass, field
from functools import partial
from operator import itemgetter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace
from scipy.special import expit

from detnewton.cache.pipeline import ColumnKey, ScanAbortedError, SplitPipeline, SplitSource
from detnewton.datasets.fingerprint import hash_file
from detnewton.datasets.fingerprint_cache import FingerprintCache
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.nodes.worker.verification import SplitVerification
from detnewton.numerics.hessian import HessianBuilder
from detnewton.readers.names import FileFormat
from detnewton.readers.parquet import byte_ranges
from detnewton.readers.stores.data_file import DataFile, FileStore
from testing.reference import Dataset, compute_gap
from testing.waiting import wait_until

FEATURE_NAMES = tuple(f"x{index}" for index in range(8))
LABEL_NAMES = "label", "converted"
ROW_COUNT, ROW_GROUP_SIZE = 65_536, 32_768
L2 = 1e-4
_CORRUPT_BYTE_COUNT = 4096
_MAX_ATTEMPT_COUNT = 4


@dataclass
class Fault:
    kind: str
    """One of "corruption", "error" and "hang"."""
    path: str
    offset: int
    count: float = 1
    """The further responses that it affects, of those that contain `offset`."""
    release: threading.Event = field(default_factory=threading.Event)


class FaultyStore(FileStore):
    """It has one Parquet file for each of `file_count` seeds, and their hashes from before any fault."""

    list_directory = list_tree = write_file = None

    def __init__(self, file_count=1, compression="none"):
        self.faults, self.tables, self.files, self.hashes = [], {}, {}, {}
        self._contents, self._lock = {}, threading.Lock()
        for seed in range(file_count):
            path, table, sink = f"hour/part-{seed}.parquet", _generate_table(seed), io.BytesIO()
            pq.write_table(table, sink, ROW_GROUP_SIZE, use_dictionary=False, compression=compression)
            self.tables[path], self._contents[path] = table, sink.getvalue()
            self.files[path] = DataFile(self, path, sink.tell(), None, FileFormat.PARQUET, '"etag"')
            self.hashes[path] = hash_file(self.files[path])
        byte_ranges._read_footer.cache_clear()

    def add_fault(self, kind, name, count=1, file_index=0, row_group=0, quarter=1):
        """`name` is that of a column, "footer" or "magic"."""
        path = list(self.files)[file_index]
        offset = 0 if name == "magic" else len(self._contents[path]) - 100
        if name not in ("footer", "magic"):
            metadata = pq.read_metadata(io.BytesIO(self._contents[path])).row_group(row_group)
            column = metadata.column(self.tables[path].column_names.index(name))
            offset = column.data_page_offset + quarter * column.total_compressed_size // 4
        self.faults.append(fault := Fault(kind, path, offset, count))
        return fault

    def find_file(self, path):
        return self.files.get(path)

    def read_blocks(self, file, start, stop):
        content = bytearray(self._contents[file.path][start:stop])
        with self._lock:
            faults = [
                item for item in self.faults if item.path == file.path and start <= item.offset < stop and item.count
            ]
            for fault in faults:
                fault.count -= 1
        for fault in faults:
            if fault.kind == "error":
                raise ConnectionError("the store has failed")
            if fault.kind == "hang":
                fault.release.wait()
            else:
                damaged = slice(fault.offset - start, fault.offset - start + _CORRUPT_BYTE_COUNT)
                content[damaged] = bytes(len(content[damaged]))
        yield memoryview(content)


def _generate_table(seed):
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((len(FEATURE_NAMES), ROW_COUNT), np.float32) + 2
    margins = np.linspace(-1, 1, len(features)) @ features
    labels = (generator.random((2, ROW_COUNT)) < expit([margins - 1, -margins])).astype(np.int8)
    return pa.table(dict(zip([*FEATURE_NAMES, *LABEL_NAMES], [*features, *labels], strict=True)))


class Worker:
    def __init__(self, store, memory_limit=10**9):
        self.store, self.pipeline, self.fingerprints = (
            store,
            SplitPipeline(memory_limit, 2, lambda: None),
            FingerprintCache(),
        )


class Retrain:
    """Fits a model by Newton steps on the pipeline's sums. As the leader does, it allocates a failed split again."""

    def __init__(self, worker, slot, names=FEATURE_NAMES, label="label", fingerprint_kind="paged", age=0, priority=0):
        """`fingerprint_kind` is "paged", "sequential", "sampled" or None."""
        self.slot, self.failures = slot, []
        self._worker, self._pipeline, self._fingerprint_kind, self._age = worker, worker.pipeline, fingerprint_kind, age
        self._columns = ColumnKey(DataSettings(features=tuple(names), label=label), tuple(names))
        self._snapshots = ["newer"] * age + ["hour"]
        self._pipeline.open_slot(slot, priority, self._snapshots, self._columns, lambda: None)

    def preload_splits(self):
        self._allocate_splits(dict(enumerate(sources := self.build_sources(is_preload=True), -len(sources))))

    def wait_for_loads(self):
        wait_until(lambda: all(item.summary or item.failure for item in self._pipeline.get_states(self.slot).values()))

    def allocate_splits(self):
        self._allocate_splits(dict(enumerate(self.build_sources(is_preload=False))))

    def fit_model(self):
        """Return the gap of the model on the intact rows, or None if a split stays unavailable or is invalid."""
        self.allocate_splits()
        point, penalties = np.zeros(len(self._columns.feature_names) + 1), [L2] * len(self._columns.feature_names) + [0]
        for _ in range(8):
            if (sums := self._sum_all_splits(point)) is None:
                return None
            gradient, hessian = (total / (ROW_COUNT * len(self._worker.store.files)) for total in sums)
            point = point - np.linalg.solve(hessian + np.diag(penalties), gradient + penalties * point)
        table = pa.concat_tables(self._worker.store.tables.values())
        features = np.column_stack([table[name].to_numpy() for name in self._columns.feature_names]).astype(float)
        return compute_gap(Dataset(features, table[self._columns.settings.label].to_numpy()), L2, point[:-1], point[-1])

    def _allocate_splits(self, sources):
        self._pipeline.allocate_splits(sources, self._columns, self._snapshots, self.slot)

    def build_sources(self, is_preload):
        sources, store = [], self._worker.store
        for path, file in store.files.items():
            entry, hashes = FileEntry(0, "shard", path, file.size, True), store.hashes[path]
            if self._fingerprint_kind and not is_preload:
                fingerprints = {
                    "paged": f"{hashes.fingerprint} {hashes.block_list}",
                    "sequential": hashes.sequential_fingerprint,
                }
                entry = replace(entry, fingerprint=fingerprints[self._fingerprint_kind])
            source = SplitSource(Split(entry), (file,), "hour", self._age, False)
            if self._fingerprint_kind or is_preload:
                arguments = self._worker.fingerprints, source, None if is_preload else 0
                source = source._replace(verification=SplitVerification(*arguments))
            sources.append(source)
        return sources

    def _sum_all_splits(self, point):
        indices = list(range(len(self._worker.store.files)))
        for _ in range(_MAX_ATTEMPT_COUNT * len(indices)):
            scan = self._pipeline.start_scan(indices, slot=self.slot)
            try:
                # As in a worker, no loop variable refers to a finished chunk.
                sums = list(map(partial(_sum_rows, point=point), map(itemgetter(2), self._pipeline.read_scan(scan))))
                if scan.indices == indices:
                    return list(map(sum, zip(*sums, strict=True)))
            except ScanAbortedError:
                pass
            failures = {
                i: item.failure.error for i, item in self._pipeline.get_states(self.slot).items() if item.failure
            }
            self.failures += failures.values()
            if any(isinstance(error, InputError) for error in failures.values()):
                return None
            sources = enumerate(self.build_sources(is_preload=False))
            self._allocate_splits({index: source for index, source in sources if index not in failures})
            self.allocate_splits()
        return None


def _sum_rows(rows, point):
    """Return the gradient and the Hessian."""
    count = len(point) - 1
    builder = HessianBuilder(np.zeros(count), np.ones(count), np.eye(count + 1), np.eye(count + 1), np.inf, 1.0, 1)
    gradient = hessian = 0.0
    for part in rows.slices:
        (sums,) = part.evaluate_points([point])
        gradient += np.append(sums.products + sums.residual * part.block.shifts, sums.residual)
        hessian += builder.compute_hessian(part.block, sums.margins, rows.moments).matrix
    return gradient, hessian
