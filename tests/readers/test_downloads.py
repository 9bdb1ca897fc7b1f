"""The planning of range requests, and the bound on the responses in memory."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.stores import downloads
from detnewton.readers.stores.downloads import ReadAhead


class RecordingFile:
    def __init__(self, content):
        self.content, self.size, self.requests = content, len(content), []

    def read_blocks(self, start, stop):
        self.requests.append((start, stop))
        return (memoryview(self.content)[offset : min(offset + 300, stop)] for offset in range(start, stop, 300))


@pytest.fixture(autouse=True)
def reduce_sizes(monkeypatch):
    for name, value in {"_REQUEST_BYTES": 1000, "READ_AHEAD_BYTES": 4000, "_SMALL_GAP_BYTES": 0}.items():
        monkeypatch.setattr(downloads, name, value)


def draw_ranges(generator):
    file = RecordingFile(generator.randbytes(30_000))
    bounds = sorted(generator.sample(range(file.size + 1), generator.choice([4, 30, 300])))
    share = generator.choice([0.2, 0.9, 1])
    ranges = [pair for pair in itertools.pairwise(bounds) if generator.random() < share]
    head, tail = file.content[: generator.randrange(500)], file.content[file.size - generator.randrange(500) :]
    return file, ranges, ReadAhead(file, ranges, head, tail)


@pytest.mark.parametrize("seed", range(20))
def test_ordered_reads_receive_few_unneeded_bytes_and_stay_within_the_stated_buffer(seed):
    file, ranges, read_ahead = draw_ranges(random.Random(seed))
    for start, stop in ranges:
        with read_ahead.open_input(start) as source:
            assert source.read_at(stop - start, start) == file.content[start:stop]
        assert read_ahead._count_held_bytes() <= min(read_ahead.count_buffer_bytes(start, stop), 4000)
    assert sum(stop - start for start, stop in file.requests) <= 1.1 * sum(stop - start for start, stop in ranges)


@pytest.mark.parametrize("seed", range(10))
def test_concurrent_repeated_and_unplanned_reads_return_the_content(seed):
    def read_range(bounds):
        with read_ahead.open_input(bounds[0]) as source:
            return source.read_at(bounds[1] - bounds[0], bounds[0])

    file, ranges, read_ahead = draw_ranges(generator := random.Random(seed))
    reads = 2 * ranges + [sorted(generator.sample(range(file.size + 100), 2)) for _ in range(5)]
    generator.shuffle(reads)
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(read_range, reads)) == [file.content[start:stop] for start, stop in reads]


def test_range_is_received_only_when_each_of_its_responses_is_complete():
    class StalledFile(RecordingFile):
        def read_blocks(self, start, stop):
            yield memoryview(self.content)[start : stop - 1]
            assert start == 0 or is_resumed.wait(30)
            yield memoryview(self.content)[stop - 1 : stop]

    is_resumed, read_ahead = threading.Event(), ReadAhead(StalledFile(bytes(9000)), [(0, 9000)])
    shares = read_ahead.receive_range(0, 2000, TileMemory())
    assert next(shares) == 0.5 and not list(read_ahead.receive_range(0, 9000, TileMemory()))
    with ThreadPoolExecutor(1) as executor:
        remaining_shares = executor.submit(list, shares)
        assert not wait([remaining_shares], 0.05).done
        is_resumed.set()
        assert remaining_shares.result() == [0.5]


def test_request_ends_when_its_reader_is_dropped():
    class StalledFile(RecordingFile):
        def read_blocks(self, start, stop):
            try:
                assert is_resumed.wait(30)
                for block in super().read_blocks(start, stop):
                    blocks.append(block)
                    yield block
            finally:
                is_closed.set()

    blocks, is_resumed, is_closed = [], threading.Event(), threading.Event()
    ReadAhead(StalledFile(bytes(900)), [(0, 900)]).receive_range(0, 900, TileMemory())
    is_resumed.set()
    assert is_closed.wait(30) and len(blocks) == 1
