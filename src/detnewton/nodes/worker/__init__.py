"""The process that loads and evaluates the splits that the leader allocates to it."""
