# One experiment's sampling rate shortens another model's long window (open)

**Found by** a model that wrote none of the code, testing sampling rates across models.

**Symptom.** `default` published 112 hours with the rate 0.3, and `trial` published `hour-5` with 0.2. A third model's window of 112
then skipped 11 healthy hours. Release 0.3.0, which does not compare rates, skips none.

**Cause.** `stated_rates` has 100 snapshots for each model, and a checkpoint keeps only the ends of each run of one rate. So
`collect_sampling_rates` does not see that `default` contradicts `trial`. It takes 0.2 for `hour-5`, and `find_rate_conflicts` also
skips the neighbours whose rate is unknown.

**Idea for a fix**, not tried. Store which snapshots of a run the model has trained on. A run's ends alone must not outrank another
model, which may have trained on an hour that this one missed.

**Test.** `test_old_experiment_with_another_rate_does_not_shorten_a_long_window` in `tests/coordinator/test_long_window_rates.py` is
an expected failure.
