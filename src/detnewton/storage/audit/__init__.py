"""The offline audit of the version chain and the round records."""
