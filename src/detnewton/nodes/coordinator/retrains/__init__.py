"""Runs the state machines of retrains, and performs their I/O."""
