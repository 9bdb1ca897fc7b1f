import multiprocessing
import threading
import time

import pytest

from detnewton.numerics.parallel import map_in_threads


def check_nested_calls():
    barrier = threading.Barrier(6, timeout=30)
    groups = map_in_threads(lambda _: list(map_in_threads(lambda _: barrier.wait(), range(3), 3)), range(2), 2)
    assert sorted(index for group in groups for index in group) == list(range(6))


def test_nested_calls_run_concurrently_before_and_after_a_fork():
    check_nested_calls()
    process = multiprocessing.get_context("fork").Process(target=check_nested_calls, daemon=True)
    process.start()
    process.join(60)
    assert process.exitcode == 0


def test_calls_keep_the_thread_count_and_end_before_an_error_is_raised():
    running_items, running_counts = set(), []

    def process_item(item):
        if item == 10:
            raise ValueError(item)
        running_items.add(item)
        time.sleep(0.01)
        running_counts.append(len(running_items))
        running_items.remove(item)

    with pytest.raises(ValueError, match="10"):
        list(map_in_threads(process_item, range(30), 3))
    assert not running_items
    assert max(running_counts) <= 3
