# A test corrupted a chunk that was sometimes still in memory

Found by CI, in one run.

**Symptom.** `test_repeated_read_of_a_segment_column_is_compared` saw no failure of its second scan, in 34 of 1,500 repetitions.

**Cause.** The threads' timing decides which one of the early chunks stays in memory. If it was the corrupted one, the scan used the intact copy, and its result was right.

**Fix.** The test corrupts two chunks. Its assertions are unchanged.

**Test.** It then passed 3,000 repetitions, and failed once the comparison of the segment columns was removed.

**Cost.** None in the product.
