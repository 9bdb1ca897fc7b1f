# The bound on open files slowed loads although memory was free

Found by a model that wrote none of the code, testing [that bound](open-small-files-are-not-counted.md). It was a regression.

**Symptom.** 400 small Parquet files of 400 features, at 20 ms for each read, took 27.7 s instead of 10.5 s under a limit of 1 GB.

**Cause.** The open files had to fit in a sixteenth of the limit, however little the rows needed.

**Fix.** They may also take half of what the allocated rows will leave free. That case took 10.3 s, as before the bound, in one run.

**Test.** The last case of `test_loads_of_many_small_files_keep_few_of_them_open` in `tests/nodes/worker/test_hung_reads.py`.

**Cost.** Until a split has loaded, its rows' memory is an estimate, so files that compress very well can briefly leave too little room.
