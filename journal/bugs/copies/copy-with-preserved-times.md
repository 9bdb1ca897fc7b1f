# A copy with the root's times was taken for the root

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: a data directory made by `cp -a`
had a zeroed block, and was never compared. In shared storage, cached rows outlived a replacement with the same size and
modification time.

**Cause.** A worker whose listing equalled the leader's in names, sizes and modification times counted as a reader of the
leader's storage. Those three were also the key of its cached rows.

**Fix.** A data directory is always a copy. The root's path is the root only with the leader's change times, which every load
checks and which key the cached rows. A retrain whose root files get other change times starts again under its id.

**Test.** `test_stale_copy_delays_the_retrain_until_it_is_repaired[preserved_times]` in
`tests/nodes/coordinator/test_authority.py`. For shared storage,
`test_root_file_that_is_replaced_with_its_size_and_time_is_read_again`.

**Cost.** That of [the verification](../../decisions/copies.md#cost). `chmod` on a root file restarts a running retrain. Repeating a finished
retrain after such a replacement [starts a follow-up](../control/repeated-retrain-ignores-replaced-file.md).
