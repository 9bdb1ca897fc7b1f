# The history grew with the square of the number of models

Found by a model that wrote none of the code, reviewing the code. With 100 hourly models, the entries took 31 MB an hour, or
271 GB a year, and never expire.

## Cause

Each entry held the channels and checkpoints of every model. Retention also built a set of all their digests for each version.

## Fix

With N models, only an entry whose version is a multiple of N holds every state. The others hold their own model's, and a reader
merges them back to the last full entry. Retention resolves only the two ends of the range that it scans, because any other
checkpoint in that range is named by the entry that set it.

## Test

`test_entries_of_many_models_have_the_size_of_a_few` in `tests/storage/test_models.py`. The case that showed the bug now writes
2.1 MB an hour, or 18 GB a year.

## Cost

Entry format 4. Each replica reads about N entries for each new version, which is not measured. A single replica now also needs
those entries to be intact to serve the head. The entries of one model are as before.
