# A paused worker was not readmitted when it resumed

A model that wrote none of the code found it, testing retrains. The worker returned in round 8, but round 15 published
without its file.

**Cause.** A silent worker is also judged slow. That flag is reassessed only while a worker has open splits, and readmission
requires it to be false.

**Fix.** Lateness that was judged during silence, or before a disconnection, is cleared once the worker has no work.

**Tests.** `test_paused_worker_is_readmitted_when_it_resumes` in `tests/training/test_bad_files.py`.

**Cost.** None known.
