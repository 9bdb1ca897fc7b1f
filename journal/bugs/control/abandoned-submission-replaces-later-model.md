# An abandoned submission replaced a later hour

A model that wrote none of the code found it, testing the clients. `retrain hour-1 --allow-older` timed out on a stalled
path. The path delivered it after hour 3 was published, and it replaced that model.

**Cause.** The same as in [the delayed submission](delayed-submission-replaces-later-model.md): a first copy's revision was
never checked.

**Fix.** A request for an older snapshot must carry a revision from after the last publication. Without any revision it is
refused too.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_delayed_first_copy_of_a_submission_undoes_nothing`.

**Cost.** A plain HTTP client must send `revision` with `allow_older`.
