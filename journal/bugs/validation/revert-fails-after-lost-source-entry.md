# No revert reached a model whose original entry was lost

**Found by** a model that wrote none of the code, testing the fixes of backups and full disks. After `backup --skip-damaged` and a restore,
three intact copies of a model were listed, and a revert to each answered that another version does not exist.

**Cause.** A revert followed the copy to the round that trained the model, to rebuild the retrain's record.

**Fix.** It stops at the oldest readable copy, which [has an outcome](../control/repeated-request-undoes-revert-after-lost-entry.md) if its source is lost.

**Test.** `test_intact_copy_stands_for_a_lost_publication` in `tests/storage/test_damaged_entries.py`.

**Cost.** That retrain's record has no gate report and no round.
