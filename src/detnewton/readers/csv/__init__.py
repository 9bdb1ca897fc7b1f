"""CSV files: their dialects, headers and rows."""
