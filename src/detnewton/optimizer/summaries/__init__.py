"""Splits that do not fit in memory, kept as exact sums at one point plus samples. See docs/summaries.md."""
