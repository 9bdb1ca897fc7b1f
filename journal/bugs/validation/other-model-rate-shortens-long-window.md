# One experiment's sampling rate shortens another model's long window

**Found by** a model that wrote none of the code, testing sampling rates across models.

**Symptom.** `default` published 112 hours with the rate 0.3, and `trial` published `hour-5` with 0.2. A third model's window of 112
then skipped 11 healthy hours. Release 0.3.0, which does not compare rates, skips none.

**Cause.** `stated_rates` has 100 snapshots for each model, and a checkpoint keeps only the ends of each run of one rate. So
`collect_sampling_rates` does not see that `default` contradicts `trial`. It takes 0.2 for `hour-5`, and `find_rate_conflicts` also
skips the neighbours whose rate is unknown.

**Fix.** Before a window skips a snapshot for which its model has no rate of its own, the leader reads each model's publications
back to the window's oldest snapshot. A published snapshot inside a run has that run's rate. A run's ends alone still do not outrank
another model, which may have trained on an hour that this one missed.

**Test.** `test_old_experiment_with_another_rate_does_not_shorten_a_long_window` in `tests/nodes/coordinator/test_long_window_rates.py`.

**Cost.** Such a window reads up to 2,000 publications of each model of its label, once in a term (not measured). An unreadable entry
or a retrain of an older snapshot ends the search, and the snapshots beyond it are skipped as before.
