"""Limits on input values."""

MAX_MAGNITUDE = 1e90
"""Largest accepted cell. Squares of larger values can overflow float64 once they are weighted and summed."""
