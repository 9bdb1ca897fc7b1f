# An unchecked offset became the only accepted range

A model that wrote none of the code found it, testing the latest changes to the release gate. The first hour after an upgrade had an offset
that was 4 too high. It was published, as by earlier releases, but now every healthy hour after it was rejected.

**Cause.** Earlier releases store no accepted offsets, so the first level was recorded without a check.

**Fix.** The check [applies only once two levels are accepted](shifted-new-offset-blocks-healthy-hours.md).

**Tests.** `tests/validation/test_offsets.py`, those that end in `accepted_range` and `after_an_upgrade`.

**Cost.** The wrong level stays in the accepted range, so the same fault passes again until that level ages out.
