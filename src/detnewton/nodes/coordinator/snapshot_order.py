"""Which of two snapshots is the older."""

import re

_DIGITS = re.compile(r"([0-9]+)")


def get_sort_key(snapshot: str) -> list[str | int]:
    """Return a key that orders runs of digits by value, so that `hour-9` precedes `hour-10`."""
    return [int(part) if index % 2 else part for index, part in enumerate(_DIGITS.split(snapshot))]


def get_form(snapshot: str) -> tuple[str, ...]:
    """Return the text around the numbers in `snapshot`."""
    return tuple(_DIGITS.split(snapshot)[::2])


def is_older(snapshot: str, other_snapshot: str) -> bool:
    """Return whether the names differ only in their numbers, and those of `snapshot` are lower.

    Names of different forms, such as `backfill` and `2027-01-07T03`, have no order.
    """
    return get_form(snapshot) == get_form(other_snapshot) and get_sort_key(snapshot) < get_sort_key(other_snapshot)
