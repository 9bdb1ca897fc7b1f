"""A cached property that is safe across forks."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

Value = TypeVar("Value")


class CachedAttribute(Generic[Value]):
    """`functools.cached_property` without the lock of Python 3.11, which a forked child can inherit while it is held.

    Threads may each compute the value, and all receive the first one.
    """

    def __init__(self, compute_value: Callable[[Any], Value]) -> None:
        self._compute_value = compute_value

    def __get__(self, instance: Any, owner: type | None = None) -> Value:
        if instance is None:
            return self  # type: ignore[return-value]
        value: Value = instance.__dict__.setdefault(self._compute_value.__name__, self._compute_value(instance))
        return value
