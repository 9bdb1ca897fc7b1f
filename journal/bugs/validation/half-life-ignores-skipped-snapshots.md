# Skipped hours made older ones weigh too much

A model that wrote none of the code found it, testing windows. With three hours skipped and `--half-life 1`, a snapshot of age 4 had
the weight 1/2 instead of 1/16.

**Cause.** The decay used the snapshot's index in the shortened window.

**Fix.** The listing counts skipped snapshots too. Where that changes a weight, the ages are part of the retrain's spec, and so of its id.
The leader, the workers and the audit all take the decay from them.

**Test.** `test_skipped_hours_count_in_the_age_of_older_ones` in `tests/validation/test_window_settings.py`.

**Cost.** Records have format version 4. Earlier records have no ages, and replay by index. A window with a gap and a half-life has a new id.

**Second opinion.** A checker of client histories, written before this fix, reported a model of hours 15, 13 and 12 as 1.4e-5 from
its optimum. A model that wrote none of the changes found **the checker wrong**: it takes the ages 0, 1 and 2 from the indices, which
is this bug. With the ages 0, 2 and 3, the same solver gives a gap of 2.8e-10, within the model's `gap_bound` of 3.0e-10.
