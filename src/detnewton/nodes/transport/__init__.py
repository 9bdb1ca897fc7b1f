"""WebSocket connections between workers, relays and replicas."""
