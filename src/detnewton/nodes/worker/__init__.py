"""The process that serves one shard."""
