# A restore served `latest` of a deleted model that had no publication

**Found by** a model that wrote none of the code, testing `backup --skip-damaged` with a damaged deletion entry. After the restore, `latest` of that model answered 200.

**Cause.** The [earlier fix](lost-deletion-entry-publishes-deleted-model.md) compared only publications with the control state.

**Fix.** `restore` examines every model with a channel or a checkpoint below a lost version. It removes one that the control state lacks, and one
that was deleted and created again if no recorded retrain has its `latest` round.

**Test.** `test_lost_deletion_entry_does_not_restore_an_unpublished_model` in `tests/storage/test_damaged_entries.py`.

**Cost.** One version number for each such model. A recreated, unpublished model whose retrain has expired loses its `latest` channel in such a restore (by reading).
