# A hard link made `predict` fail

Found by a model that wrote none of the code, testing the fixes of the readers. A backup with `cp -al` ended it with the
error for a changed file.

**Cause.** [The check](predict-mixes-versions-of-replaced-file.md) compared the change time, which a link or a new mode
updates too.

**Fix.** `predict` and `evaluate` compare the inode, the size and the modification time.

**Test.** `tests/export/test_predictions.py::test_hard_link_to_a_file_that_is_being_scored_is_no_change`

**Cost.** They miss a rewrite in place that keeps both the size and the modification time.
