# The refusal of a corrected address advised a command that fails

**Found by** a model that wrote none of the code, correcting a single replica's address before its first start.

**Symptom.** The replica refused its empty disk and advised `detnewton init`, which exits with "already exists" in that directory.

**Cause.** The refusal is [intended](moved-replicas-start-empty-history.md): the files equal those of a replica that was moved without its history.
Its message omitted the option that applies.

**Fix.** The message names `--force-recovery`. The refusal stays, because an empty history under reused version numbers is worse.

**Test.** `tests/nodes/coordinator/test_empty_start.py`.

**Cost.** None.

**Since replaced.** [Only a command creates a history](../../decisions/explicit-bootstrap.md), so this inference and its tests are deleted.
