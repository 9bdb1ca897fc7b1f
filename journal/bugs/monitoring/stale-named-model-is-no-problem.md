# A stale named model showed under "No problems"

**Found by.** A model that wrote none of the code, using the dashboard in a browser.

**Symptom.** A configured model with a disabled schedule had the badge `stale` and fired the alert, but the status listed no
problem.

**Cause.** The badge, the problem and the metric each had their own rule for which models can be stale.

**Fix.** All three use `compute_max_age_seconds`: `default`, and every configured or scheduled model. `is_stale` is false for any
other.

**Test.** `test_configured_model_is_stale_without_a_schedule_but_an_unconfigured_one_is_not`.

**Cost.** None.
