# A superseded request's mistyped weight made later windows skip healthy hours

Found by a model that wrote none of the code, testing [the fix for superseded weights](superseded-weight-is-forgotten.md), of which it was a regression.

**Symptom.** A request named a weight that no file had, and was superseded before its first round. A window of four hours was then published on one.

**Cause.** A superseded attempt's columns counted although nothing had read them.

**Fix.** The files decide. If only an interrupted attempt's column would skip a snapshot, the leader reads the schemas of up to 8 of that snapshot's files, and ignores the column if none has it.
If a schema is unreadable, or is not read within 30 s, the snapshot is skipped.

**Rejected option.** Counting only attempts that saved a round loses the valid weight of a request that was still queued, which gave a calibration of 1.82.

**Failed attempt.** With a separate flag, the record had 16 fields. Its MessagePack header then has 3 bytes, and `test_stored_size_grows_only_by_a_small_record_for_each_snapshot` measured 17.0 bytes for each snapshot, against a limit of 16.

**Tests.** `test_superseded_request_skips_only_the_snapshots_that_have_its_column` in `tests/nodes/coordinator/test_sampling_rates.py`, and
`test_superseded_column_counts_unless_the_files_lack_it` and the three after it in `tests/control/test_sampling_rates.py`.

**Cost.** Those reads, in each attempt while such a snapshot is in the window. The time was not measured. An existing column that a superseded request names by mistake still shortens the window.
