# An older hour's type changed the newest hour's text ids

Found by a model that wrote none of the code, testing the fix that takes an id's type from the whole window.

**Symptom.** Beside an older hour of the same bytes without a text annotation, `US` no longer matched the padded `US `, and scored as unseen. An older hour of booleans merged `007` and `7`.

**Cause.** Binary and boolean types took precedence over text, although their rules make other texts equal.

**Fix.** If the newest snapshot has only text, an older one can make the column a UUID, and nothing else.

**Test.** `tests/ids/test_known_types.py`.

**Cost.** An older hour of booleans beside a newest CSV file of 0 and 1 has two ids for each value again, and older binary ids that differ only in padding are one.
