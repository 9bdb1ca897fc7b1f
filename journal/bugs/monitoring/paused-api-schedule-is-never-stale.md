# A model whose schedule was set and paused through the API never became stale

**Found by** a model that wrote none of the code, testing the operator's tools. After `PUT /v1/schedule` with `{"enabled": false}`, a model without a
configured table had no `model_max_age_seconds`, so no alert could fire.

**Cause.** Only an enabled schedule or a configured table made a model periodic.

**Fix.** So does the interval that an earlier `PUT` has stated, until the schedule is deleted.

**Test.** `test_unconfigured_model_can_be_stale_from_its_first_schedule_until_that_is_deleted` in `tests/nodes/coordinator/test_reported_state.py`.

**Cost.** None.
