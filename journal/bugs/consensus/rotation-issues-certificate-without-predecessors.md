# Replicas whose first certificate came from a rotation could start an empty history

**Found by** a model that wrote none of the code, reading the [protection](replacing-every-replica-starts-empty-history.md) of replaced replicas. The test reproduced the missing file; the empty start is inferred from that bug.

**Cause.** `credential rotate` issues a certificate for every configured name, but only `replica replace` wrote `predecessors.json`.

**Fix.** A rotation writes that file for each name that has no credentials yet, before it issues the certificate.

**Test.** `test_certificate_for_a_new_replica_name_records_the_existing_replicas` in `tests/security/test_rotation.py`.

**Cost.** None.

**Since replaced.** [Only a command creates a history](../../decisions/explicit-bootstrap.md), so this inference and its tests are deleted.
