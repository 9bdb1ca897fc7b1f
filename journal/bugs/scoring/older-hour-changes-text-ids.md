# An older hour's type changed the newest hour's text ids

Found by a model that wrote none of the code, testing the fix that takes an id's type from the whole window.

**Symptom.** Beside an older hour of the same bytes without a text annotation, `US` no longer matched the padded `US `, and scored as unseen. An older hour of booleans merged `007` and `7`.

**Cause.** Binary and boolean types took precedence over text, although their rules make other texts equal.

**Fix.** Such a window has [a mixed type](unsampled-file-has-other-ids.md), which keeps the equalities of text.

**Test.** `tests/ids/test_known_types.py`.

**Cost.** That of the mixed types.

**Failed attempt.** Ignoring older binary and boolean types gave booleans beside a CSV file of 0 and 1 two ids for each value, and merged binary ids that differ only in padding.
