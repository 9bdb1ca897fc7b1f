"""Durable files, and one replica's content-addressed blobs."""
