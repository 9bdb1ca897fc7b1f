# `train` did not exit if a store listed its files and served none

Found by a model that wrote none of the code, testing tables and readers.

**Cause.** `train` ends after 30 s of failures, but looked only at the shards' errors. Without any readable schema there are no splits, and only the workers have an error.

**Fix.** The workers' errors count while the retrain is delayed. `train` then exited with status 1 after 36 s, and named the denied object.

**Test.** `test_train_ends_if_every_download_is_denied` in `tests/readers/test_store_outages.py`.

**Cost.** None.
