# Files that were deleted during a retrain left its denominator

**Found by** a model that wrote none of the code, testing the verification of copies.
Without a root, three of a shard's four loaded files were deleted, and 25,000 of 40,000 rows were published with coverage 1.

**Cause.** A shorter listing on a disk with the marker was taken for a new snapshot, and the next plan forgot the files.

**Fix.** For one retrain, a worker's first complete listing stands while files are [only deleted](compaction-counts-rows-twice.md). A new leader takes them
from the stored table. A deleted file is thus [missing data](file-moved-to-late-shard-counts-twice.md). Listings that contradict each other are not kept, so they can be repaired.

**Test.** In `tests/nodes/coordinator/test_shard_files.py`:
`test_files_deleted_during_a_retrain_stay_in_its_table` and `test_shard_whose_files_are_all_replaced_is_planned_again`.

**Cost.** A deliberate deletion looks the same. If the coverage needs the files, the retrain waits until it is cancelled and submitted again.
A leader that takes over before the first saved round has no stored table, and knows only the shorter listing.
