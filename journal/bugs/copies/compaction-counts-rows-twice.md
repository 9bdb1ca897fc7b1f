# Rows counted twice after a compaction during a retrain

**Found by** a model that wrote none of the code, testing the fix for [deleted files](deletion-during-retrain-shrinks-denominator.md), which caused it.
Without a root, three files were merged into one while another worker kept the old ones. 55,000 of 40,000 rows were published with coverage 1.
Without that worker, a rename or a rewrite left the retrain delayed, waiting for the old names.

**Cause.** The table was the union of a worker's listings, so it had files that never existed together.

**Fix.** The first listings stand only while files are merely deleted. Once a file is added or changed in any shard, the present listings apply.

**Failed attempt.** The first form decided for each shard alone. Another such model then moved two files to a second shard, and 70,000 of 60,000
rows were published.

**Test.** `test_table_never_joins_files_that_replaced_each_other` and `test_file_that_moves_to_another_shard_leaves_the_first` in `tests/nodes/coordinator/test_shard_files.py`.

**Cost.** A deletion together with an addition cannot be told from a compaction, so it makes a new snapshot.
