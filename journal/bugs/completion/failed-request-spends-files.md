# Files that only a failed request has listed cannot be trained at a later time

Found by a model that wrote none of the code, testing the fixes of completion markers.

**Symptom.** A request for `latest` failed on a mistyped column. The corrected one had a later `logical_time`, and waited for ever.

**Cause.** The files were recorded at the listing, and no failure withdrew that.

**Fix.** `release_files` marks them as [not accepted](latest-starves-between-sites.md) when a request ends without publishing, unless a schedule or a
publication has them too. Deleting the summaries would let the next cycle's half-rewritten directory pass.

**Test.** `test_files_of_a_failed_request_are_published_once_at_a_later_time` in `tests/nodes/coordinator/test_recurring_files.py`.

**Cost.** If only some of the files are then replaced, the request needs the same `logical_time` or `--allow-older`; not measured.
