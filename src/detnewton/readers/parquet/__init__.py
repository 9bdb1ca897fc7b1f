"""Parquet files: their footers, byte ranges and pages."""
