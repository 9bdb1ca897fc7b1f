# A deleted file stayed in the cached table

A model that wrote none of the code found it, testing retrains. Without a root, a file was deleted from an earlier hour, and
no retrain of that hour finished.

**Cause.** The table was dropped only if a worker's holding shrank between consecutive inventories, and another hour's
retrain had come between.

**Fix.** A cached table is reused only if its unlisted files and their authorities equal those of the present retrain.

**Test.** `test_file_that_is_deleted_from_an_earlier_hour_leaves_its_table` in `tests/nodes/coordinator/test_authority.py`.

**Cost.** An absent worker's shard counts at its bound, not at a remembered size. Time: not measured.
