# A growing copy of a 1% shard restarted the retrain

**Found by** a model that wrote none of the code, testing the verification of copies.
A small CSV file was still arriving on a disk without the marker. No round was saved within 60 s.

**Cause.** Each listing had a longer prefix of the file, which contradicted the table and replaced the plan.

**Fix.** A shard that grows on a disk without the marker does not replace the plan, unless the table has rows of it that may count. It does once
a holder has the marker, once its size has been constant for 15 s, or as soon as the coverage needs it.

**Test.** In `tests/nodes/coordinator/test_shard_files.py`:
`test_growing_copy_is_planned_again_only_once_it_is_marked_or_constant`. The original case now publishes after 34 s.

**Cost.** A dispensable shard that is completed without a marker joins up to 15 s later, and so may miss a short retrain.
