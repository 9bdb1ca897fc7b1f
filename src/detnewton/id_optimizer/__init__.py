"""The optimizer of models with id fields. It does no I/O. docs/ids.md describes the method."""
