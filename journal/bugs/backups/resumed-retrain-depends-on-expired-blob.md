# A preempted retrain ended every leader's term

Found by a model that wrote none of the code, testing requests. A candidate was preempted until its records had expired.
Each leader then resigned at its next commit, about 60 times in a minute.

## Cause

Retention kept an unfinished retrain's checkpoint, but not the spec and the split tables on which its next round depends.
The failed commit was reported as an unavailable history, which ends the term.

## Fix

An unfinished checkpoint lists those blobs in `input_digests`, and they do not expire. A retrain whose inputs are lost
anyway, or expired under an earlier release, restarts. A commit that no leader could save, because of a lost input or a blob
above 8 GiB, fails the retrain and keeps the term.

## Test

`test_preempted_retrain_resumes_after_its_record_has_expired`, `test_retrain_with_a_lost_input_restarts` and
`test_commit_that_no_leader_can_save_does_not_end_the_term` in `tests/storage/test_retention.py`.

## Cost

Part of entry format 4. Each model keeps the inputs of at most two unfinished rounds beyond the retention.
