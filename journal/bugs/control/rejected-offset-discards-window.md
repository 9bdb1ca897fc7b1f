# A rejected request's offset made the next window skip its snapshots

Found by a model that wrote none of the code, testing [the fix for omitted weights](window-omits-sampling-weight.md), of which it was a regression.

**Symptom.** After the gate had rejected a request with `--offset` for the hour in service, the next hour was published on 20,000 instead of 120,000 rows. `--weight w` and then `--weight W` did the same.

**Cause.** The rejected attempt replaced the recorded columns of the published one, and names were compared exactly.

**Fix.** For the same files and rate, only a publication replaces the record. Names are compared as the readers compare them.

**Tests.** `test_rejected_request_with_an_offset_skips_no_snapshot` and `test_weight_in_another_case_skips_no_snapshot` in `tests/control/test_sampling_rates.py`.

**Cost.** None.
