"""The coordinator replica: leader loop, retrain queue, schedule and HTTP API."""
