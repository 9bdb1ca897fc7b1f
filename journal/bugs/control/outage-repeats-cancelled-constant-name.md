# An outage of the data root repeats a cancelled retrain of a constant name

**Found by** a model that wrote none of the code, testing schedules.

**Symptom.** The pattern was `current`, and an operator cancelled its retrain. The data root was unavailable at one due time, and
returned with the same files. The cancelled retrain was then published. Release 0.3.0 repeats it even without the outage.

**Cause.** That due time waits under the request's id, because a constant name has no cycle in which the cancellation applies. The
listing then resolves it to the cancelled id, and `Admission.is_new_attempt_needed` repeats any failed retrain if `is_accepted`.

**Fix.** Once a scheduled retrain's files are listed, it does not run if the last retrain of the same request and files was
cancelled. That is checked whenever it enters the queue: at its due time, after a wait, and after a change of files. Other files run.

**Test.** `test_outage_of_the_root_does_not_repeat_the_cancelled_retrain_of_a_constant_name` in
`tests/nodes/coordinator/test_repeated_due_times.py`.

**Cost.** None. An operator's request still repeats the cancelled retrain.
