# A schedule changed a model's label

A model that wrote none of the code found it, testing requests. A model that was created with `--label converted` and then
given a schedule through the API was retrained on the click label, and the gate passed it.

**Cause.** A model without a configured table takes `[training]`, and scheduled retrains were exempt from the label check.

**Fix.** One function, `check_publication`, now holds for every writer: at admission, when a retrain starts or resumes, and
in the transaction that publishes. Enabling such a schedule is refused with the table to configure. If the labels come to
differ later, the schedule submits nothing and `status` reports it. Taking the settings of the last request instead was
rejected, because one experiment would then change every later hour.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_schedule_does_not_change_a_label`.

**Cost.** After a change of the configured label, one `retrain --allow-label-change` is needed.
