# An unreadable column of one model blocked the others

**Found by** a model that wrote none of the code, testing concurrent models on real processes.

**Symptom.** The store answered HTTP 500 for a column that only a model of a lower priority used. The default model was still delayed at coverage 0 after 90 s.

**Cause.** Only an `InputError` made the members of a shared load read alone. An I/O error failed all of them, and each retry was shared again. A read that hung had the same effect.

**Fix.** After any error of a shared load, or 5 s without progress, each member reads alone, and only its own load can fail it. No split waits for another model's stalled load.

**Tests.** `test_unreadable_column_stops_only_the_model_that_uses_it` in `tests/readers/test_read_faults.py`.

**Cost.** After such a fault, each model reads that split itself and keeps its own copy. Not measured. No format changes.
