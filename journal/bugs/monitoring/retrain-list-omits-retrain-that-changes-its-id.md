# The list of retrains omitted one that was changing its id

An independent review found it while rerunning another's random sequences of writes. The list had no unfinished retrain, although one was
running. Its window had a damaged hour, so it continued under a new id.

**Cause.** The list reads the ids, and then their records. If the retrain changed its id in between, the old record was dropped as
an alias, and the new one was not read.

**Fix.** It reads both again if an unfinished id has no current record and the queue has changed.

**Test.** `tests/nodes/coordinator/test_retrain_list.py`.

**Cost.** Three more reads of the store in that case.
