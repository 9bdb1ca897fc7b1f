# The offset is not checked in a model's second hour (open)

A model that wrote none of the code found it, testing the latest changes to the release gate.
An offset that was 4 too high in the second hour was published 81% worse.

**Cause.** The check needs two published models with that offset column. Levels are not stored by earlier releases, so this also holds
after an upgrade.

**Attempts.** Checking against one level rejects this hour, but [blocks every healthy hour](shifted-new-offset-blocks-healthy-hours.md)
if the first was the wrong one. The two cases differ only in the sign of the shift, which may be either. An unchecked wrong hour is
replaced by the next healthy one, so that error was kept.

**Test.** `test_a_shifted_offset_in_the_second_hour_is_rejected` in `tests/verdicts/test_offsets.py` is expected to fail.
