"""The files of a series on one machine, and the manifests that are all that the coordinators see of them."""

import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from benchmarks.deployment.plan import get_shard_name, get_snapshot_name, parse_snapshot_name
from detnewton.readers.names import SUCCESS_MARKER


def evict_file(path):
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def evict_other_hours(plan, host, snapshot):
    """Leave only the files of `snapshot` in the page cache, so that the next hour is read from the disk."""
    name, _ = parse_snapshot_name(snapshot)
    kept_directory = plan.get_generated_path(host, name, plan.list_window_hours(snapshot)[0], 0).parent
    for path in plan.get_directory(host, "generated").rglob("*.parquet"):
        if path.parent != kept_directory:
            evict_file(path)


def write_files(plan, host, name, generated_hours):
    """Replace the files that `host` holds, and evict them from the page cache. Return their bytes."""
    from detnewton.datasets.synthetic.files import write_shard

    def write_file(generated_hour, file):
        output_directory = plan.get_generated_path(host, name, generated_hour, file.shard_index).parent
        output_directory.mkdir(parents=True, exist_ok=True)
        evict_file(path := write_shard(plan.build_spec(name, generated_hour), file.shard_index, output_directory))
        return path.stat().st_size

    remove_series(plan, host, name)
    files = [(hour, file) for hour in generated_hours for file in plan.list_files(name, hour) if host in file.hosts]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) + 1) as executor:
        return sum(executor.map(write_file, *zip(*files, strict=True)))


def link_snapshots(plan, host, name, hours):
    """Create the snapshots that do not exist yet."""
    for hour in hours:
        if not (directory := plan.get_directory(host, "snapshots") / get_snapshot_name(name, hour)).exists():
            directory.mkdir(parents=True)
            generated_hour = plan.series[name].get_generated_hour(hour)
            for file in (file for file in plan.list_files(name, generated_hour) if host in file.hosts):
                path = directory / f"{get_shard_name(file.shard_index, hour)}.parquet"
                path.hardlink_to(plan.get_generated_path(host, name, generated_hour, file.shard_index))
            (directory / SUCCESS_MARKER).touch()


def remove_series(plan, host, name):
    for kind in ("snapshots", "generated"):
        shutil.rmtree(plan.get_directory(host, kind) / name, ignore_errors=True)


def count_file_rows(plan, name):
    """Return the rows of each file of one hour by its shard index. They are the same in every hour."""
    from detnewton.datasets.synthetic.rows import compute_row_counts

    row_counts = compute_row_counts(plan.build_spec(name))
    return {file.shard_index: row_counts[file.shard_index] for file in plan.list_files(name, 0)}


def hash_own_files(plan, host, name, generated_hours):
    """Return (generated hour, shard index, fingerprint, block list) for each first copy on `host`."""
    from detnewton.datasets.fingerprint import hash_file
    from detnewton.datasets.snapshots import resolve_uri

    def hash_copy(generated_hour, shard_index):
        path = plan.get_generated_path(host, name, generated_hour, shard_index)
        store, store_path = resolve_uri(str(path))
        hashes = hash_file(store.find_file(store_path))
        evict_file(path)
        return generated_hour, shard_index, hashes.fingerprint, hashes.block_list

    indices = [file.shard_index for file in plan.list_files(name, 0) if file.hosts[0] == host]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) + 1) as executor:
        return list(executor.map(lambda key: hash_copy(*key), itertools.product(generated_hours, indices)))


def write_manifests(plan, name, hours, hashes=()):
    """`hashes` is empty, or has the rows of `hash_own_files` from all machines."""
    from detnewton.datasets.manifest import BlockManifestEntry, write_manifest
    from detnewton.formats.settings import DataSettings

    row_counts, hashes_by_file = count_file_rows(plan, name), {tuple(row[:2]): row[2:] for row in hashes}

    def build_entry(hour, index):
        shard, fields = get_shard_name(index, hour), {}
        if hashes:
            fingerprint, block_list = hashes_by_file[plan.series[name].get_generated_hour(hour), index]
            fields = {"files": {f"{shard}.parquet": fingerprint}}
            fields |= {"blocks": {fingerprint: block_list}} if block_list else {}
        return BlockManifestEntry(
            shard=shard, row_count=row_counts[index], weight_sum=float(row_counts[index]), **fields
        )

    for hour in hours:
        snapshot_directory = plan.get_manifest_root() / get_snapshot_name(name, hour)
        snapshot_directory.mkdir(parents=True, exist_ok=True)
        write_manifest(str(snapshot_directory), DataSettings(), [build_entry(hour, index) for index in row_counts])
        (snapshot_directory / SUCCESS_MARKER).touch()
