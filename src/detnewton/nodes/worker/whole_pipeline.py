"""Presents `SplitPipeline` as one scan of the whole allocation, which waits for failed splits."""

from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass

from detnewton.data.errors import DataUnavailableError
from detnewton.data.pipeline import ColumnKey, LoadFailure, Scan, ScanAbortedError, SplitPipeline, SplitSource
from detnewton.errors import InputError
from detnewton.formats.splits import SplitSize, SplitSummary
from detnewton.numerics.split_rows import SplitRows


@dataclass(eq=False)
class WholeScan:
    part: Scan
    version: int = 0


class WholePipeline(SplitPipeline):
    version = 0
    sources: dict[int, SplitSource] = {}  # noqa: RUF012
    _scan: WholeScan | None = None

    def allocate_all(self, sources: dict[int, SplitSource], columns: ColumnKey, snapshots: Collection[str]) -> None:
        with self._condition:
            previous, self.sources = self._splits, sources
            failed = {i for i, s in previous.items() if s.failure and not isinstance(s.failure.error, InputError)}
            listed = {index: source for index, source in sources.items() if source.files}
            self.allocate_splits({i: s for i, s in listed.items() if i not in failed}, columns, snapshots)
            self.allocate_splits(listed, columns, snapshots)
            self.version += self._splits != previous or listed != sources
            if self._scan:
                self.extend_scan(self._scan.part, [i for i, s in self._splits.items() if previous.get(i) is not s])

    def get_results(self) -> dict[int, SplitSummary | LoadFailure]:
        return {i: result for i, s in self.get_states().items() if (result := s.failure or s.summary)} | {
            index: LoadFailure(DataUnavailableError(f"file {source.split.file.path} is not listed"), SplitSize())
            for index, source in self.sources.items()
            if not source.files
        }

    def compute_completed_share(self) -> float:
        sizes = {index: source.split.byte_count for index, source in self.sources.items()}
        return sum(sizes[i] * s.completed_share for i, s in self.get_states().items()) / (sum(sizes.values()) or 1)

    def start_whole_scan(self) -> WholeScan:
        self.stop_whole_scan()
        self._scan = WholeScan(self.start_scan(self.sources))
        return self._scan

    def stop_whole_scan(self) -> None:
        with self._condition, suppress(AttributeError):
            scan, self._scan = self._scan, None
            self.stop_scan(scan.part)  # type: ignore[union-attr]

    def read_whole_scan(self, scan: WholeScan) -> Iterator[tuple[int, SplitSource, SplitRows]]:
        covered: list[int] = []
        while True:
            yield from self.read_scan(scan.part)
            covered += scan.part.indices
            with self._condition:
                if self._scan is not scan or len(set(covered) & self.sources.keys()) < len(covered):
                    raise ScanAbortedError
                if len(covered) == len(self.sources):
                    scan.version = self.version
                    return
                scan.part = self.start_scan(self.sources.keys() - covered)
                if not scan.part.splits:
                    self._condition.wait()
