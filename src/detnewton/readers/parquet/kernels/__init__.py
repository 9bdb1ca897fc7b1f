"""Numba kernels that decode the common kinds of Parquet pages. See journal/decisions/parquet-decoder.md."""
