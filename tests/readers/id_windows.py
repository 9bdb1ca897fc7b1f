"""Hours with id columns, and scans of their windows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.cache.pipeline import ColumnKey, SplitSource
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.objective.id_fields import plan_encoding

ID_NAMES, FEATURE_NAMES = ("id0", "id1", "id2", "id3"), ("x0", "x1", "x2", "x3")
ROW_COUNT, FILE_COUNT = 2000, 3


def build_columns(feature_names, id_names=()):
    settings = DataSettings(features=(*feature_names, *id_names), ids=id_names)
    names, encoding = plan_encoding([*feature_names, *id_names], settings, None)
    return ColumnKey(settings, tuple(names), encoding)


MODELS = {
    "all-ids": build_columns(FEATURE_NAMES, ID_NAMES),
    "one-id": build_columns(FEATURE_NAMES[:2], ID_NAMES[:1]),
    "dense": build_columns(FEATURE_NAMES[1:]),
}


def write_hour(directory, hour, id_count):
    """Return the hour's sources, and its click count."""
    (directory := directory / f"hour-{hour}").mkdir()
    generator, click_count = np.random.default_rng(hour), 0
    for index in range(FILE_COUNT):
        columns = {name: generator.random(ROW_COUNT, np.float32) for name in FEATURE_NAMES}
        columns |= {name: generator.integers(id_count, size=ROW_COUNT) for name in ID_NAMES}
        labels = generator.integers(2, size=ROW_COUNT)
        click_count += int(labels.sum())
        pq.write_table(pa.table(columns | {"label": labels}), directory / f"part-{index}.parquet")
    files = find_files(str(directory))
    entries = [FileEntry(0, "shard", file.path.rpartition("/")[2], file.size, True) for file in files]
    pairs = zip(entries, files, strict=True)
    return [SplitSource(Split(entry), (file,), directory.name, 0, False) for entry, file in pairs], click_count


def allocate_window(pipeline, slot, hours):
    """`hours` are results of `write_hour`, from the newest to the oldest. Return the splits' indices."""
    sources = [source._replace(age=age) for age, (items, _) in enumerate(hours) for source in items]
    snapshots = [items[0].snapshot for items, _ in hours]
    pipeline.open_slot(slot, 0, snapshots, MODELS[slot], lambda: None)
    pipeline.allocate_splits(dict(enumerate(sources)), MODELS[slot], snapshots, slot)
    return range(len(sources))


def count_clicks(item):
    return sum(round((part.block.labels * part.block.weights).sum()) for part in item[2].slices)


def scan_window(pipeline, slot, indices):
    """Return the click count of each batch. An id model keeps its chunks for as long as the pipeline allows."""
    scan = pipeline.start_scan(indices, slot=slot)
    if not MODELS[slot].encoding:
        return list(map(count_clicks, pipeline.read_scan(scan)))
    batch, counts = [], []
    for item in pipeline.read_scan_in_batches(scan):
        if item is None:
            counts.append(sum(map(count_clicks, batch)))
            batch.clear()
        else:
            batch.append(item)
    return counts
