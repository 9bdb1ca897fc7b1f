# A truncated copy set the coverage's denominator

A model that wrote none of the code found it, testing retrains. A copy was cut to 10 rows before its load, and 80% of the
rows were published with coverage 0.999997.

**Cause.** The load failed because the file had changed, but the failure carried the size that the worker then measured in
the changed file.

**Fix.** A measurement checks the file's identity afterwards, and is unknown if it has changed. A failure of a changed or
unverified file has no size and is no input error. The leader then measures the root's file, or uses the bound.

**Test.** `test_copy_that_changes_after_its_fingerprint_gives_no_rows_and_no_size` and the next test in
`tests/nodes/worker/test_verification.py`.

**Cost.** One `stat` for each file and load. Not measured.
