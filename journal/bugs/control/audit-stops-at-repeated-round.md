# The audit checks nothing after a repeated round

Found by a model that wrote none of the code, testing clients' requests under faults.

**Symptom.** Release 0.5.0 [could commit a round twice](new-leader-runs-retrain-several-times.md). The audit stopped at the
first such version, so it replayed no later step, on the replicas and on every backup.

**Cause.** Every violation ended the audit, although this one is permanent and leaves the later versions checkable.

**Fix.** The audit collects the rounds that did not resume their retrain's last checkpoint, and completes every other check.
It then exits 1 with their versions and the number of replayed rounds. It does not pass, because P1 was violated, and a
recurrence must not go unnoticed. It passes again once those records have expired. A second round 1 is not listed itself,
because a restart from an unreadable checkpoint looks the same; the interleaved rounds after it are.

**Tests.** `tests/upgrade/test_repeated_rounds_0_5.py`, on a state directory and a backup that 3fc2f09b wrote, and
`test_round_out_of_order_does_not_hide_a_later_violation` in `tests/storage/test_audit.py`.

**Cost.** None for a history without such rounds; not measured.
