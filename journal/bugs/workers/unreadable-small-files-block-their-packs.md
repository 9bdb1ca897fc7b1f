# Unreadable small files blocked their packed splits

A model that wrote none of the code found it, testing retrains. Six unreadable files with 1.5% of the rows held a retrain at
77.5% coverage.

**Cause.** Only excluded packs were replaced by their files, and no pack is excluded while the failing ones exceed 10% of the
rows.

**Fix.** Once one pack has kept failing for the disconnect grace, every failing pack is replaced by its files, whatever their
share. So is a pack that hangs.

**Tests.** `test_unreadable_files_do_not_take_their_packs` in `tests/training/test_bad_files.py`.

**Cost.** A storage outage of over 5 s unpacks the files that were being read, so that snapshot has more splits. Not
measured. The reproduction publishes after 13 s.
