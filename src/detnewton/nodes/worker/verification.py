"""Compares the bytes that a split's reader has received with the fingerprints that the leader expects."""

from collections.abc import Callable

from detnewton.datasets.fingerprint import read_hashed_ranges, read_missing_pages
from detnewton.datasets.fingerprint_cache import FingerprintCache, FingerprintRequest, FingerprintResult
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import InputError
from detnewton.formats.block_lists import HashBlock, find_hash_pages, parse_blocks
from detnewton.formats.fingerprints import (
    PAGED_PREFIX,
    combine_fingerprints,
    is_sequential,
)
from detnewton.loading.split_reader import SplitSource
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.parquet.byte_ranges import clear_footer_cache
from detnewton.readers.stores.downloads import plan_requests
from detnewton.readers.stores.page_hashes import PageHashes

_MISMATCH_MESSAGE = "has changed: it differs from the manifest's fingerprint"


class SplitVerification:
    """A `Verification`. Each `FileEntry.fingerprint` of the split may be followed by a space and a block list."""

    def __init__(
        self,
        cache: FingerprintCache,
        source: SplitSource,
        copy_digest: int | None,
        needs_whole_files: bool = False,
    ) -> None:
        """`copy_digest` is `Task.fingerprint_digest`, or None if nothing is expected yet, because it is a preload.

        With `needs_whole_files`, a preload also hashes the columns that it does not decode.
        """
        self._cache, self._source = cache, source
        self._copy_digest, self._needs_whole_files = copy_digest, needs_whole_files
        self._page_hashes: list[PageHashes] = []
        self._passed_digest: int | None = None
        self.digest = combine_fingerprints(self._list_fingerprints()) if copy_digest == 0 else copy_digest or 0

    @property
    def is_passed(self) -> bool:
        return self._passed_digest == self.digest

    def adopt_expectation(self, other: object) -> None:
        assert isinstance(other, SplitVerification)
        has_ended = self.is_passed
        self._source, self._copy_digest, self.digest = other._source, other._copy_digest, other.digest
        if has_ended and not self.is_passed and self._compare_reads(None):
            self._passed_digest, self._page_hashes = self.digest, []

    def start_reading(self, files: tuple[DataFile, ...]) -> tuple[DataFile, ...]:
        self._passed_digest = None
        has_other_kind = any(item and not item.startswith(PAGED_PREFIX) for item in self._list_fingerprints())
        if has_other_kind or any(map(self._cache.get_mismatch, files)):
            self.verify_whole_files()
        self._page_hashes = self._page_hashes or [
            PageHashes(file.size, self._list_blocks(index)) for index, file in enumerate(files)
        ]
        return tuple(file.hash_reads(hashes) for file, hashes in zip(files, self._page_hashes, strict=True))

    def verify_reads(self, report_progress: Callable[[], None]) -> None:
        if not (digest := self.digest):
            self._finish_preload(report_progress)
        elif not (is_matching := self._compare_reads(report_progress)):
            self._verify_by_second_read(is_matching, report_progress)
        self._passed_digest, self._page_hashes = digest, [] if digest else self._page_hashes

    def verify_failed_reads(self) -> None:
        if self.digest and self._page_hashes:
            self._verify_by_second_read(self._compare_reads(lambda: None), lambda: None)
        else:
            self.verify_whole_files()

    def verify_whole_files(self) -> None:
        if not self.digest:
            return
        files = self._source.files
        if not self._has_fingerprints():
            requests = [FingerprintRequest(file, is_sequential=True) for file in files]
            if not self._compare_results(requests, self._has_digest):
                self._cache.add_mismatches(requests)
                raise DataUnavailableError(f"{self._describe_files()}: this copy is not the verified one")
            return
        mismatches = {}
        for index, (file, expected) in enumerate(zip(files, self._list_fingerprints(), strict=True)):
            if expected and (request := self._find_mismatch(file, expected)):
                mismatches[self._source.split.files[index].path] = request
        if mismatches:
            self._cache.add_mismatches(mismatches.values())
            if self._copy_digest:
                raise DataUnavailableError(
                    f"file {min(mismatches)} has changed: this copy differs from its expected fingerprint"
                )
            raise InputError(f"file {min(mismatches)} {_MISMATCH_MESSAGE}")

    def _has_digest(self, *results: FingerprintResult) -> bool:
        kinds = [item.fingerprint for item in results], [item.sequential_fingerprint for item in results]
        return self.digest in map(combine_fingerprints, kinds)

    def _compare_results(self, requests: list[FingerprintRequest], is_expected: Callable[..., bool]) -> bool:
        """Pass the results to `is_expected`. Hash remote files again after a new mismatch."""
        if is_expected(*map(self._require_result, requests)):
            return True
        if all(item.file.is_local or self._cache.get_mismatch(item.file) == item for item in requests):
            return False
        clear_footer_cache()
        for request in requests:
            self._cache.discard_result(request)
        return is_expected(*map(self._require_result, requests))

    def _verify_by_second_read(self, is_matching: bool | None, report_progress: Callable[[], None]) -> None:
        """`is_matching` is the result of `_compare_reads`. If it is None, the second read's blocks decide."""
        if is_matching is False:
            clear_footer_cache()  # The second read would otherwise repeat a corrupt response.
        self.verify_whole_files()
        if is_matching is None:
            results = (self._compare_second_read(index, report_progress) for index in range(len(self._page_hashes)))
            is_matching = False not in results
        if not is_matching:
            cause = "the bytes that were decoded differ from its fingerprint or block list, but a second read matches"
            raise DataUnavailableError(f"{self._describe_files()}: {cause}")

    def _compare_second_read(self, index: int, report_progress: Callable[[], None]) -> bool | None:
        """If no fingerprint covers every page, request the decoded ones again, or return None for a local file."""
        file, expected, has_fingerprints = (
            self._source.files[index],
            self._list_fingerprints()[index],
            self._has_fingerprints(),
        )
        if has_fingerprints and not expected:
            if file.is_local:
                return None
            hashes = self._page_hashes[index]
            ranges = plan_requests(hashes.list_used_ranges())
            read_hashed_ranges(file.count_reads(self._cache.count_bytes), hashes, ranges, report_progress)
            return not hashes.has_conflict
        result = self._require_result(
            FingerprintRequest(file, is_sequential=not has_fingerprints or is_sequential(expected))
        )
        blocks = list(parse_blocks(result.block_list)) or [_build_whole_block(file.size, result.fingerprint)]
        return self._compare_blocks(index, blocks, report_progress)

    def _describe_files(self) -> str:
        path, other_count = self._source.files[0].path, len(self._source.files) - 1
        return f"file {path}" + f" (or one of the {other_count} files packed with it)" * (other_count > 0)

    def _list_fingerprints(self) -> list[str]:
        return [entry.fingerprint.partition(" ")[0] for entry in self._source.split.files]

    def _has_fingerprints(self) -> bool:
        """A task for a split that is in memory may have only the digest."""
        return combine_fingerprints(self._list_fingerprints()) == self.digest

    def _list_blocks(self, index: int) -> list[HashBlock]:
        """A whole file without a block list is one block."""
        entry = self._source.split.files[index]
        fingerprint, _, block_list = entry.fingerprint.partition(" ")
        if block_list or self._source.split.part_count > 1 or not fingerprint.startswith(PAGED_PREFIX):
            return list(parse_blocks(block_list))
        return [_build_whole_block(entry.byte_count, fingerprint)]

    def _compare_reads(self, report_progress: Callable[[], None] | None) -> bool | None:
        """Return None if the blocks cannot decide. Without `report_progress`, nothing more is read."""
        if any(hashes.has_conflict for hashes in self._page_hashes):
            return False
        if not self._has_fingerprints():
            is_complete = not any(hashes.list_missing_ranges([hashes.pages]) for hashes in self._page_hashes)
            fingerprints = map(PageHashes.compute_fingerprint, self._page_hashes)
            return (is_complete and combine_fingerprints(fingerprints) == self.digest) or None
        is_remote = not self._source.files[0].is_local
        indices = (index for index, fingerprint in enumerate(self._list_fingerprints()) if fingerprint or is_remote)
        results = [self._compare_blocks(index, self._list_blocks(index), report_progress) for index in indices]
        return False if False in results else all(results) or None

    def _compare_blocks(
        self, index: int, blocks: list[HashBlock], report_progress: Callable[[], None] | None
    ) -> bool | None:
        hashes = self._page_hashes[index]
        if not (used_blocks := hashes.find_used_blocks(blocks)):
            return None
        if report_progress:
            self._read_pages(index, [block.pages for block in used_blocks], report_progress)
        elif hashes.list_missing_ranges(block.pages for block in used_blocks):
            return None
        return not hashes.has_conflict and all(
            hashes.compute_hash(pages) == expected for pages, expected in used_blocks
        )

    def _finish_preload(self, report_progress: Callable[[], None]) -> None:
        is_whole = self._needs_whole_files and self._source.split.part_count == 1
        for index, (file, hashes) in enumerate(zip(self._source.files, self._page_hashes, strict=True)):
            self._read_pages(index, [hashes.pages] if is_whole else hashes.list_partial_pages(), report_progress)
            if not (hashes.has_conflict or hashes.list_missing_ranges([hashes.pages])):
                self._source._replace(files=(file,)).check_unchanged()
                self._cache.add_fingerprint(file, hashes.compute_fingerprint())

    def _read_pages(self, index: int, page_ranges: list[range], report_progress: Callable[[], None]) -> None:
        file = self._source.files[index].count_reads(self._cache.count_bytes)
        read_missing_pages(file, self._page_hashes[index], page_ranges, report_progress)

    def _find_mismatch(self, file: DataFile, expected: str) -> FingerprintRequest | None:
        """Return the request whose result contradicts `expected`, if there is one."""
        request = FingerprintRequest(file, is_sequential=is_sequential(expected))
        is_equal = self._compare_results(
            [request], lambda item: expected in (item.fingerprint, item.sequential_fingerprint)
        )
        return None if is_equal else request

    def _require_result(self, request: FingerprintRequest) -> FingerprintResult:
        if not (result := self._cache.compute_result(request)).fingerprint:
            raise DataUnavailableError(result.error)
        return result


def _build_whole_block(byte_count: int, paged_fingerprint: str) -> HashBlock:
    return HashBlock(find_hash_pages(0, byte_count), paged_fingerprint.rpartition(":")[2])
