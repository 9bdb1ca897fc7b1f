# Minutes after a point were read as a fraction of a second

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `ts >= TIMESTAMP '2027-03-01 07:30'` omitted the rows of `2027-03-01 07.45`.

**Cause.** `datetime.fromisoformat` takes any fraction for one of a second, even directly after the hour or the minute.

**Fix.** Two digits after the hour and a point are minutes. Any other fraction without seconds is refused.

**Test.** `test_minutes_without_a_colon_are_minutes` in `tests/row_filter/test_containers.py`.

**Cost.** ISO 8601's fractional hours with two digits, such as `07.50` for 07:30, are read as 07:50; they were misread before too. The time was not measured.
