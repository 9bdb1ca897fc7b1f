# A submission was judged against the model before a revert

The regression test of [delayed writes](delayed-plain-revert-replaces-newer-model.md) failed once on a loaded machine. A
submission without `revision` was accepted 0.1 s after a revert, and replaced the reverted model.

**Cause.** The leader indexes a saved version in a background task, and `Appender.finish_indexing` waited for that task. The
first caller removed it before waiting. While a slow disk held the task, every other caller returned at once and read the
previous published model.

**Fix.** The appender keeps the head that it saved last, and every caller advances the follower to it. A failed or cancelled
wait therefore changes nothing for the next caller.

**Test.** `tests/storage/test_log.py::test_every_caller_waits_until_the_saved_version_is_indexed`.

**Cost.** Not measured. A caller that arrives during indexing now waits for it, as the first one always did.

**Failed attempts.** Six repetitions of the original test on an idle machine passed. The log of the failed run showed the order.
