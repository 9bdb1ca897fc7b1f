"""Scoring of files with a model, for `predict` and `evaluate`."""
