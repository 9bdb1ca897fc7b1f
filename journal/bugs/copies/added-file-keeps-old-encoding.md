# A file that was added on a worker's disk during the rounds kept the old encoding

**Found by** a model that wrote none of the code, testing shards on the workers' own disks.

**Symptom.** A file with two new categories of 2,500 rows each was added after round 1. The model had its rows, but one coefficient for both, whose log-odds were 1 and -4.
If the file had a column's first nulls, the retrain failed.

**Cause.** Only a changed or removed file discarded the encoding, and only the files that the profile round had missed repeated that round.

**Fix.** A file that the previous plan lacked counts as missed by the profile round.

**Test.** `test_file_that_is_added_during_the_rounds_extends_the_encoding` in `tests/nodes/coordinator/test_private_disk_history.py`.

**Cost.** One more profile round after such a file, and a comparison of the paths in each new plan of a retrain with an encoding (not measured).
