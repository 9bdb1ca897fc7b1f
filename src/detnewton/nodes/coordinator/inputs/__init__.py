"""Finding and listing the snapshots that retrains read."""
