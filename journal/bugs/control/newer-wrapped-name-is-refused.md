# A request for hour-00 is refused as older than hour-23

**Found by** a model that wrote none of the code, testing the latest fixes to requests and backups.

**Symptom.** With `hour-%H` and `hour-23` in service, a request for the new `hour-00` needed `--allow-older`.

**Cause.** The cycle of the names only added refusals to the order by numbers.

**Open.** Accepting `hour-00` if its files were recent also accepted [a corrected old hour](corrected-older-hour-replaces-newer.md),
which is worse, so that fix was undone.

**Test.** `test_request_after_a_wraparound_is_newer_only_if_its_files_are` in `tests/nodes/coordinator/test_wrapping_names.py`, an expected failure.

Logical times and the watermark have replaced this mechanism: see [the rules and their tests](../tests/schedule-test-successors.md).
