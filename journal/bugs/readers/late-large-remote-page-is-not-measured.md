# A large page after small ones in a remote file exceeded the memory limit (partly open)

**Found by** measurements of the memory limit.

**Symptom.** A remote Parquet file whose fourth page had 240 MB was accepted under a limit of 50 MB, with no reservation. Its local copy was refused.

**Cause.** Each page header takes a serial request, so only the first page of the largest chunk was measured.

**Fix.** Every page is measured in a chunk that is large enough to hold one that would be refused: above 5/16 of the limit and 80 MiB, decompressed.

**Open.** The numeric columns of a remote file below 20 MiB are not measured, and a remote Arrow file only by a sample of its batches.

**Failed attempt.** Downloading each Arrow file below 20 MiB to measure all of its batches. That doubles the requests and bytes of every ordinary one, and
`test_arrow_file_is_received_once` failed, so it was undone. A check during the load would cost nothing, but pyarrow decompresses a batch in the call that reads it.

**Tests.** `test_page_above_the_limit_is_refused_at_any_position` and `test_remote_numeric_page_above_the_limit_is_refused_after_three_small_ones`, which were expected failures.

**Cost.** One request for each page of such a chunk, before its first load. Not measured.
