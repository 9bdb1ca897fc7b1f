# A corrupt outcome file gave 404 for a published retrain

**Found by** a model that wrote none of the code, flipping a bit in `history/outcomes` of a running replica. That replica answered 404 for a retrain
that had left the control state, and would have until the next daily scrub.

**Cause.** A corrupt file was read as an absent one. The files of republished versions had the same mistake, so a repeated promotion could publish again.

**Fix.** A replica rebuilds a corrupt file from its entries when it reads it. If an entry is corrupt too, the read gets 503, and commits continue.

**Test.** The first two tests of `tests/storage/test_outdated_and_corrupt_indexes.py`.

**Cost.** One read of every entry for each corrupt file (not measured). A deleted file is [another bug](missing-outcome-file-answers-404.md).
