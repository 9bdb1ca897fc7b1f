# One bad sector excluded a whole worker

It was a known limit of release 0.3.0. A model that wrote none of the code reproduced it: a file loaded, but its fingerprint
hit an I/O error. The worker's other files were dropped with it, and nothing was published.

**Cause.** A counted copy without a fingerprint reopened the round, and after a timeout marked its worker as failed.

**Fix.** A copy that cannot be hashed is never allocated, so there is nothing to discard. It is reported with its error and
tried again. A hung read counts the same after 10 s, and delays no other file.

**Test.** `test_hung_and_failed_reads_cost_only_their_files_and_are_tried_again` in `tests/nodes/worker/test_verification.py`.

**Cost.** The file is missing although its used columns could be read: the case publishes coverage 0.95 after 6 s.
