"""Limits on input values, and the memory that a row takes."""

MAX_MAGNITUDE = 1e90
"""Largest accepted cell. Squares of larger values can overflow float64 once they are weighted and summed."""


def count_row_bytes(column_count: int) -> int:
    """Return about what a loaded row takes: its float32 cells, and its label, weight, offset and cached margins."""
    return 4 * column_count + 64
