# After a restore, a repeated request runs its published follow-up again

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** A partial retrain was rejected, and its follow-up was published. After a restore, the same request ran the follow-up
again while a worker was down, and 95% coverage replaced 100%.

**Cause.** The first retrain was rebuilt from the version log, but its follow-ups were sought only among the stored records.
Expired records had the same effect.

**Fix.** A submission reads the whole chain, from the stored records or else the version log.

**Test.** `test_repetition_finds_a_published_follow_up_whose_record_has_expired` in
`tests/nodes/coordinator/test_unpublished_partials.py`.

**Cost.** A repeated request looks up one more id in the version log, and one for each expired follow-up. The time was not
measured.
