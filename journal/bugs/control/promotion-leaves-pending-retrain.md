# A promotion left an older retrain pending

A model that wrote none of the code found it, testing requests. After a candidate of hour 3 was promoted, the retrain of
hour 2 still waited for its marker.

**Cause.** An operator's publication visited only the runnable retrains.

**Fix.** It visits the waiting ones too.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_promotion_ends_older_retrains_and_the_advice_to_override_them`.

**Cost.** No cost was measured; the check reads only the leader's memory.
