# A part of a CSV cell's time was ignored

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `07:30:00.000000 PM +00:00` was read as a morning, so a condition selected 2,200 rows instead of 1,200.

**Cause.** `datetime.fromisoformat` skips text between a fraction and a zone, and takes any character, even a digit, for the date's separator. My first fix
had refused only the misread forms that were known.

**Fix.** A time must match the whole ISO 8601 grammar before it is parsed.

**Test.** `test_time_that_would_be_read_in_part_is_refused` in `tests/row_filter/test_containers.py`.

**Cost.** One more regular expression for each distinct cell. The time was not measured.
