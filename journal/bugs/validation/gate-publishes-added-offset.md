# The gate published a model with a harmful new offset

A model that wrote none of the code found it while testing the fixes to the release gate. After a request added an
`offset` column that was noise, a model that was 14% worse was published.

**Cause.** Workers add the offset to every margin, so the model in service looked as bad as the candidate.

**Fix.** The loss sums give a new offset column the coefficient that it has in the model in service, which is 0 if that
model does not use it. The correction for `negative_sampling_rate` stays. A new offset may correct for sampling too, so
the loss that a change of the click rate explains is no gain of the candidate.

**Test.** `test_gate_rejects_an_added_offset_that_is_noise`.

**Cost.** Two more numbers in the task and the checkpoint of such a retrain, and one in an omission. Its report has no
metrics of the model in service. The time is not measured.

**Failed attempts.** Fields in `SnapshotQuery` changed the encoding of every request, so the audit refused the rounds of
release 0.3.0.
