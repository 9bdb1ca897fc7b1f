"""Thread parallelism whose results do not depend on the thread count."""

import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import cache, partial
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


@cache
def _create_thread_pool() -> tuple[ThreadPoolExecutor, threading.Thread]:
    """Return a pool and its first thread. The pool has no limit, because calls nest."""
    pool = ThreadPoolExecutor(sys.maxsize, "parallel")
    return pool, pool.submit(threading.current_thread).result()


def get_thread_pool() -> ThreadPoolExecutor:
    """Threads are reused across calls. A forked process has none of them, so it gets a new pool."""
    if not _create_thread_pool()[1].is_alive():
        _create_thread_pool.cache_clear()
    return _create_thread_pool()[0]


class _PooledExecutor(Executor):
    """Runs its jobs in at most `thread_count` threads of the process's pool."""

    def __init__(self, thread_count: int) -> None:
        self._thread_count, self._running_count, self._condition = thread_count, 0, threading.Condition()
        self._jobs = deque[tuple[Future[Any], Callable[[], Any]]]()

    def submit(self, function: Callable[..., Result], /, *arguments: Any, **options: Any) -> Future[Result]:
        future = Future[Result]()
        with self._condition:
            if self._running_count < self._thread_count:
                get_thread_pool().submit(self._run_jobs)
                self._running_count += 1
            self._jobs.append((future, partial(function, *arguments, **options)))
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._condition:
            self._condition.wait_for(lambda: self._running_count <= 0)

    def _run_jobs(self) -> None:
        while True:
            with self._condition:
                if not self._jobs:
                    self._running_count -= 1
                    self._condition.notify()
                    return
                future, job = self._jobs.popleft()
            try:
                future.set_result(job())
            except BaseException as error:
                future.set_exception(error)
            del future, job


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item], thread_count: int) -> Iterator[Result]:
    """Yield `function(item)` in the order of `items`, with at most `2 * thread_count` items in progress.

    No call of `function` outlives the iteration, and the process may fork afterwards.
    """
    if thread_count <= 1:
        yield from map(function, items)
        return
    with _PooledExecutor(thread_count) as executor:
        yield from map_in_executor(function, items, thread_count, lambda: executor)


def map_in_executor(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int, get_executor: Callable[[], Executor]
) -> Iterator[Result]:
    """As `map_in_threads`, in threads that other callers may share. The executor is chosen for each item."""
    pending: deque[Future[Result]] = deque()
    for item in items:
        pending.append(get_executor().submit(function, item))
        del item  # `items` may wait for its memory.
        while len(pending) >= 2 * thread_count or (pending and pending[0].done()):  # `items` may block for long.
            yield pending.popleft().result()
    while pending:
        yield pending.popleft().result()
