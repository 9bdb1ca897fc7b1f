# After `model delete`, a window mixed hours of different sampling rates

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A model stated the rates 0.25, 0.25 and 1, and was deleted. The recreated model's window trained on all four hours at the rate 1, and had the intercept -2.03 instead of -2.5.

**Cause.** The rates describe the files, but were stored only in the model's record.

**Fix.** A deletion moves them to `ClusterState.deleted_samplings`, for the last 100 deleted models. They count only for a model of the same name, like another model's and after those, so a retrain that states another
rate for one of their snapshots overrides them all. Under recurring names, it takes over their times too.

**Failed attempt.** They first counted for every model, so a deleted model that had sampled by `where` kept healthy hours out of the others' windows.

**Test.** `test_window_of_a_recreated_model_skips_the_hours_of_another_rate`, and the tests of deletions in `tests/control/test_sampling_rates.py`.

**Cost.** One new document, `samplings/NAME`, for each such model. Release 0.5.0 ignores it. Time: not measured.
