# A restore published a deleted model whose deletion entry was damaged

**Found by** a model that wrote none of the code, testing `backup --skip-damaged`. The deleted model answered 200 after the restore, although the
intact control state recorded its deletion.

**Cause.** A lost entry changes no model's state, so the model kept its channels. The restore republished it, and the first leader took that for a
publication whose entry was lost.

**Fix.** If a lost version follows a publication, `restore` reads the control state, and removes each model that has no publication there.
That covers a model that was created again without publishing, and backups that release 0.5.0 wrote.

**Rejected.** Inferring the deletion from later entries: there may be none that lists every model. Removing the model in the first term: followers
would serve it until then.

**Test.** `test_lost_deletion_entry_does_not_publish_the_deleted_model` in `tests/storage/test_damaged_entries.py`.

**Cost.** One version number for each such model. If the control state is lost too, nothing records the deletion.
