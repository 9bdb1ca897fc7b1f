# A quoted time without `TIMESTAMP` selected other rows on workers of release 0.5.0 (partly open)

**Found by** a model that wrote none of the code, testing [the check of requests during an upgrade](new-request-stops-nodes-of-previous-release.md).

**Symptom.** With one worker of each release, `ts >= '2027-03-01T07-15'` was published on 160,200 of 195,600 rows, with coverage 1. The older worker read an offset of -15 hours.
With `'2027-03-01 07:15:00 UTC'`, it reported intact files as invalid.

**Cause.** The check examined only literals with a cast, but workers convert every quoted literal that is compared with a column of times.

**Fix.** The leader reads the column's type from the snapshot's largest file, and for a misread literal [from all files](smaller-file-of-times-misleads-old-workers.md). If it holds times, the retrain fails while a worker or a relay of that release is connected.

**Still open.** If the leader cannot read a file, as without a root, only a literal that 0.5.0 would misread counts. For one that it cannot read, its workers still report intact files as invalid.
Refusing every such literal would also stop `month = '2027-03'` on a column of text. Asking an upgraded worker for the type was not tried.

**Test.** `test_quoted_time_is_a_conflict_only_for_a_column_of_times` in `tests/nodes/coordinator/test_mixed_release_requests.py`. Its last case is an expected failure.

**Cost.** One read of a schema for each retrain with such a literal (not measured).
