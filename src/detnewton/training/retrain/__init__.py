"""Messages, records and the round and retrain state machines. No I/O; time is an argument."""
