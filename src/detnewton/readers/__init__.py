"""Readers of data files, and the conversion of their columns to validated arrays."""
