# `status` advised an override of an older hour

A model that wrote none of the code found it, testing follow-ups and schedules. Hour 1 was rejected and a candidate of hour
2 promoted. `status` still advised the override, which put hour 1 in service.

**Cause.** A promotion did not change the model's last outcome, and an override had no check of order or label.

**Fix.** An operator's publication clears the outcome that it makes obsolete. An override passes `check_publication`, and
its refusal names the revert that publishes the model anyway. A revert now also takes the record of the version's own
attempt; it used to mark a later, rejected attempt under the same id as published.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_promotion_ends_older_retrains_and_the_advice_to_override_them`,
and `test_revert_leaves_the_record_of_a_later_attempt`.

**Cost.** No cost was measured; the check reads only the leader's memory.
