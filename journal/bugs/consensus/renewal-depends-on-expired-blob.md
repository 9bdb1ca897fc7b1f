# Under a short retention, a renewal or a candidate failed with "depends on a blob that no replica has"

Three models that wrote none of the code saw renewals fail while several models retrained with minimal retention. A run of 96 retrains of six models had 40 such errors. No saved
version was affected: the commit was refused, and the next retrain started from an older reference.

**Cause.** The log retains a retrain's settings and split tables only while its checkpoint is unfinished, but the renewal follows the last round and did not send them
again. Another model's commit let them expire. The same held for the reference from which a first round starts: a candidate failed, in a test, if a publication had replaced that meanwhile.

**Fix.** A first round and a renewal carry all their inputs. Those that the newest entry already requires are not uploaded.

**Rejected, on paper.** Keeping the inputs in the published checkpoint would retain them for every model without a renewal, and make a revert depend on them.

**Test.** `tests/storage/test_commit_dependencies.py` saves simulated retrains in a real log, and lets each round expire before the next. The run of 96 retrains had no error afterwards.

**Cost.** Two more digests of the reference in each retrain, and after another model's commit an upload of the settings and tables. Not measured.
