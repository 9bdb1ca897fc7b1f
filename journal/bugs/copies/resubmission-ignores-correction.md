# Without a root, the resubmission of a corrected snapshot trained nothing

Found by a model that wrote none of the code, testing rounds, workers and relays.

**Symptom.** Every shard was rewritten after the publication. The same request was answered `published`, and the model of the earlier 10,000
rows stayed in service.

**Cause.** A repetition was recognized by `FileSet.digest`, which without a root depends only on the shards' names.

**Fix.** Such a request starts an attempt, unless its `revision` shows it to be a delayed copy. Each attempt records a digest of the
workers' fingerprints. If all are confirmed and the digest equals the last result's, that result is restored before any round is saved. A
request that joins a running retrain makes every designated worker list again.

**Tests.** `test_repeated_request_trains_again_only_if_a_designated_worker_lists_other_content` in
`tests/nodes/coordinator/test_changing_copies.py`, and `test_every_hour_is_published_with_only_its_final_rows` in
`tests/training/test_shard_disks.py`.

**Cost.** A repetition takes a listing and one unsaved round; not measured. One for a snapshot that a newer one has replaced is refused with
409. Each attempt takes one more control write.
