"""Copying of blobs and entries between replicas: majority writes, catch-up and repair."""
