# A recovered queue published an older hour

A model that wrote none of the code found it, testing the operator's tools. After `--force-recovery` of an etcd that was
behind the archives, a finished retrain ran again and replaced a newer model.

**Cause.** The recovery moved only the head, and a queued retrain was checked only at its submission.

**Fix.** A new term takes the outcome of each unfinished retrain that the log shows as finished. A model's record holds its
published version; if the log's differs, the model's unfinished retrains fail, except those of a snapshot that is newer than
an ordinary publication. The publishing transaction checks the order again.

**Test.** `tests/nodes/coordinator/test_reconciliation.py::test_recovered_queue_does_not_replace_a_later_publication`.

**Cost.** The store's format becomes 4, for the new fields of a retrain's and a model's record. Time was not measured.

**Replaced.** The queue is now stored under the head of the log. [The importer](../../decisions/state-importer.md) names the successor of the test.
