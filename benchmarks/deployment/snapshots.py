"""The files of a series on one machine, and the manifests that are all that the coordinators see of them."""

import os
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from benchmarks.deployment.plan import SITE_PARTITION, get_snapshot_name, parse_snapshot_name
from detnewton.data.names import SUCCESS_MARKER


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


def write_files(plan, host, name):
    """Generate the files that `host` holds, evict them from the page cache, and link them into every snapshot."""
    from detnewton.data.synthetic_files import write_shard

    series = plan.series[name]
    files = [
        [file for file in plan.list_files(name, generated_hour) if host in file.hosts]
        for generated_hour in range(series.generated_hours)
    ]

    def write_file(generated_hour, file):
        output_directory = plan.get_generated_path(host, name, generated_hour, file.shard_index).parent
        output_directory.mkdir(parents=True, exist_ok=True)
        evict_file(write_shard(plan.build_spec(name, generated_hour), file.shard_index, output_directory))

    remove_series(plan, host, name)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for future in [executor.submit(write_file, hour, file) for hour, items in enumerate(files) for file in items]:
            future.result()
    for hour in range(series.hours):
        snapshot_directory = plan.get_directory(host, "snapshots") / get_snapshot_name(name, hour)
        partition_directory = snapshot_directory / f"{SITE_PARTITION}={plan.machines[host].site}"
        partition_directory.mkdir(parents=True)
        generated_hour = series.get_generated_hour(hour)
        for file in files[generated_hour]:
            path = partition_directory / f"part-{file.shard_index:06d}-{hour}.parquet"
            path.hardlink_to(plan.get_generated_path(host, name, generated_hour, file.shard_index))
        (snapshot_directory / SUCCESS_MARKER).touch()


def remove_series(plan, host, name):
    for kind in ("snapshots", "generated"):
        shutil.rmtree(plan.get_directory(host, kind) / name, ignore_errors=True)


def count_site_rows(plan, name):
    """Return each site's rows in one hour. They are the same in every hour."""
    from detnewton.data.synthetic import compute_row_counts

    row_counts, site_row_counts = compute_row_counts(plan.build_spec(name)), Counter()
    for file in plan.list_files(name, 0):
        site_row_counts[file.site] += row_counts[file.shard_index]
    return site_row_counts


def write_manifests(plan, name):
    from detnewton.data.manifest import write_manifest
    from detnewton.formats.settings import DataSettings, ManifestEntry

    entries = [
        ManifestEntry(shard=f"{SITE_PARTITION}={site}", row_count=row_count, weight_sum=float(row_count))
        for site, row_count in count_site_rows(plan, name).items()
    ]
    for hour in range(plan.series[name].hours):
        snapshot_directory = plan.get_manifest_root() / get_snapshot_name(name, hour)
        snapshot_directory.mkdir(parents=True, exist_ok=True)
        write_manifest(str(snapshot_directory), DataSettings(), entries)
        (snapshot_directory / SUCCESS_MARKER).touch()
