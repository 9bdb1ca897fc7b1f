# Retention let a repetition undo a revert if it kept an unfit hour

A model that wrote none of the code found it while testing repeated requests. A rejected hour was kept for an investigation while
retention deleted a newer one, and the repeated request replaced the revert.

**Cause.** A snapshot that was deleted before an older one counted as an operator's correction.

**First fix.** That held only if the window used the older one, so retention that exempts a healthy snapshot still undid a revert.

**No evidence separates the cases.** Hours 0 to 4 are published with a window of 4, and the operator reverts to hour 2. In one run,
the operator deletes the bad hour 3 and requests hour 4. In the other, retention deletes hour 3 but exempts the window of the model in service,
and a pipeline repeats its request for hour 4. The files, the records, the version log and the request are equal.

**Fix.** No deletion is a correction. The request gets a 409 that names the lost snapshot and `--allow-older`, and a revert ends such a
retrain if it is running. A wrong refusal costs one option, whereas a wrong retrain undoes a confirmed revert.

**Test.** `test_retention_that_keeps_an_older_healthy_snapshot_does_not_undo_a_revert` in `tests/nodes/coordinator/test_repeated_requests.py`.

**Cost.** After a revert, [the removal of a bad hour](../control/request-ignored-after-bad-hour-is-removed.md) needs `--allow-older`.
