# Minutes after a hyphen were read as a UTC offset

Found by a model that wrote none of the code, testing the fixes of conditions on untyped cells.

**Symptom.** `start < stop` selected 400 of 800 CSV rows with times such as `2027-03-01-07-15`. 0.5.0 misread them only beside a
`TIMESTAMP` literal; comparing two columns as times spread the fault.

**Cause.** `datetime.fromisoformat` reads `07-15` as 07:00 at UTC-15.

**Fix.** Two digits after the hour and a hyphen or a point are minutes. `T07-05` is also valid ISO 8601 for a zone that exists, so it is refused.

**Test.** `test_minutes_without_a_colon_are_minutes` in `tests/row_filter/test_containers.py`.

**Cost.** An hour without minutes, followed by an offset from -01 to -12 without a colon, is refused. The time was not measured.
