"""A worker's reports of the fingerprints that the leader needs before, or instead of, a load."""

from collections.abc import Collection

from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.block_lists import MAX_SINGLE_BLOCK_BYTES
from detnewton.nodes.worker.failures import shorten_message
from detnewton.nodes.worker.inventory import Listing
from detnewton.training.retrain.messages import Assignment
from detnewton.training.scheduler.messages import SnapshotFingerprints


def poll_reports(
    cache: FingerprintCache,
    assignment: Assignment,
    listing: Listing,
    is_designated: bool,
    loading_files: Collection[DataFile],
) -> tuple[dict[str, SnapshotFingerprints], bool]:
    """Hash files in the background. Return what is known so far by snapshot, and whether that is everything.

    A designated worker hashes the files of which it is the source. Any other file is hashed only if a load has found a
    difference, or if the inventory's columns or input error rest on it. The preloads of `loading_files` will supply
    their fingerprints.
    """
    requests: dict[tuple[str, str], FingerprintRequest] = {}
    has_input_error = isinstance(listing.find_error(), InputError)
    for snapshot, item in listing.snapshots.items():
        is_sequential = snapshot in assignment.sequential_fingerprint_snapshots
        needs_every_file = has_input_error or (is_designated and snapshot in assignment.worker_listed_snapshots)
        for path, file in () if item.file_inventory.reads_root else (item.files or {}).items():
            if mismatch := cache.get_mismatch(file):
                requests[snapshot, path] = FingerprintRequest(file, is_sequential or mismatch.is_sequential)
            elif needs_every_file:
                requests[snapshot, path] = FingerprintRequest(file, is_sequential)
            elif snapshot == assignment.snapshots[0] and path in listing.schema_paths:
                requests[snapshot, path] = _build_schema_request(listing, file, is_sequential)
    results = cache.poll_results(list(requests.values()), loading_files, assignment.slot)

    reports: dict[str, SnapshotFingerprints] = {}
    for ((snapshot, path), request), result in zip(requests.items(), results, strict=True):
        if result is None:
            continue
        if snapshot not in reports:
            reports[snapshot] = SnapshotFingerprints(listing.snapshots[snapshot].file_inventory.digest)
        report = reports[snapshot]
        if not result.fingerprint:
            report.errors[path] = shorten_message(result.error)
            report.stalled_paths.extend([path] if result.is_stalled else ())
        elif request.is_footer:
            report.footers[path] = result.fingerprint
        else:
            report.files[path] = result.fingerprint
            if request.is_sequential:
                report.sequential_files[path] = result.sequential_fingerprint
    return reports, all(result and result.fingerprint for result in results)


def _build_schema_request(listing: Listing, file: DataFile, is_sequential: bool) -> FingerprintRequest:
    """A Parquet footer states the columns, but not the lengths of vectors."""
    has_vectors = any(name.endswith("]") for name in (*(listing.feature_names or ()), *listing.unselected_names))
    has_block_list = file.is_splittable and file.size > MAX_SINGLE_BLOCK_BYTES and not is_sequential
    return FingerprintRequest(file, is_sequential, is_footer=has_block_list and not has_vectors)
