"""The state machines that run one retrain on many workers. They do no I/O."""
