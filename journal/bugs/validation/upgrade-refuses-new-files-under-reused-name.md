# After an upgrade, new files under a reused name were refused as a repetition

A model that wrote none of the code found it while testing the previous fixes to requests and schedules.
Release 0.3.0 had published `hour-2` with `hour-1` in its window. The next day's `hour-2` was refused, because `hour-1` was missing.

**Cause.** An entry of that release has no digest of its files, so it cannot be compared once its record has expired and its window has
lost a snapshot. Such a request was refused even if nobody had reverted anything.

**Fix.** It is accepted if one of its files was modified after that entry was saved, unless a revert, an override or a promotion has
followed the entry.

**Failed attempt.** Without the condition on the files, a repetition was published again after `--allow-older` had replaced its model.

**Test.** `test_incomparable_entry_of_format_version_3_refuses_a_request_unless_its_name_is_reused` in `tests/nodes/coordinator/test_repeated_requests.py`.

**Cost.** Other files whose modification times all precede the entry need `--allow-older`.
