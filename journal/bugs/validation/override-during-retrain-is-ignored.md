# A retrain that an override restarted was still rejected

A model that wrote none of the code found it, testing sites, overrides and the release gate. An hour with new units was
overridden while the next one ran. That one was rejected against the old units, and later windows skipped it.

**Cause.** The retrain's input kept the failed check and the skipped snapshots of its first attempt, whatever the
baseline had become.

**Fix.** The input records the model's last operator decision. A retrain that starts after another one discards both,
and selects its window again.

**Test.** `test_a_retrain_that_an_override_restarts_is_judged_anew` in `tests/validation/test_republication.py`.

**Cost.** The stored input has one more field, with a default.
