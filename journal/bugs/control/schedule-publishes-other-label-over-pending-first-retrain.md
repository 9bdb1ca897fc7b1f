# A schedule published another label while a model's first retrain waited

A model that wrote none of the code found it while testing the release gate and the order of retrains. A conversion
model's schedule published the click model, and the accepted request then failed.

**Cause.** The label of a retrain that waits for its snapshot was ignored.

**Fix.** A model without a label in service has that of its last unfinished request, both when its schedule is set and
when it fires.

**Test.** `test_schedule_is_refused_while_a_first_retrain_of_another_label_waits` and
`test_schedule_does_not_preempt_the_label_of_a_waiting_first_retrain`.

**Cost.** None.
