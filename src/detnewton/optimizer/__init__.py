"""The optimizer: pure functions from a state and one round of contributions to the next state."""
