# After a skipped entry, the resubmission of a correction trains nothing

Found by a model that wrote none of the code, testing backups.

**Symptom.** `backup --skip-damaged` lost the entry that had published a correction. After the restore, its resubmission was `published`
as a version that answered 404, and the model of the withdrawn files stayed in service.

**Cause.** The restore recognized a lost publication by its retrain id, which a correction shares with the attempt before it.

**Fix.** It also compares the version of the round that computed the model.

**Test.** `tests/control/test_lost_publications.py`.

**Cost.** None expected; not measured.
