"""Shard files, manifests and synthetic data."""
