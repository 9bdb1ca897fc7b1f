# A second restore served another model under a version that readers had

**Found by** a model that wrote none of the code, testing restores.

**Symptom.** `--minimum-version` equalled the model's published version in a backup that ended above it. Readers kept the first restore's model of that version, and their polls answered 204.

**Cause.** Only models that were published below the minimum were republished.

**Fix.** Below the backup's own version, so is the model that is published as the minimum.

**Test.** `test_restore_republishes_each_model_up_to_the_minimum_version` in `tests/storage/test_backup.py`. Two of its cases expected the bug. A model that wrote none of the change found the new ones as strict.

**Cost.** Such a restore adds a version above the backup's. The manual's formula for a further restore started from `N` alone, which an independent review showed to reuse
that version, so it now starts from the larger of the two.
