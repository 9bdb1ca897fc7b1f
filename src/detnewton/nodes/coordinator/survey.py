"""The survey of a retrain's window: its snapshots, their shards, and digests of their files. Every function blocks."""

import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.data.listing import compute_listing_digest, group_by_site, measure_split
from detnewton.data.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.splits import FileEntry, ShardExpectation, Split, SplitSize
from detnewton.nodes.coordinator.records import compute_content_digest
from detnewton.nodes.coordinator.refusals import compute_refusal_digest
from detnewton.nodes.coordinator.snapshots import (
    IncompleteSnapshotError,
    Snapshot,
    SnapshotInspector,
    iterate_older_snapshots,
)
from detnewton.numerics.parallel import map_in_threads

THREAD_COUNT = 8


@dataclass(frozen=True, kw_only=True)
class Survey:
    spec: RetrainSpec
    """With the digests of what was found."""
    snapshots: list[str]
    """Newest first."""
    shards: list[ShardExpectation]
    files: dict[FileEntry, DataFile]
    site_files: dict[str, list[FileEntry]]
    listing_digests: dict[str, str]
    newest_file_count: int
    finished_at: float
    """Monotonic time."""

    def measure_splits(self, splits: Mapping[int, Split]) -> dict[int, SplitSize]:
        """Read the sizes of splits that no worker has loaded. This is the only step that opens data files."""

        def measure_size(split: Split) -> SplitSize:
            file = self.files.get(split.file)
            return SplitSize() if file is None else measure_split(file, split, self.spec.settings)

        return dict(zip(splits, map_in_threads(measure_size, splits.values(), THREAD_COUNT), strict=True))


def survey_window(
    config: SnapshotSettings, spec: RetrainSpec, marker: str = "", refusal_digests: Collection[str] = ()
) -> Survey:
    """Raise `DataUnavailableError` that says what is missing, or `InputError` for an invalid layout or manifest."""
    if spec.settings.window > 1 and not config.has_root:
        raise InputError(f"window={spec.settings.window} needs snapshots.root, in which to find the older snapshots")
    inspector = SnapshotInspector(config, spec.settings.get_data_settings(), marker)
    if config.trust_listing:
        newest = inspector.list_snapshot(spec.snapshot)
    else:
        newest = inspector.inspect_snapshot(spec.snapshot, spec.manifest)
    older = _find_older_snapshots(inspector, spec, refusal_digests)
    files: dict[FileEntry, DataFile] = dict(newest.files)
    shards = list(newest.shards)
    for age, snapshot in enumerate(older, start=1):
        entries = {entry: replace(entry, age=age) for entry in snapshot.files}
        files |= {entries[entry]: file for entry, file in snapshot.files.items()}
        shards += [
            replace(shard, age=age, files=shard.files and [entries[entry] for entry in shard.files])
            for shard in snapshot.shards
        ]
    site_files = group_by_site(inspector.location, files)
    return Survey(
        spec=replace(
            spec,
            listing_digest=_compute_snapshots_digest([newest]) if config.has_root or not spec.manifest else "",
            window_digest=_compute_snapshots_digest(older) if older else "",
        ),
        snapshots=[snapshot.name for snapshot in (newest, *older)],
        shards=shards,
        files=files,
        site_files=site_files,
        listing_digests={site: compute_listing_digest(entries) for site, entries in site_files.items()},
        newest_file_count=len(newest.files),
        finished_at=time.monotonic(),
    )


def _find_older_snapshots(
    inspector: SnapshotInspector, spec: RetrainSpec, refusal_digests: Collection[str]
) -> list[Snapshot]:
    """Return the window's other snapshots, or as many as there are. Skip incomplete, invalid and refused ones."""

    def inspect_if_usable(name: str) -> Snapshot | None:
        with suppress(IncompleteSnapshotError, InputError):
            snapshot = inspector.inspect_snapshot(name)
            content_digest = compute_content_digest([], _compute_snapshots_digest([snapshot]))
            if compute_refusal_digest(content_digest, spec.settings) not in refusal_digests:
                return snapshot
        return None

    names = iterate_older_snapshots(inspector.location, spec.snapshot)
    snapshots: list[Snapshot] = []
    while batch := list(islice(names, spec.settings.window - 1 - len(snapshots))):
        snapshots += filter(None, map_in_threads(inspect_if_usable, batch, THREAD_COUNT))
    return snapshots


def _compute_snapshots_digest(snapshots: list[Snapshot]) -> str:
    """The digest changes with any file's name, size or modification time, and with a stored manifest."""
    content = [
        (
            snapshot.name,
            [shard.shard for shard in snapshot.shards],
            [(entry.path, entry.byte_count, file.modification_time_ns) for entry, file in snapshot.files.items()],
            snapshot.stored_manifest,
        )
        for snapshot in snapshots
    ]
    return compute_digest(encode_value(content))[:32]
