# A rejected first request with an offset shortens the resubmission's window (open)

**Found by** a model that wrote none of the code, testing [the fix for resubmissions](resubmission-keeps-sampled-hours.md), of which it is a regression.

**Symptom.** An hour's first request had a wrong `--offset`, and was rejected. The plain resubmission and the next hour were published on 40,000 of 120,000 rows. The skipped hours had had no retrain of their own.

**Cause.** [A rejected attempt replaces no record](rejected-offset-discards-window.md), but it writes the first one. That counts as evidence of sampling, and passes to the skipped hours.

**Fix.** None was tried.

**Test.** `test_resubmission_after_a_rejected_first_request_with_an_offset_skips_no_snapshot` in `tests/control/test_known_issues.py` is an expected failure.
