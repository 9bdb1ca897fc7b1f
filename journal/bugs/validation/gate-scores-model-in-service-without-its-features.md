# The model in service was scored without excluded features

A model that wrote none of the code found it, testing models and the release gate. After `--exclude x0`, a model 12% worse was published, and the report showed an improvement.

**Cause.** Workers load only the retrain's columns, so they scored the model in service without its other coefficients.

**Fix.** If the settings omit a column that the model in service uses, workers score [the substitute](gate-substitute.md), and the report omits
its metrics. The column's worth is added to the candidate's expected loss. Without a readable checkpoint, the model
is rejected. A column that has left the files is no omission: the model in service cannot use it on new rows either.

Loading the omitted columns would be exact. I did not try it: a column is often excluded because its cells can no longer be read.

**Test.** `test_only_a_column_that_the_model_in_service_does_not_need_may_be_excluded` in `tests/validation/test_window_settings.py`.

**Cost.** Excluding a column that is worth over 1% of the log-loss needs one override.
