# A rejected first request with an offset made its resubmission skip the window

Found by a model that wrote none of the code, testing [the fix for resubmissions](resubmission-keeps-sampled-hours.md). It was a regression.

**Symptom.** The plain resubmission and the next hour were published on 40,000 of 120,000 rows.

**Cause.** [The earlier fix](rejected-offset-discards-window.md) protected only an existing record, so the rejected attempt wrote the first one.

**Fix.** A record says whether a model was published with its weight and offset. Those of a rejected or failed attempt do not count.

**Test.** `test_rejected_first_request_with_an_offset_skips_no_snapshot` in `tests/control/test_sampling_rates.py`.

**Cost.** One optional field in a snapshot's record.
