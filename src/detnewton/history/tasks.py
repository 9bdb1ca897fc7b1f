"""Background tasks whose result may go unused."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from detnewton.errors import DetnewtonError

T = TypeVar("T")

_running_tasks: set[asyncio.Task[Any]] = set()


def _release_task(task: asyncio.Task[Any]) -> None:
    _running_tasks.discard(task)
    if not task.cancelled() and not isinstance(task.exception(), DetnewtonError):
        task.result()


def start_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task that nobody is obliged to await. An exception other than `DetnewtonError` is logged by the loop."""
    task = asyncio.create_task(coroutine)
    _running_tasks.add(task)
    task.add_done_callback(_release_task)
    return task
