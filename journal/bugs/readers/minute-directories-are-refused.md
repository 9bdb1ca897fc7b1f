# A condition on minute directories was refused

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `dt >= '2027-03-01-08-00'` was refused on `dt=YYYY-MM-DD-HH-MM`, which 0.5.0 compared correctly as text.

**Cause.** The new check of untyped cells refused every cell that starts like a time and does not parse.

**Fix.** These times now parse. Two numeric times with the year first and their digits in the same positions are compared as text if they do not.

**Test.** `test_ambiguous_minutes_are_compared_only_with_their_own_format` in `tests/row_filter/test_containers.py`.

**Cost.** None. The time was not measured.
