# The fault checker reported P1 for retrains that had restarted

**Found by** `long_run --models --ids` on release 0.5.0: "belongs to the wrong attempt", "commits round 1, but round 5 is next" and "was committed by a stale leader".

**Cause.** That release repeated a candidate's window without its older hours if the settings omitted an id column. One such retrain was traced: attempts 1 and 4 each saved rounds 1 to 4 of the whole window, and
attempt 5 saved the shortened one, all in order and under one leader. So no round was counted twice, but why attempt 4 had the whole window again is not known. The gate no longer shortens a window for that
reason, and the reports have not recurred. The report of a stale leader did not recur on that release. By reading, the fencing rule took round 1 of a restarted attempt under a new leader for a repetition of the earlier attempt's.

**Fix.** The checker no longer excuses a skipped snapshot by the product's stated reason: any is a violation, because the workload's data is valid. Fencing compares the requests of the same attempt once a later one
has saved a round. A restart without a cause, as that of attempt 4, is still reported.

**Test.** `test_restarted_attempt_may_repeat_a_round_of_an_earlier_leader` and the test after it, in `tests/faults/test_checker.py`.

**Cost.** None.
