# A delayed `forget` hid a later failure

A model that wrote none of the code found it, testing the clients. A delayed copy of `forget` removed a worker that had died
after the request was sent.

**Cause.** `forget` and preloading ignored `revision`, and a disconnection did not advance it.

**Fix.** A disconnection advances the revision, and the status shows the worker as disconnected only after that, so an
operator who has seen it reads a sufficient revision. A preload records its revision too.

**Test.** `tests/nodes/coordinator/test_write_conditions.py::test_delayed_forget_does_not_hide_a_later_failure`, and
`test_delayed_preload_does_not_replace_a_later_one`.

**Cost.** At most 10 writes a second while workers disconnect, and one after an election (not measured).
