"""Loads files as a worker does, and reads the stored rows back."""

from dataclasses import dataclass

import numpy as np

from detnewton.datasets.snapshots import find_shard_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.chunks import summarize_split
from detnewton.loading.feature_names import find_feature_names
from detnewton.loading.split_reader import SplitReader, SplitSource
from detnewton.numerics.moments import combine_moments
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.names import FileFormat


@dataclass
class LoadedRows:
    feature_names: list
    summaries: list
    """One for each split."""
    chunks: list

    @property
    def blocks(self):
        return [part.block for chunk in self.chunks for part in chunk.slices]

    @property
    def moments(self):
        return combine_moments([chunk.moments for chunk in self.chunks], len(self.feature_names))

    @property
    def features(self):
        return np.vstack([np.zeros((0, len(self.feature_names))), *map(_read_features, self.blocks)])

    def get_column(self, name):
        """Return the `labels`, the `offsets` or the training `weights`."""
        return np.hstack([[], *(getattr(block, name)[: block.row_count] for block in self.blocks)])


def _read_features(block):
    cells = block.tiles.read_columns(block.positions).astype(np.float64)
    cells[:, block.error_columns] += block.tiles.read_columns(block.error_positions)
    return cells.transpose(0, 2, 1).reshape(-1, len(block.units))[: block.row_count] * block.units + block.shifts


def load_shard(
    directory,
    shard="shard",
    settings=None,
    *,
    thread_count=2,
    part_count=1,
    max_chunk_bytes=10**9,
    memory=None,
    keeps_row_groups=False,
    encoding=None,
):
    """Load every part of every file of `shard`, with the features of `encoding`, or else of its first file."""
    files, settings = find_shard_files(str(directory), shard), settings or DataSettings()
    loaded = LoadedRows(
        encoding.list_feature_names() if encoding else find_feature_names(files[:1], settings)[0], [], []
    )
    for file in files:
        entry = FileEntry(0, shard, file.path.rpartition("/")[2], file.size, file.format is FileFormat.PARQUET)
        for part in range(part_count):
            reader = SplitReader(
                SplitSource(Split(entry, part, part_count, (), keeps_row_groups), (file,), "", 0, False),
                settings,
                loaded.feature_names,
                encoding,
            )
            chunks = [
                reader.load_chunk(span, memory or TileMemory(), thread_count, lambda _share: None)
                for span in reader.read_chunks(max_chunk_bytes)
            ]
            reader.source.check_unchanged()
            loaded.chunks += [rows for rows, _ in chunks]
            loaded.summaries.append(summarize_split([summary for _, summary in chunks]))
    return loaded


def summarize_shard(*arguments):
    return load_shard(*arguments).summaries
