# A single CSV file held out other rows with several workers

Found by a model that wrote none of the code, testing `train --holdout-fraction`.

**Symptom.** `train clicks.csv` held out other rows with one worker than with two or three.

**Cause.** The hash is seeded with a file's path within its snapshot, which is empty if the file is the snapshot. For several workers,
`train` cuts the file into parts, and those were seeded with the source's base name.

**Fix.** The parts use the empty path too. Directories, single Parquet and Arrow files, and a CSV file with one worker keep their rows.

**Test.** `test_csv_file_holds_out_the_same_rows_with_any_worker_count` in `tests/cluster/test_source.py`.

**Cost.** A single CSV file with `--workers` above 1 holds out other rows than before. No format changes.
