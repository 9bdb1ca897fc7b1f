# After an interrupted restore, a single replica started an empty history

Found by a model that wrote none of the code, testing backups.

**Symptom.** `restore` was killed, and the service started. The next model became version 5, which readers had seen as another.

**Cause.** A restore works in a directory `incomplete-*`, which the coordinator ignored.

**Fix.** A coordinator refuses a data directory that has one and no history.

**Test.** `test_replica_refuses_the_directory_of_an_interrupted_restore` in `tests/storage/test_commands.py`.

**Cost.** A replica whose peers are restored needs its directory emptied too, instead of copying from them at once.
