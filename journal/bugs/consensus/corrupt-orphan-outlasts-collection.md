# A corrupt blob that nothing needed stayed for over 60 s

One cluster of `make faults` failed (seed 1, 3 replicas, shards, index 2). A superseded document was corrupted while its replica was down. The peers had
deleted theirs, so it could not be repaired, and the audit reported it. No version needed it.

Deleting such a blob takes a change of the head, which a pass tried once in 30 s. The inferred cause is that a commit won that race; the log does not show it.
A pass now tries five times.
