# After an upgrade, new files under a reused name were refused as a repetition

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
Release 0.3.0 had published `hour-2` with `hour-1` in its window. The next day's `hour-2` was refused, because `hour-1` was missing.

**Cause.** An entry of that release has no digest of its files, so it cannot be compared once its record has expired and its window has
lost a snapshot. Such a request was refused even if nobody had reverted anything.

**Fix.** It is refused only if a revert, an override or a promotion has followed that entry.

**Test.** `test_incomparable_entry_of_format_version_3_refuses_a_request_only_after_a_revert` in `tests/coordinator/test_repeated_requests.py`.

**Cost.** If `--allow-older` has replaced such an entry's model by an older snapshot's, a repetition of its request is published again.
The version log is the same as for a reused name. The test's last case is an expected failure for this.
