# An unchecked offset became the only accepted range

A model that wrote none of the code found it, testing the latest changes to the release gate. The first hour after an upgrade had an offset
that was 4 too high. It was published, as by earlier releases, but now every healthy hour after it was rejected.

**Cause.** Earlier releases store no accepted offsets, so the first level was recorded without a check.

**Fix.** The first level is recorded only if the clicks confirm it: the model in service predicts their odds within 2-fold. If no model
in service has that offset column, the candidate must be calibrated instead. Otherwise the check starts with a later hour.

**Tests.** `tests/verdicts/test_offsets.py`, those that end in `accepted_range` and `after_an_upgrade`.

**Cost.** The check starts two hours later after such an hour.

**Still open.** In a model's first hour the intercept absorbs a shifted offset. A healthy second hour then has the rows of a wrong
second hour after a healthy first one, and needs an override. The test of that case is expected to fail.
