# A corrupt file made a healthy one invalid

Found by a model that wrote none of the code, testing the fixes of the readers. A short file of timestamps was reported as
corrupt, because another file had a damaged page header.

**Cause.** Sampling [other files' ranges](small-file-refuses-timestamps.md) skipped a `ValueError`, but Arrow raised `OSError`.

**Fix.** Errors are classified as for any read. Invalid content is skipped, and an I/O error names its file and stays temporary.

**Test.** `tests/readers/test_listing.py::test_integer_range_skips_a_corrupt_file`

**Cost.** None known.

This fix and its test were replaced: [the leader judges the range](integer-range-depends-on-workers.md), and no reader samples other rows.
