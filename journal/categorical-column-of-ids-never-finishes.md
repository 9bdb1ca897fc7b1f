# A categorical column of ids neither finishes nor is refused (open)

**Found by** a model that wrote none of the code, trying other inputs for the memory fixes.

**Symptom.** `train` with `--categorical` on 2 million rows of a million ids, under a limit of 400 MB, had not finished after 60 s.
A column in which every id occurs once took 9 s, because none gets a feature.

**Cause.** By chance, thousands of the ids occur five times, so they filled all 4,096 features. Features are dense, so every round
built 33 GB of rows, for features that 1% of the rows set.

**Failed attempt.** A column was refused if it got over 256 features that took over 4 GiB and covered under a quarter of its cells.
That [refused healthy columns](long-tail-category-is-refused.md), so it was undone, and this bug is open.

**Memory.** The bound holds: on that input, the worker peaked at 674 MB in the first 30 s of its first round. Only time remains,
which would take sparse features.

**Test.** `tests/encoding/test_identifier_columns.py::test_recurring_identifiers_are_refused`, an expected failure.
