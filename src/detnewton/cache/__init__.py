"""The splits that a worker keeps in memory: their loading in the background, their scans and their eviction."""
