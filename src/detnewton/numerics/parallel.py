"""Thread parallelism whose results do not depend on the thread count."""

import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import cache
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


@cache
def _get_executor() -> ThreadPoolExecutor:
    """Starting 16 threads takes longer than a pass over 5 million ids. The pool has no limit, because calls nest."""
    return ThreadPoolExecutor(sys.maxsize, "parallel")


os.register_at_fork(after_in_child=_get_executor.cache_clear)


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item], thread_count: int) -> Iterator[Result]:
    """Yield `function(item)` in the order of `items`, with at most `2 * thread_count` items in progress.

    No call of `function` outlives the iteration, and the process may fork afterwards.
    """
    if thread_count <= 1:
        yield from map(function, items)
        return
    jobs: deque[tuple[Future[Result], list[Item]]] = deque()
    pending: deque[Future[Result]] = deque()
    lock, runner_count = threading.Lock(), 0

    def take_job() -> tuple[Future[Result], list[Item]] | None:
        nonlocal runner_count
        with lock:
            runner_count -= not jobs
            return jobs.popleft() if jobs else None

    def run_jobs() -> None:
        for future, arguments in iter(take_job, None):
            try:
                future.set_result(function(arguments.pop()))
            except BaseException as error:
                future.set_exception(error)
            del future

    try:
        for item in items:
            with lock:
                if runner_count < thread_count:
                    _get_executor().submit(run_jobs)
                    runner_count += 1
                jobs.append((Future(), [item]))
                pending.append(jobs[-1][0])
            del item  # `items` may wait for its memory.
            if len(pending) >= 2 * thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        wait(pending)
