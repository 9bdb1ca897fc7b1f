# Large integers were judged by another column's range

**Found by** a model that wrote none of the code, testing [the leader's check of large integers](integer-range-depends-on-workers.md), which caused it.

**Symptom.** Identifiers from 10^18 to 10^18 + 4 were trained on as `converged`, with a true gap of 0.11. In another file, healthy timestamps were refused.

**Cause.** The check paired the names in the files' order with the moments, which are in sorted order. Every test had the column at the same index in both.

**Fix.** It takes the names from the state that holds the moments.

**Test.** `test_large_integers_are_judged_by_their_own_range_in_any_column_order` in `tests/cli/test_partitioning.py`.

**Cost.** None.
