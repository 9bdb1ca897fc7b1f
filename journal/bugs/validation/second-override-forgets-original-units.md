# A second override forgot the original units

A model that wrote none of the code found it, testing sites, overrides and the release gate. After two overrides of
units, an hour with the original ones was rejected.

**Cause.** The baseline kept only the units in use and the last ones before them.

**Fix.** It keeps the original units and the last 15 that were replaced, and each column may return on its own.

**Test.** `test_each_column_may_return_to_its_units_after_several_overrides` in
`tests/validation/test_baseline_changes.py`.

**Cost.** 24 bytes for each feature and each kept set of units, in every checkpoint.
