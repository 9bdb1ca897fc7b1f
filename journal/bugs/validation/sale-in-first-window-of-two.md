# A sale in a first window of two makes the other hour unfit (no fix is possible)

A model found it while testing the check of segments. One country had 4 times its clicks in the newer hour, and the older hour was skipped.

**Proof.** If the higher rate is the usual one, and the older hour has lost three quarters of that country's clicks, the files are the same. No third snapshot
or model in service breaks the tie, and it goes to the higher rate because faults mostly lose clicks.

**Test.** `test_a_sale_in_a_first_window_of_two_leaves_the_other_hour_fit` in `tests/validation/test_segments.py` is an expected failure.
