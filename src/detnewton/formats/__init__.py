"""Stored schemas, their encoding and their migrations."""
