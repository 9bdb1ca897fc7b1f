# One rule orders all writes

**Problem.** Each command compared a client's `revision` with its own subset of the stored revisions. A command that reached an effect in a second way, such as
a `PUT` that pauses a schedule, or that found its effect in place, missed the comparison or recorded nothing.

**Decision.** A transition only applies its command, and records the revision of what it sets or confirms. `apply_command` then calls `check_write_order` once. That
compares the states before and after, lists the changes that the write undoes, and refuses it if one of them is later than its revision. For a write without a revision,
`_infer_revision` supplies one. A write whose effect is in place records nothing only if an equal one has followed its revision.

The stored fields are those of release 0.5.0, with the same meanings, so leaders of both releases can alternate during an upgrade.

**Rejected.** One revision for each model, with a 409 for every older write, is shorter. It would refuse a sweep's concurrent candidates, and a pause that is
concurrent with a request, and a leader of 0.5.0 would not maintain it.

**Test.** `tests/control/write_model.py` is a sequential model of the acknowledged writes. It was written from the manual before its author read the control package.
Its first runs led to three corrections: a late write may succeed if its values were in place at some time after it was sent, a revert recreates a deleted model, and a
refusal needs a conflicting write, publication or due time. It is the only oracle of the search's `ordered` scenarios. On release 0.5.0, seven of those eight fail, and
`ordered snapshots`, which checks that independent writes are accepted, passes.

**Cost.** A write that two rules refuse now gets the other rule's message, and not the revision's. A `revision` above the cluster's is always refused.
