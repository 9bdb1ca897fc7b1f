"""The optimizer: a pure function from a checkpoint and one round's contributions to the next checkpoint."""
