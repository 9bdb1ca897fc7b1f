"""A local cluster: every node is a real process on this machine."""
