# An older hour that was rewritten on the workers' disks kept its acceptance

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** A published hour was rewritten with a tenth of its clicks. The next window trained on it, and published a model 5.6% above the optimum.
Under `hour-%H`, a rejected hour entered the next window because the previous day's had been accepted, which cost 12.5%.

**Cause.** The gate skips the snapshots whose key it has accepted. That key came from the leader's listing, which has only the name if neither the root nor a manifest identifies the files.

**Fix.** The key of an acceptance includes the hashes that the workers have stated. A retrain starts with the stored registrations, and each round's close computes the keys again.
If an older snapshot then lacks its acceptance, the attempt returns to round 1, which asks for that snapshot's sums.

**Rejected, on paper.** Judging every such snapshot in every window needs no content, but scores all older rows each hour, and blames them for any rejection.

**Failed attempt.** That key first replaced the gate's only one, which also identifies the snapshots of the model in service. A returning worker then changed it, and no key of release 0.5.0 matched.
A model that wrote none of the code showed that a partial hour's click rate stayed accepted, so that an hour 11.3% above the optimum passed, and that healthy hours were rejected for their units.
Only the acceptance now uses the content; `test_follow_up_with_a_returned_shard_has_the_served_rows` covers that.

**Test.** `test_rewritten_older_snapshot_is_judged_again` in `tests/nodes/coordinator/test_private_disk_history.py`.

**Cost.** A retrain repeats its first rounds after such a rewrite. Each older snapshot of this kind is judged once more after the upgrade. Neither was measured.
