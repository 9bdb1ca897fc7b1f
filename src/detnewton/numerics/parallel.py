"""Thread parallelism whose results do not depend on the thread count."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item], thread_count: int) -> Iterator[Result]:
    """Yield `function(item)` in the order of `items`, with at most `2 * thread_count` items in progress.

    No thread outlives the iteration, so the process may fork afterwards.
    """
    if thread_count <= 1:
        yield from map(function, items)
        return
    with ThreadPoolExecutor(thread_count) as executor:
        yield from map_in_executor(function, items, thread_count, lambda: executor)


def map_in_executor(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int, get_executor: Callable[[], Executor]
) -> Iterator[Result]:
    """As `map_in_threads`, in threads that other callers may share. The executor is chosen for each item."""
    pending: deque[Future[Result]] = deque()
    for item in items:
        pending.append(get_executor().submit(function, item))
        del item  # `items` may wait for its memory.
        if len(pending) >= 2 * thread_count:
            yield pending.popleft().result()
    while pending:
        yield pending.popleft().result()
