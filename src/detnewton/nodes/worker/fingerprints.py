"""A worker's reports of the fingerprints that the leader needs before, or instead of, a load."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from detnewton.datasets.fingerprint import is_sampled
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.block_lists import MAX_SINGLE_BLOCK_BYTES
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.nodes.worker.failures import shorten_message
from detnewton.nodes.worker.inventory import Listing
from detnewton.training.retrain.messages import Assignment
from detnewton.training.scheduler.messages import ShardFingerprints, SnapshotFingerprints


def poll_reports(
    cache: FingerprintCache,
    assignment: Assignment,
    listing: Listing,
    snapshots: Iterable[str],
    loading_files: Collection[DataFile],
) -> tuple[dict[str, SnapshotFingerprints], bool]:
    """Hash the copies of `snapshots` in the background. Return what is known so far, and whether that is everything.

    The preloads of `loading_files` will supply their fingerprints.
    """
    groups: dict[tuple[str, str], dict[str, DataFile]] = defaultdict(dict)
    for snapshot in snapshots:
        item = listing.snapshots[snapshot]
        for entry in item.file_inventory.files or ():
            groups[snapshot, entry.shard][entry.path] = (item.files or {})[entry.path]
    shard_requests, file_requests = {}, {}
    has_input_error = isinstance(listing.find_error(), InputError)
    for (snapshot, shard), files in groups.items():
        if snapshot in assignment.shard_fingerprint_snapshots:
            shard_requests[snapshot, shard] = build_shard_request(files.values())
        needs_every_file = has_input_error or snapshot not in assignment.expected_fingerprint_snapshots
        for path, file in list(files.items()):
            if (mismatch := cache.get_mismatch(file)) or needs_every_file:
                file_requests[snapshot, path] = _list_file_requests(assignment, snapshot, file, mismatch)
            elif snapshot == assignment.snapshots[0] and path in listing.schema_paths:
                file_requests[snapshot, path] = [_build_schema_request(assignment, listing, file)]
            else:
                del files[path]
    requests = [*shard_requests.values(), *(request for items in file_requests.values() for request in items)]
    results = dict(zip(requests, cache.poll_results(requests, loading_files, assignment.slot), strict=True))

    shards: dict[str, dict[str, ShardFingerprints]] = defaultdict(dict)
    for (snapshot, shard), files in groups.items():
        report = ShardFingerprints({})
        if request := shard_requests.get((snapshot, shard)):
            if (result := results[request]) is None:
                continue  # It may reject each of the files.
            report = ShardFingerprints({}, result.fingerprint, len(files) * bool(result.fingerprint))
        for path in files:
            known = list(filter(None, map(results.get, file_requests[snapshot, path])))
            if failure := next((result for result in known if not result.fingerprint), None):
                report.errors[path] = shorten_message(failure.error)
                report.stalled_paths.extend([path] if failure.is_stalled else ())
            elif known and file_requests[snapshot, path][0].is_footer:
                report.footers[path] = known[0].fingerprint
            elif len(known) == len(file_requests[snapshot, path]):
                report.files[path] = known[0].fingerprint
                if file_requests[snapshot, path][0].is_sequential:
                    report.sequential_files[path] = known[0].sequential_fingerprint
                report.samples.update((path, result.fingerprint) for result in known[1:])
        if report.files or report.errors or report.footers:
            shards[snapshot][shard] = report
    reports = {}
    for snapshot, items in shards.items():
        digest = listing.snapshots[snapshot].file_inventory.digest
        reports[snapshot] = SnapshotFingerprints(digest, compute_digest(encode_value((digest, items)))[:16], items)
    return reports, all(result and result.fingerprint for result in results.values())


def _list_file_requests(
    assignment: Assignment, snapshot: str, file: DataFile, mismatch: FingerprintRequest | None
) -> list[FingerprintRequest]:
    is_sequential = snapshot in assignment.sequential_fingerprint_snapshots or bool(mismatch and mismatch.is_sequential)
    requests = [FingerprintRequest((file,), is_sequential=is_sequential)]
    if snapshot in assignment.sampled_fingerprint_snapshots and is_sampled(file):
        requests.append(FingerprintRequest((file,), sampled_label=assignment.data_settings.label))
    return requests


def _build_schema_request(assignment: Assignment, listing: Listing, file: DataFile) -> FingerprintRequest:
    """A Parquet footer states the columns, but not the lengths of vectors."""
    is_sequential = assignment.snapshots[0] in assignment.sequential_fingerprint_snapshots
    has_vectors = any(name.endswith("]") for name in (*(listing.feature_names or ()), *listing.unselected_names))
    has_block_list = file.is_splittable and file.size > MAX_SINGLE_BLOCK_BYTES and not is_sequential
    return FingerprintRequest((file,), is_sequential=is_sequential, is_footer=has_block_list and not has_vectors)


def build_shard_request(files: Iterable[DataFile]) -> FingerprintRequest:
    return FingerprintRequest(tuple(sorted(files, key=lambda file: file.path.split("/"))), is_shard=True)
